package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// maxInFlightCount bounds the requests that one lost connection leaves unanswered.
	maxInFlightCount = 4096
	// maxBatchSize is the size in bytes at which a write takes no further requests.
	maxBatchSize = 64 << 10
	// maxRetainedBatchSize is the largest batch buffer that is reused.
	maxRetainedBatchSize = 4 * maxBatchSize
)

var errLeaderChanged = errors.New("another node became the leader")

// connection carries one pipeline's requests to one node. Its writer goroutine sends everything
// that is queued in one write, and its reader goroutine matches replies to requests in order.
// The shard's mutex guards all mutable fields.
type connection struct {
	shard       *shard
	pipeline    *pipeline
	address     string
	closeSocket context.CancelFunc
	canWrite    sync.Cond

	inFlight fifo.Queue[*request]
	// silence counts monitor intervals and not elapsed time, so a pause of this process adds little.
	silence     time.Duration
	isConnected bool
	isClosed    bool
}

// openConnection requires the mutex. It dials address if socket is nil.
func openConnection(shard *shard, pipeline *pipeline, address string, socket net.Conn) *connection {
	ctx, cancel := context.WithCancel(shard.ctx)
	c := &connection{shard: shard, pipeline: pipeline, address: address, closeSocket: cancel}
	c.canWrite.L = &shard.mutex
	shard.connections = append(shard.connections, c)
	shard.client.goroutines.Go(func() {
		var err error
		if socket == nil {
			socket, err = c.dialVerified(ctx)
		}
		if err == nil {
			context.AfterFunc(ctx, func() { socket.Close() })
			shard.client.goroutines.Go(func() { c.writeRequests(socket) })
			err = c.readReplies(socket)
		}
		shard.mutex.Lock()
		defer shard.unlockAndDeliver()
		c.close(err)
	})
	return c
}

// dialVerified gives the dial and the verification a timeout each.
func (c *connection) dialVerified(ctx context.Context) (net.Conn, error) {
	client := c.shard.client
	verified := respconn.Conn{Address: c.address, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := client.options.DialConnection(ctx, address)
		c.shard.mutex.Lock()
		defer c.shard.mutex.Unlock()
		c.silence = 0
		return socket, err
	}}
	err := client.connectVerified(ctx, &verified, c.shard.index)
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

// waitForBatch appends at least one request to batch, or returns nil if the connection is closed.
func (c *connection) waitForBatch(batch []byte) []byte {
	c.shard.mutex.Lock()
	defer c.shard.mutex.Unlock()
	c.isConnected = true
	for !c.isClosed {
		for len(batch) < maxBatchSize && c.pipeline.hasUnsent() && c.acceptsRequests() {
			request := c.pipeline.popUnsent()
			if request.isFinished {
				c.pipeline.releaseRequest(request)
				continue
			}
			if c.inFlight.GetLength() == 0 {
				c.silence = 0
			}
			request.isInFlight = true
			c.inFlight.Push(request)
			if len(batch) == 0 && len(request.data) > maxRetainedBatchSize {
				return request.data // too large for the writer or a pool to reuse, so nothing modifies it
			}
			batch = append(batch, request.data...)
		}
		if len(batch) > 0 {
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

func (c *connection) readReplies(socket net.Conn) error {
	var reader respconn.Reader
	var completions []completion
	for {
		replies, err := reader.ReadReplies(socket)
		c.shard.mutex.Lock()
		completions = c.matchReplies(replies, completions[:0])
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

func (c *connection) isRetired() bool { return c.pipeline.connection != c }

func (c *connection) isWaiting() bool { return !c.isConnected || c.inFlight.GetLength() > 0 }

func (c *connection) isSilent() bool { return c.isWaiting() && c.silence >= routing.SuspicionTimeout }

func (c *connection) acceptsRequests() bool {
	_, isUsable := c.shard.locator.GetLeader()
	return isUsable && !c.isRetired() && !c.isSilent() && !c.pipeline.isBackingOff && c.inFlight.GetLength() < maxInFlightCount
}

func (c *connection) matchReplies(replies []Reply, completions []completion) []completion {
	c.silence = 0
	for _, reply := range replies {
		if c.inFlight.GetLength() == 0 {
			c.close(fmt.Errorf("%w: a reply arrived without a request", resp.ErrProtocol))
			break
		}
		request := c.inFlight.Pop()
		if reply.Kind == resp.KindError {
			c.handleErrorReply(request, reply.Bytes)
			continue
		}
		c.pipeline.refusalCount = 0
		if c.pipeline.releaseRequest(request) {
			completions = append(completions, completion{request: request, reply: reply})
		}
	}
	if c.isRetired() {
		c.retireConnection()
	}
	c.shard.dispatchRequests(c.pipeline)
	return completions
}

func (c *connection) handleErrorReply(request *request, text []byte) {
	cause := &ServerError{Message: string(text)}
	class := routing.ClassifyError(text)
	if class != routing.Final {
		c.shard.retryRequest(c.pipeline, request, class == routing.Uncertain, cause)
		if class == routing.Moved && !c.isRetired() {
			redirect, _ := routing.ParseMoved(text, c.address)
			c.shard.reportFailure(c.address, redirect)
		}
		return
	}
	c.pipeline.refusalCount = 0
	request.isInFlight = false
	// NOKEY and IDCONFLICT are decided by the log and hold for every attempt. Any other error
	// may have been raised before the log, and then says nothing about an earlier attempt.
	request.isUncertain = request.isUncertain && cause.Unwrap() == nil
	c.shard.failRequest(c.pipeline, request, cause)
}

func (c *connection) checkSilence() {
	if !c.isWaiting() {
		return
	}
	c.silence += monitorInterval
	switch {
	case c.isRetired():
		c.retireConnection()
	case c.silence >= c.pipeline.replyTimeout || !c.isConnected && c.silence >= routing.ReadTimeout:
		c.close(fmt.Errorf("no reply for %v", c.silence))
	}
}

// retireConnection sends no more requests to a former leader, and closes the connection unless replies still arrive.
func (c *connection) retireConnection() {
	if !c.isRetired() {
		c.pipeline.connection = nil
	}
	if c.inFlight.GetLength() == 0 || c.isSilent() {
		c.close(errLeaderChanged)
	}
}

func (c *connection) close(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.closeSocket()
	c.canWrite.Signal()
	shard, pipeline := c.shard, c.pipeline
	shard.connections = slices.DeleteFunc(shard.connections, func(other *connection) bool { return other == c })
	cause = fmt.Errorf("connection to %s: %w", c.address, cause)
	for c.inFlight.GetLength() > 0 {
		shard.retryRequest(pipeline, c.inFlight.Pop(), true, cause)
	}
	if !c.isRetired() {
		pipeline.connection = nil
		shard.lastFailure = cause
		shard.backOff(pipeline) // bounds the dial rate if a node answers probes but drops connections
		shard.reportFailure(c.address, "")
	}
}
