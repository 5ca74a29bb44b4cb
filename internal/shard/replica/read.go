package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ReadWaiter is told when reads that could not use the lease may proceed.
type ReadWaiter interface {
	// CompleteRead receives nil if the reads that had arrived before WaitForRead may be answered
	// from GetState, inside this call and with no further check. Otherwise it receives
	// ErrNotLeader or ErrNoLease.
	CompleteRead(err error)
}

type pendingRead struct {
	waiter   ReadWaiter
	term     raft.Term
	round    raft.Round
	deadline clock.Instant
}

// CheckLease reports whether values that the caller has just read from GetState may be returned
// to a client. It reads the clock, so the caller must call it after reading them, and without
// returning to the event loop in between (L3). One check covers any number of reads.
func (r *Replica) CheckLease() bool {
	if r.options.IsQuorumRead || r.hasFailed || r.core.GetLeaseRemaining(r.options.Clock.Now()) == 0 || !r.probeClock() {
		return false
	}
	if r.options.OnLeaseRead != nil {
		r.options.OnLeaseRead(r.core.GetTerm())
	}
	return true
}

// WaitForRead returns ErrNotLeader, or later calls waiter, in the order of the calls. A majority
// must acknowledge a round sent after this call, which needs no clock and also renews the lease (L4).
func (r *Replica) WaitForRead(waiter ReadWaiter) error {
	round, err := r.core.RequestRound()
	if err != nil {
		return err
	}
	deadline := r.options.Clock.Now().Raw.Add(r.options.RequestTimeout)
	r.reads.Push(pendingRead{waiter: waiter, term: r.core.GetTerm(), round: round, deadline: deadline})
	return nil
}

// decideRead returns the outcome of the oldest waiting read, if it has one.
func (r *Replica) decideRead() (isDecided bool, err error) {
	switch read := r.reads.Peek(); {
	case read == nil:
		return false, nil
	case !r.core.IsLeader() || r.core.GetTerm() != read.term:
		return true, ErrNotLeader
	case r.core.GetConfirmedRound() >= read.round:
		return true, nil
	default:
		return r.now >= read.deadline, ErrNoLease
	}
}

func (r *Replica) isReadDecided() bool {
	isDecided, _ := r.decideRead()
	return isDecided
}

func (r *Replica) completeReads() {
	for isDecided, err := r.decideRead(); isDecided; isDecided, err = r.decideRead() {
		r.reads.Pop().waiter.CompleteRead(err)
	}
}

// getRequestDeadline returns when the oldest waiting read or write times out.
func (r *Replica) getRequestDeadline() clock.Instant {
	deadline := clock.Never
	if read := r.reads.Peek(); read != nil {
		deadline = read.deadline
	}
	if batch := r.writes.batches.Peek(); batch != nil {
		deadline = min(deadline, batch.deadline)
	}
	return deadline
}
