package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// Reply is a RESP reply. The elements of an array are read with its PopElement method.
type Reply = resp.Reply

// The values of Reply.Kind.
const (
	KindSimpleString = resp.KindSimpleString
	KindInteger      = resp.KindInteger
	KindBulk         = resp.KindBulk
	KindNull         = resp.KindNull
	KindArray        = resp.KindArray
)

// Handler receives the result of a request made with Submit.
type Handler interface {
	// HandleReply runs on one of the client's goroutines. It must not block or call Close, and
	// may call Submit. reply.Bytes is valid only until it returns. Error replies arrive as err.
	HandleReply(reply Reply, err error)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(reply Reply, err error)

// HandleReply calls f.
func (f HandlerFunc) HandleReply(reply Reply, err error) { f(reply, err) }

// maxPooledSize is the largest request buffer that is reused.
const maxPooledSize = 4 << 10

// request is one command in progress. From shard.submit until isFinished is set, the mutex of getShard guards it.
type request struct {
	data            []byte // the encoded command
	class           routing.Class
	operation       readlink.Operation
	requestID       []byte // within data, for routing.DeduplicatedWrite
	handler         Handler
	timeout         time.Duration // of a write's context, or 0
	isPooled        bool
	isSequenceable  bool // a write channel may carry it
	isWritingScript bool

	// laterShard is nil until the request leaves firstShard with its slot. It changes only under the mutex of the shard that it names.
	firstShard *shard
	laterShard atomic.Pointer[shard]

	mayBeExecuted bool // an attempt is in flight, or an earlier one may have taken effect
	isFinished    bool // the result is decided, or the caller's context has ended
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

// encodeRequest resets r to the given command and returns the command's key.
func encodeRequest[T resp.Text](r *request, arguments []T) (key []byte, err error) {
	if len(arguments) < 2 || len(arguments) > resp.MaxArgumentCount {
		return nil, newArgumentError("the command has %d arguments, expected 2 to %d", len(arguments), resp.MaxArgumentCount)
	}
	syntax, err := describeCommand(arguments)
	if err != nil {
		return nil, err
	}
	*r = request{data: slices.Grow(r.data[:0], estimateRequestSize(arguments)), class: syntax.class, operation: readlink.FindOperation(arguments[0])}
	r.isSequenceable, r.isWritingScript = readlink.IsWriteCommand(arguments[0]), syntax.isWritingScript
	r.data = resp.AppendBulk(resp.AppendArrayHeader(r.data, len(arguments)), arguments[0])
	for index := 1; index < len(arguments); index++ {
		r.data = resp.AppendBulk(r.data, arguments[index])
		switch index {
		case syntax.keyIndex:
			key = getLastArgument(r.data, len(arguments[index]))
		case syntax.requestIDIndex:
			r.requestID = getLastArgument(r.data, len(arguments[index]))
		}
	}
	if len(r.data) > resp.MaxRequestSize {
		return nil, newArgumentError("the request has %d bytes, the maximum request size is %d", len(r.data), resp.MaxRequestSize)
	}
	return key, nil
}

// estimateRequestSize is an upper bound for a valid request, so that encoding it allocates at most once.
func estimateRequestSize[T resp.Text](arguments []T) int {
	const maxFramingSize = len("$12345678\r\n\r\n")
	size := maxFramingSize
	for _, argument := range arguments {
		size += maxFramingSize + len(argument)
	}
	return size
}

func getLastArgument(data []byte, size int) []byte {
	end := len(data) - len("\r\n")
	return data[end-size : end]
}

// describeFailure returns the error for a request that ends with cause.
func (r *request) describeFailure(cause error) error {
	if !r.class.IsWrite() || !r.mayBeExecuted {
		return notExecutedError{cause}
	}
	return &UnknownOutcomeError{RequestID: string(r.requestID), Cause: cause}
}

// completion is a decided result, delivered after the shard's mutex is released.
type completion struct {
	request *request
	reply   Reply
	err     error
	// transfer, unless nil, replaces the result if another shard takes the request.
	transfer *transfer
}

func (c *completion) deliverResult() {
	if c.transfer != nil {
		if c.err = c.transfer.submitRequest(); c.err == nil {
			return
		}
	}
	request := c.request
	handler := request.handler
	if request.isPooled && cap(request.data) <= maxPooledSize {
		request.handler = nil
		requestPool.Put(request)
	}
	handler.HandleReply(c.reply, c.err)
}

// Submit starts a command and returns without blocking or allocating. arguments holds the
// upper-case command name, the key and the remaining arguments, and is copied. If Submit returns
// nil, handler is called exactly once. Requests that are pending together may execute in any order.
func (c *Client) Submit(handler Handler, arguments ...[]byte) error {
	request := requestPool.Get().(*request)
	key, err := encodeRequest(request, arguments)
	if err != nil {
		return err
	}
	request.handler, request.isPooled = handler, true
	return c.startRequest(request, nil, slot.ComputeSlot(key))
}

// startRequest submits a new request to target, or if that is nil to the shard of slotNumber.
func (c *Client) startRequest(r *request, target *shard, slotNumber int) (err error) {
	routed := routedRequest{Payload: r, StartTime: c.clock.readElapsed(), Timeout: r.timeout, Class: r.class, Slot: uint16(slotNumber)}
	if target != nil {
		err = target.submitRequest(routed)
	} else {
		err = c.routeRequest(routed)
	}
	if err != nil {
		return notExecutedError{err}
	}
	return nil
}

func (c *Client) selectShard(key []byte) *shard {
	return c.selectShardBySlot(uint16(slot.ComputeSlot(key)))
}

// call is a request whose caller waits for the result.
type call struct {
	request request
	reply   Reply
	err     error
	done    chan struct{}
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

// HandleReply keeps reply.Bytes, which readReplies takes out of its buffer for a call.
func (c *call) HandleReply(reply Reply, err error) {
	c.reply, c.err = reply, err
	c.done <- struct{}{}
}

// Execute runs a command and waits for its reply. The arguments are as for Submit.
func (c *Client) Execute(ctx context.Context, arguments ...string) (Reply, error) {
	call := callPool.Get().(*call)
	key, err := encodeRequest(&call.request, arguments)
	if err != nil {
		return Reply{}, err
	}
	return call.runCall(ctx, c, nil, slot.ComputeSlot(key))
}

// readShard runs a read command that has no key.
func readShard(ctx context.Context, shard *shard, class routing.Class, arguments ...string) (Reply, error) {
	call := callPool.Get().(*call)
	call.request = request{data: resp.AppendCommand(call.request.data[:0], arguments...), class: class}
	if len(call.request.data) > resp.MaxRequestSize {
		return Reply{}, newArgumentError("the request has %d bytes, the maximum request size is %d", len(call.request.data), resp.MaxRequestSize)
	}
	return call.runCall(ctx, shard.client, shard, routing.WholeShard)
}

// runCall takes the arguments of Client.startRequest.
func (c *call) runCall(ctx context.Context, client *Client, target *shard, slotNumber int) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, notExecutedError{err}
	}
	c.request.handler = c
	if c.request.class.IsWrite() {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			c.request.timeout = time.Until(deadline)
		}
	}
	if err := client.startRequest(&c.request, target, slotNumber); err != nil {
		return Reply{}, err
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		if err := c.request.cancelRequest(ctx.Err()); err != nil {
			return Reply{}, err // a queue still refers to c, so it is not reused
		}
		<-c.done
	}
	reply, err := c.reply, c.err
	if cap(c.request.data) <= maxPooledSize {
		c.reply, c.err = Reply{}, nil
		callPool.Put(c)
	}
	return reply, err
}
