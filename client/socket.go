package client

import (
	"context"
	"net"
	"runtime"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

const (
	// maxBatchSize is the size in bytes at which a write takes no further requests.
	maxBatchSize = 64 << 10
	// maxRetainedBatchSize is the largest batch buffer that is reused.
	maxRetainedBatchSize = 4 * maxBatchSize
)

// socketOwner supplies the requests of a socket, and takes its replies.
type socketOwner interface {
	// fillBatch runs under the socket's lock before each write.
	fillBatch()
	// handleReplies runs without it, and appends the results that replies decide to completions.
	handleReplies(replies []Reply, completions []completion, isOpen bool) []completion
}

// socket is the I/O of a connection to a node or an endpoint. Its writer goroutine sends everything that is
// queued in one write, and its reader goroutine delivers the results. canWrite.L guards all mutable fields.
type socket struct {
	closeSocket context.CancelFunc
	canWrite    sync.Cond
	batch       []byte // the next write
	isClosed    bool
}

// initialize returns a context that Close ends.
func (s *socket) initialize(lock sync.Locker) (ctx context.Context) {
	s.canWrite.L = lock
	ctx, s.closeSocket = context.WithCancel(context.Background())
	return ctx
}

// runStream returns the error that ended stream.
func (s *socket) runStream(ctx context.Context, client *Client, stream net.Conn, owner socketOwner) error {
	context.AfterFunc(ctx, func() { stream.Close() })
	client.goroutines.Go(func() { s.writeRequests(stream, owner) })
	return readReplies(stream, owner)
}

func (s *socket) writeRequests(stream net.Conn, owner socketOwner) {
	var batch []byte
	for {
		if batch = s.waitForBatch(batch[:0], owner); batch == nil {
			return
		}
		if _, err := stream.Write(batch); err != nil {
			return // the reader takes the replies that did arrive, and then fails or times out
		}
		if cap(batch) > maxRetainedBatchSize {
			batch = nil
		}
	}
}

// waitForBatch exchanges emptyBuffer for at least one request, or returns nil if the connection is closed.
func (s *socket) waitForBatch(emptyBuffer []byte, owner socketOwner) (batch []byte) {
	s.canWrite.L.Lock()
	defer s.canWrite.L.Unlock()
	for !s.isClosed {
		owner.fillBatch()
		if len(s.batch) > 0 {
			batch, s.batch = s.batch, emptyBuffer
			return batch
		}
		s.canWrite.Wait()
		// The scheduler runs a woken goroutine next, which would send each request by itself even
		// while other callers are runnable. Yielding lets them join the batch.
		s.canWrite.L.Unlock()
		runtime.Gosched()
		s.canWrite.L.Lock()
	}
	return nil
}

func readReplies(stream net.Conn, owner socketOwner) error {
	var reader respconn.Reader
	var completions []completion
	for {
		replies, err := reader.ReadReplies(stream)
		completions = owner.handleReplies(replies, completions[:0], err == nil)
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

// The remaining methods require the lock.

func (s *socket) SendRequest(routed *routedRequest) {
	request := routed.Payload
	request.mayBeExecuted = true
	if len(s.batch) == 0 && len(request.data) > maxRetainedBatchSize {
		// It is too large for the writer or a pool to reuse, so nothing modifies it.
		s.batch = request.data[:len(request.data):len(request.data)]
	} else {
		s.batch = append(s.batch, request.data...)
	}
}

func (s *socket) SendCommand(arguments ...string) {
	s.batch = resp.AppendCommand(s.batch, arguments...)
	s.canWrite.Signal()
}

func (s *socket) Close() {
	s.isClosed = true
	s.closeSocket()
	s.canWrite.Signal()
}
