package gateway

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	// maxPooledSize is the largest capacity of a request that is reused, and maxPooledCount bounds a freeList.
	maxPooledSize  = 2 << 10
	maxPooledCount = 1 << 14
)

// request is one reply that a session owes its client, or a part of one. It owns all of its bytes.
type request struct {
	session *session
	next    *request // in the session
	// queue holds the request from its admission until it is answered.
	queue                      *slotQueue
	previousInSlot, nextInSlot *request

	// data is the encoded command, and reply its reply in the client's version.
	data, reply []byte
	// operation is set for a read that a leader's memory may answer.
	operation readlink.Operation
	// slot is that of the keys. A read of a whole shard has slot.Count plus the number of that shard.
	slot        int
	class       routing.Class
	version     resp.Version
	filterReply func(output, reply []byte) []byte
	// user is that of the connection when the request was parsed, and inputOffset its server.Client.GetInputOffset.
	user        string
	inputOffset int64
	// valueCount is server.DataRequest.CountReturnedValues for a write.
	valueCount int
	// merger is nil unless the request is a part of one that spans slots.
	merger *merger
	// fanOut is set for an unanswered request without keys, and for its parts.
	fanOut *fanOut

	// startTime begins the retry timeout. It is the arrival time until hasStarted is set.
	startTime time.Duration
	// routeTime is when hasStarted was set, and startDelay what was then added to startTime.
	routeTime, startDelay time.Duration
	// deadline, unless 0, is the end of the session's CLIENT TIMEOUT.
	deadline time.Duration
	// weight is the request's share of session.admittedWeight.
	weight int

	requiresQuorum, hasStarted, isAnswered bool
	// These are the results of the methods of server.DataRequest.
	isScript, isReadOnlyScript, hasRules bool
	// isSequenceable is true for a write that a write channel may carry.
	isSequenceable bool
	// isUncertain is routing.Request.IsUncertain when a router last returned the request.
	isUncertain bool
	// isRouted is true while a router holds the request, and isInFlight while an attempt of a write awaits its reply.
	isRouted, isInFlight bool
	// isExpired marks a member of clientTimeout.expired.
	isExpired bool
	// isOutOfOrder is true if the write could not be sent when a router last asked.
	isOutOfOrder bool
	// isPostponed marks a read whose reply was discarded for lack of memory.
	isPostponed bool
	// isRevoked marks an unanswered write after session.CancelWrites or session.Close.
	isRevoked bool
	// cancelCause, unless nil, forbids further attempts.
	cancelCause error
}

// freeList reuses values on one goroutine.
type freeList[T any] struct{ values []*T }

func (l *freeList[T]) takeValue() *T {
	last := len(l.values) - 1
	if last < 0 {
		return new(T)
	}
	value := l.values[last]
	l.values[last], l.values = nil, l.values[:last]
	return value
}

func (l *freeList[T]) putValue(value *T) {
	if len(l.values) < maxPooledCount {
		l.values = append(l.values, value)
	}
}

// reserveReply gives a large reply a used buffer. New ones would start a garbage collection every few milliseconds.
func (r *request) reserveReply(size int) {
	if size > bulkSize {
		if buffer, isPooled := r.session.backend.largeBuffers.Get().([]byte); isPooled && cap(buffer)/2 <= size {
			r.reply = buffer
		}
	}
}

// releaseRequest requires that neither a session nor a router holds r.
func (b *backend) releaseRequest(r *request) {
	if cap(r.data)+cap(r.reply) <= maxPooledSize {
		*r = request{data: r.data[:0], reply: r.reply[:0]}
		b.freeRequests.putValue(r)
	} else {
		if cap(r.reply) > bulkSize {
			b.largeBuffers.Put(r.reply[:0]) //nolint:staticcheck // The slice header costs little beside such a buffer.
		}
		*r = request{} // The obsolete copy of a hedged read still points to r.
	}
}
