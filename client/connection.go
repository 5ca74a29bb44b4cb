package client

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	// maxBatchSize is the size in bytes at which a write takes no further requests.
	maxBatchSize = 64 << 10
	// maxRetainedBatchSize is the largest batch buffer that is reused.
	maxRetainedBatchSize = 4 * maxBatchSize
)

// connection implements routing.Socket. Its writer goroutine sends everything that is queued in one
// write, and its reader goroutine passes the replies to the router. The shard's mutex guards all mutable fields.
type connection struct {
	shard       *shard
	route       *routing.Connection[*request]
	relay       string
	closeSocket context.CancelFunc
	canWrite    sync.Cond
	batch       []byte // the next write
	isFilling   bool   // the writer is taking requests from the router
	isClosed    bool
}

// OpenSocket requires the mutex.
func (s *shard) OpenSocket(route *routing.Connection[*request]) routing.Socket[*request] {
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{shard: s, route: route, relay: s.client.paths.Table.GetRelay(route.GetAddress()), closeSocket: cancel}
	c.canWrite.L = &s.mutex
	checkClock := s.client.clock.newStopCheck()
	s.client.goroutines.Go(func() {
		socket, err := c.dialVerified(ctx)
		if ctx.Err() == nil {
			s.runLocked(func() { s.recordHandshake(route.GetAddress(), err) })
		}
		if err == nil {
			context.AfterFunc(ctx, func() { socket.Close() })
			s.runLocked(route.HandleOpen)
			s.client.goroutines.Go(func() { c.writeRequests(socket) })
			err = c.readReplies(socket, checkClock)
		}
		s.runLocked(func() { route.HandleClose(err) })
	})
	return c
}

// newResettingDialer makes Close discard unacknowledged data. Otherwise the kernel retransmits an abandoned
// debit for minutes, possibly beyond request_id_retention.
func newResettingDialer(dial respconn.DialFunc) respconn.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dial(ctx, address)
		if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP && err == nil {
			if err := tcpSocket.SetLinger(0); err != nil {
				return nil, errors.Join(err, socket.Close())
			}
		}
		return socket, err
	}
}

// dialVerified reports the end of the dial, so that the handshake has a timeout of its own.
func (c *connection) dialVerified(ctx context.Context) (net.Conn, error) {
	client := c.shard.client
	verified := respconn.Conn{Address: c.route.GetAddress(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		defer c.shard.runLocked(c.route.HandleDialEnd)
		return client.newDialer(c.relay, func(err error) {
			c.shard.runLocked(func() { client.paths.CheckFailedDial(c.shard.router, address, err) })
		})(ctx, address)
	}}
	identity, err := client.tracker.ConnectVerified(ctx, &verified, c.shard.number)
	c.shard.runLocked(func() { c.route.RecordIdentity(identity) })
	return verified.DetachSocket(), err
}

func (c *connection) writeRequests(socket net.Conn) {
	var batch []byte
	for {
		if batch = c.waitForBatch(batch[:0]); batch == nil {
			return
		}
		if _, err := socket.Write(batch); err != nil {
			return // the reader takes the replies that did arrive, and then fails or times out
		}
		if cap(batch) > maxRetainedBatchSize {
			batch = nil
		}
	}
}

// waitForBatch exchanges emptyBuffer for at least one request, or returns nil if the connection is closed.
func (c *connection) waitForBatch(emptyBuffer []byte) (batch []byte) {
	c.shard.mutex.Lock()
	defer c.shard.mutex.Unlock()
	for !c.isClosed {
		c.isFilling = true
		c.route.ResumeSending()
		c.isFilling = false
		if len(c.shard.failures) > 0 {
			// Another goroutine runs the handlers of expired requests, so that they do not delay the batch.
			failures := c.shard.takeFailures()
			c.shard.client.goroutines.Go(func() { deliverResults(failures) })
		}
		if len(c.batch) > 0 {
			batch, c.batch = c.batch, emptyBuffer
			return batch
		}
		c.canWrite.Wait()
		// The scheduler runs a woken goroutine next, which would send each request by itself even
		// while other callers are runnable. Yielding lets them join the batch.
		c.shard.mutex.Unlock()
		runtime.Gosched()
		c.shard.mutex.Lock()
	}
	return nil
}

func (c *connection) readReplies(socket net.Conn, checkClock func() time.Duration) error {
	var reader respconn.Reader
	var completions []completion
	for {
		replies, err := reader.ReadReplies(socket)
		checkClock()
		c.shard.mutex.Lock()
		completions = c.matchReplies(replies, completions[:0])
		if err == nil {
			c.route.HandleProgress()
		}
		c.shard.unlockAndDeliver()
		for index := range completions {
			current := &completions[index]
			if _, isCall := current.request.handler.(*call); isCall {
				current.reply.Bytes = reader.TakeBytes(current.reply.Bytes)
			}
			current.deliverResult()
		}
		clear(completions)
		if err != nil {
			return err
		}
	}
}

// The remaining methods require the mutex.

func (c *connection) matchReplies(replies []Reply, completions []completion) []completion {
	for index := range replies {
		reply := &replies[index]
		if routed, hasResult := c.route.HandleReply(reply); hasResult && c.shard.releaseRequest(routed.Payload) {
			completions = append(completions, newCompletion(routed, reply))
		}
	}
	return completions
}

func newCompletion(routed routedRequest, reply *Reply) completion {
	result := completion{request: routed.Payload, reply: *reply}
	if reply.Kind == resp.KindError {
		// One of decidedErrors holds for every attempt. Any other error
		// may have been raised before the log, and then says nothing about an earlier attempt.
		cause := &ServerError{Message: string(reply.Bytes)}
		result.request.mayBeExecuted = routed.IsUncertain && cause.Unwrap() == nil ||
			result.request.isWritingScript && !scriptRefusalPattern.MatchString(cause.Message)
		result.reply, result.err = Reply{}, result.request.describeFailure(cause)
	}
	return result
}

func (c *connection) SendRequest(routed *routedRequest) {
	request := routed.Payload
	request.mayBeExecuted = true
	if len(c.batch) == 0 && len(request.data) > maxRetainedBatchSize {
		// It is too large for the writer or a pool to reuse, so nothing modifies it.
		c.batch = request.data[:len(request.data):len(request.data)]
	} else {
		c.batch = append(c.batch, request.data...)
	}
}

func (c *connection) SendCommand(arguments ...string) {
	c.batch = resp.AppendCommand(c.batch, arguments...)
	c.canWrite.Signal()
}

// CanSend leaves the requests to the writer, so that callers on other CPUs do not touch the batch.
func (c *connection) CanSend() bool {
	if !c.isFilling {
		c.canWrite.Signal()
	}
	return c.isFilling && len(c.batch) < maxBatchSize
}

func (c *connection) Close() {
	c.isClosed = true
	c.closeSocket()
	c.canWrite.Signal()
}
