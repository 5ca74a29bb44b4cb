package session

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

type requestState uint8

const (
	// stateQueued is a read or write that has had no effect.
	stateQueued requestState = iota
	// stateProposed is a write whose outcome the replica will report.
	stateProposed
	// stateAnswered is a request whose reply waits for the replies before it.
	stateAnswered
)

// Request is an element of a session's queue. It owns all of its bytes.
type Request struct {
	previous, next *Request
	session        *Session
	// command is nil for a request that was answered when it was parsed.
	command *Command
	state   requestState
	// isAbandoned marks a write that was answered while the replica still refers to it.
	isAbandoned bool
	// isResumed marks a deferred read that has returned to the queue.
	isResumed bool
	// acceptsFollower is that of the session when the request arrived.
	acceptsFollower bool
	Version         resp.Version
	slot            int
	sequence        uint64
	arrivalTime     clock.Instant
	user            string
	// deadline is that of the session when a write arrived. isPayment includes the steps of a transaction.
	deadline  clock.Instant
	isPayment bool
	// data holds the encoded kv.Command of a write, or the arguments of a read.
	data []byte
	// Arguments excludes the command name.
	Arguments [][]byte
	reply     []byte
	// refreshReply, if not nil, appends the reply in place of reply, which only reserves its memory.
	refreshReply func(output []byte) []byte
	// copiesValue and returnsPrevious describe a write. hasSpentQuota is true once its reply has been charged.
	copiesValue, returnsPrevious, hasSpentQuota bool
	// weight and reservedSize are the shares of a proposed write in the session's proposedSize and reservedSize.
	weight, reservedSize int
	// WallTime, unless 0, is the Unix time in milliseconds that corresponds to the log time of the state.
	WallTime int64
	// ExtraCost is set by AppendRead for work beyond Command.Cost.
	ExtraCost int
	// replySize is 0 unless the read has been deferred for an output buffer of that size.
	replySize int
	// filter may be nil. replyStart and replyEnd locate the reply in the result of appendQueuedReads.
	filter               ReplyFilter
	replyStart, replyEnd int
	// transaction is set if the request is a kv.OpTransaction. retainedSize is the memory of any transaction's steps.
	transaction  *Transaction
	retainedSize int
	// program is set if the request is a Program. data is then never proposed.
	program *programRun
	// idRead is set if the request, or a step of it, has Command.ReadsRequestID.
	idRead *replica.IDRead
}

const (
	maxPooledBufferSize = 16 << 10
	sliceHeaderSize     = 24
)

func (r *Request) isWrite() bool { return r.command != nil && r.command.AppendResult != nil }

func (r *Request) getSize() int {
	return len(r.data) + len(r.reply) + len(r.Arguments)*sliceHeaderSize + r.retainedSize
}

func (r *Request) appendReply(output []byte) []byte {
	if r.refreshReply != nil {
		return r.refreshReply(output)
	}
	return append(output, r.reply...)
}

func (r *Request) copyArguments(arguments [][]byte) {
	totalSize := 0
	for _, argument := range arguments {
		totalSize += len(argument)
	}
	r.data, r.Arguments = slices.Grow(r.data, totalSize), slices.Grow(r.Arguments, len(arguments))
	for _, argument := range arguments {
		r.data = append(r.data, argument...)
	}
	rest := r.data
	for _, argument := range arguments {
		r.Arguments = append(r.Arguments, rest[:len(argument)])
		rest = rest[len(argument):]
	}
}

func (r *Request) releaseRequest() {
	if r.isAbandoned {
		*r = Request{isAbandoned: true}
	} else if cap(r.data)+cap(r.reply)+cap(r.Arguments)*sliceHeaderSize <= maxPooledBufferSize {
		group := r.session.group
		*r = Request{data: r.data[:0], Arguments: r.Arguments[:0], reply: r.reply[:0]}
		group.requestPool.Put(r)
	}
}

// requestQueue holds the unanswered requests of a connection in arrival order.
type requestQueue struct {
	head, tail   *Request
	count, size  int
	lastSequence uint64
}

func (q *requestQueue) pushRequest(r *Request) {
	q.lastSequence++
	r.sequence, r.previous = q.lastSequence, q.tail
	if q.tail == nil {
		q.head = r
	} else {
		q.tail.next = r
	}
	q.tail = r
	q.count++
	q.size += r.getSize()
}

func (q *requestQueue) popRequest() {
	r := q.head
	q.detachHead()
	q.count--
	q.size -= r.getSize()
	r.releaseRequest()
}

// setReply answers r, which is in the queue.
func (q *requestQueue) setReply(r *Request, reply []byte) {
	q.size += len(reply) - len(r.reply)
	r.state, r.reply = stateAnswered, reply
}

// findWrite returns the first write from start onward, or nil.
func findWrite(start *Request) *Request {
	for start != nil && !start.isWrite() {
		start = start.next
	}
	return start
}
