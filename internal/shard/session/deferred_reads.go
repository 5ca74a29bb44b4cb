package session

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// On an unordered session, a lease read that a pending entry affects is deferred: it leaves the queue, so that
// it delays no read of other keys. It is resumed at the front of the queue once that entry is applied. A read that
// shares a key with a deferred one is deferred too, which keeps each key's order (journal/unordered-replies.md).

var errUnorderedWrite = errors.New("a connection cannot write after CLIENT UNORDERED")

type deferredReads struct {
	isEnabled bool
	// lastWaits holds, by the hash of a key, the newest wait with a read of it.
	lastWaits map[uint64]*deferredWait
	// count is the number of reads in all waits, and lastNumber that of all reads that were ever deferred.
	count, lastNumber int
}

// deferredWait is an outstanding call of WaitForRead. The replica completes those in order.
type deferredWait struct {
	session *Session
	// reads starts with the read that caused the call. The lease covered each of the others when it joined.
	reads []*Request
}

// AcceptUnorderedReplies applies until the session closes, and makes it refuse writes.
func (s *Session) AcceptUnorderedReplies() {
	s.deferred.isEnabled = true
	s.MarkReadsIndependent()
}

// HasDeferredReads reports whether reads are unanswered that IsEmpty does not count. Every read must then be queued.
func (s *Session) HasDeferredReads() bool { return s.deferred.count > 0 }

// findPrecedingWait returns the newest wait with a read that r must not overtake, or nil. An argument
// that is no key can only add an ordering.
func (s *Session) findPrecedingWait(r *Request) (newest *deferredWait) {
	if r.isResumed || defect.ReadOvertakesDeferred {
		return nil
	}
	for _, key := range r.Arguments {
		if wait := s.deferred.lastWaits[xxhash.Sum64(key)]; wait != nil && (newest == nil || wait.reads[0].sequence > newest.reads[0].sequence) {
			newest = wait
		}
	}
	return newest
}

// isProbe reports whether r may be the probe of a router. Routers expect its reply in order.
func (r *Request) isProbe() bool {
	return len(r.Arguments) == 1 && bytes.HasPrefix(r.Arguments[0], []byte(slot.ProbeKeyPrefix))
}

// deferHeadRead reports whether it has deferred the head read.
func (s *Session) deferHeadRead() bool {
	source, r := s.group.Replica, s.queue.head
	if !s.deferred.isEnabled || r.filter != nil || s.nextWrite != nil || s.proposedCount > 0 || r.isProbe() {
		return false
	}
	wait, isAffected := s.findPrecedingWait(r), source.HasPendingEntries() && r.isAffectedByPending(source)
	if wait == nil && !isAffected || !s.holdsLease() {
		return false
	}
	if wait == nil || isAffected && !defect.DeferredJoinsOldWait {
		if wait = (&deferredWait{session: s}); source.WaitForRead(wait) != nil {
			return false
		}
		s.group.HasReplicaInput = true
	}
	s.queue.detachHead()
	wait.addRead(r)
	*s.output = unordered.AppendDeferred(*s.output)
	s.connection.SpendQuota(r.getCost())
	return true
}

func (w *deferredWait) addRead(r *Request) {
	deferred := &w.session.deferred
	if deferred.lastWaits == nil {
		deferred.lastWaits = map[uint64]*deferredWait{}
	}
	for _, key := range r.Arguments {
		deferred.lastWaits[xxhash.Sum64(key)] = w
	}
	deferred.count++
	deferred.lastNumber++
	number := deferred.lastNumber
	r.filter = func(output, reply []byte) []byte { return append(unordered.AppendResumed(output, number), reply...) }
	w.reads = append(w.reads, r)
}

// CompleteRead implements replica.ReadWaiter. After an error the reads are refused: in the queue, the
// confirmation of an earlier wait with a later read would cover them.
func (w *deferredWait) CompleteRead(err error) {
	s := w.session
	if s.isClosed {
		return
	}
	s.queue.resumeRequests(w.reads)
	s.deferred.count -= len(w.reads)
	for _, r := range w.reads {
		for _, key := range r.Arguments {
			if hash := xxhash.Sum64(key); s.deferred.lastWaits[hash] == w {
				delete(s.deferred.lastWaits, hash)
			}
		}
		if err != nil {
			s.group.Counters.RefusedReads++
			s.queue.setReply(r, s.AppendRefusal(r.reply[:0], fmt.Sprintf("TRYAGAIN shard %d could not confirm a write before this read: %v", s.group.Shard, err)))
		}
	}
	s.completeWait(readWait{lastSequence: w.reads[len(w.reads)-1].sequence, isLeased: true}, &s.confirmed.all, err)
}

// detachHead removes the head request, which keeps its share of count and size.
func (q *requestQueue) detachHead() {
	if q.head = q.head.next; q.head == nil {
		q.tail = nil
	} else {
		q.head.previous = nil
	}
}

// resumeRequests inserts detached requests at the front of the queue, behind those that were resumed before.
func (q *requestQueue) resumeRequests(requests []*Request) {
	var previous *Request
	link := &q.head
	for *link != nil && (*link).isResumed {
		previous, link = *link, &(*link).next
	}
	next := *link
	for _, r := range requests {
		*link, r.previous, r.isResumed = r, previous, true
		previous, link = r, &r.next
	}
	if *link = next; next == nil {
		q.tail = previous
	} else {
		next.previous = previous
	}
}
