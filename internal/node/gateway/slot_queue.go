package gateway

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// slotQueue makes the unanswered requests of one session to one slot execute in their order, although a router
// keeps none when it resends or hedges (journal/gateway.md). Only the first run of reads, of read-only scripts or of writes is in a router:
//
//   - A write is sent alone, or directly behind its predecessor on one connection or write channel, whose order the shard keeps.
//   - A read's reply counts if it follows that of its predecessor from one readSource. Otherwise it is read again.
//   - A read-only script is sent as a write, but nothing remembers its reply, which therefore counts like that of a read.
type slotQueue struct {
	// nextStarted is the first request that has not been given to a router.
	head, tail, nextStarted *request
	// routedCount requests are in a router.
	routedCount int
	// isInterrupted is true from the return of an unanswered request until the routers have none left.
	isInterrupted bool
	// isBulk, isPaced and hasScripts select one router for all the requests that are routed together.
	isBulk, isPaced, hasScripts bool
	// lastSent is the write of the newest attempt, until it is answered.
	lastSent *request
	// connection or channel carries lastSent. The other is nil.
	connection *nodeConnection
	channel    *writeChannel
	// source has answered the last read.
	source readSource
}

// readSource identifies something that executes the reads of one slot in their order: a *nodeConnection, a
// *routing.Channel or the *localReads.
type readSource any

func (s *session) getQueueKey(keySlot int) uint64 { return s.id*2*slot.Count + uint64(keySlot) }

// findQueue creates the queue if the slot has none.
func (s *session) findQueue(keySlot int) *slotQueue {
	key := s.getQueueKey(keySlot)
	q := s.backend.slotQueues[key]
	if q == nil {
		q = s.backend.freeQueues.takeValue()
		s.backend.slotQueues[key] = q
	}
	return q
}

func (q *slotQueue) pushRequest(r *request) {
	if r.queue, r.previousInSlot = q, q.tail; q.tail == nil {
		q.head = r
	} else {
		q.tail.nextInSlot = r
	}
	if q.tail = r; q.nextStarted == nil {
		q.nextStarted = r
	}
	q.startRequests()
}

// startRequests gives the routers the requests that need not wait.
func (q *slotQueue) startRequests() {
	if q.isInterrupted && q.routedCount == 0 {
		q.isInterrupted, q.nextStarted, q.lastSent = false, q.head, nil
	}
	for r := q.nextStarted; r != nil && !q.isInterrupted && !q.awaitsSerialWrite() && q.mayStart(r); r = q.nextStarted {
		q.nextStarted = r.nextInSlot
		q.countRouted(r, 1)
		if r == q.head {
			q.lastSent, q.connection, q.source, q.isBulk = nil, nil, nil, r.session.isBulk(r)
			q.isPaced, q.hasScripts = r.session.isPaced(r.class), r.isScript
		}
		r.session.backend.routeRequest(r)
	}
}

func (q *slotQueue) mayStart(r *request) bool {
	if s := r.session; r.isPostponed {
		return r == s.head && !s.client.IsOutputFull()
	} else if s.probe.isActive && r.awaitsCloseProbe() {
		return false
	}
	return r.class.IsWrite() == q.head.class.IsWrite() && r.isReadOnlyScript == q.head.isReadOnlyScript && (!r.isScript || r == q.head || q.hasScripts)
}

// maySend reports whether the write r keeps its order on the active connection of its shard. A connection
// that has refused a write, or has been lost, is not active.
func (q *slotQueue) maySend(r *request) bool {
	return r == q.head || r.previousInSlot == q.lastSent && q.connection != nil && q.connection.route.IsActive() && !q.awaitsSerialWrite()
}

// awaitsSerialWrite reports whether no write may follow lastSent, which could get OOM and be resent.
func (q *slotQueue) awaitsSerialWrite() bool {
	return q.lastSent != nil && q.connection != nil && q.connection.isSerial && q.lastSent.class == routing.DeduplicatedWrite
}

func (q *slotQueue) beginAttempt(write *request, connection *nodeConnection) {
	q.lastSent, q.connection, q.channel, write.isInFlight = write, connection, nil, true
}

// maySendOn is maySend for a channel that has returned no write.
func (q *slotQueue) maySendOn(r *request, channel *writeChannel) bool {
	return r == q.head || r.previousInSlot == q.lastSent && q.channel == channel
}

func (q *slotQueue) beginChannelAttempt(write *request, channel *writeChannel) {
	q.lastSent, q.connection, q.channel, write.isInFlight = write, nil, channel, true
}

// acceptRead reports whether the reply of source to the read r is at least as new as those before it.
func (q *slotQueue) acceptRead(r *request, source readSource) bool {
	if r != q.head || q.source != nil && q.source != source {
		return false
	}
	q.source = source
	return true
}

// countRouted adds r to the totals if sign is 1, and removes it if sign is -1.
func (q *slotQueue) countRouted(r *request, sign int) {
	r.isRouted, r.isInFlight = sign > 0, false
	if q.routedCount += sign; r.class.IsWrite() {
		r.session.routedWriteCount += sign
	}
}

// leaveRouter records that a router no longer holds r. Unless isFinished, r starts again after the others have left.
func (q *slotQueue) leaveRouter(r *request, isFinished bool) {
	q.countRouted(r, -1)
	q.isInterrupted = q.isInterrupted || !isFinished
	if s := r.session; q.routedCount == 0 && (q.isInterrupted || q.nextStarted != nil) {
		s.changedSlots = append(s.changedSlots, r.slot)
		s.scheduleRun()
	}
}

// removeRequest requires that r has left its router.
func (q *slotQueue) removeRequest(r *request) {
	if r == q.head {
		q.head = r.nextInSlot
	} else {
		r.previousInSlot.nextInSlot = r.nextInSlot
	}
	if r == q.tail {
		q.tail = r.previousInSlot
	} else {
		r.nextInSlot.previousInSlot = r.previousInSlot
	}
	if r == q.nextStarted {
		q.nextStarted = r.nextInSlot
	}
	if r == q.lastSent {
		q.lastSent = nil
	}
	r.queue, r.previousInSlot, r.nextInSlot = nil, nil, nil
	if s := r.session; q.head == nil {
		delete(s.backend.slotQueues, s.getQueueKey(r.slot))
		*q = slotQueue{}
		s.backend.freeQueues.putValue(q)
	}
}
