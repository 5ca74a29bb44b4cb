package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// ReadWaiter is told when reads that could not use the lease may proceed.
type ReadWaiter interface {
	// CompleteRead receives nil if the reads that had arrived before WaitForRead may be answered
	// from GetState, inside this call and with no further check. Otherwise it receives
	// ErrNotLeader or ErrNoLease.
	CompleteRead(err error)
}

// LeaderlessReadWaiter gets one call, of either method.
type LeaderlessReadWaiter interface {
	ReadWaiter
	// CompleteUnaffectedReads is CompleteRead(nil) for the reads that no pending entry affects. It returns the waiter
	// for the others, or nil. Later waits may overtake that waiter.
	CompleteUnaffectedReads() ReadWaiter
}

type pendingRead struct {
	waiter ReadWaiter
	// A leader's read waits for round of term, unless it is 0, and for index to be applied.
	term  raft.Term
	round raft.Round
	index raft.Index
	// query is set instead for a read without a leader, and index once that query is bounded.
	query            raft.QueryNumber
	leaderlessWaiter LeaderlessReadWaiter
	deadline         clock.Instant
}

// CheckLease reports whether values that the caller has just read from GetState may be returned
// to a client. It reads the clock, so the caller must call it after reading them, and without
// returning to the event loop in between (L3). One check covers any number of reads that no pending entry affects.
func (r *Replica) CheckLease() bool {
	if r.options.IsQuorumRead || !r.isStateIntact() || r.core.GetLeaseRemaining(r.options.Clock.Now()) == 0 || !r.probeClock() {
		return false
	}
	if r.options.OnLeaseRead != nil {
		r.options.OnLeaseRead(r.core.GetTerm())
	}
	return true
}

// WaitForRead returns ErrNotLeader, or later calls waiter, in the order of the calls, once the pending
// entries are applied. Without a lease, a majority must also acknowledge a round sent after this call,
// which needs no clock and renews the lease (L4).
func (r *Replica) WaitForRead(waiter ReadWaiter) error {
	switch {
	case r.options.IsQuorumRead:
		return r.WaitForQuorumRead(waiter)
	case r.CheckLease():
		return r.queueLeaderRead(waiter, nil)
	}
	return r.queueLeaderRead(waiter, (*raft.Core).RequestRound)
}

// WaitForQuorumRead is WaitForRead without a lease.
func (r *Replica) WaitForQuorumRead(waiter ReadWaiter) error {
	return r.queueLeaderRead(waiter, (*raft.Core).RequestReadRound)
}

// ReportClientLease answers the probe of a client-timed lease.
func (r *Replica) ReportClientLease() clientlease.Report { return r.core.ReportClientLease() }

func (r *Replica) queueLeaderRead(waiter ReadWaiter, requestRound func(*raft.Core) (raft.Round, error)) (err error) {
	read := pendingRead{waiter: waiter, term: r.core.GetTerm(), deadline: r.options.Clock.Now().Raw.Add(r.options.RequestTimeout)}
	_, read.index = r.core.GetUnappliedRange()
	if requestRound != nil {
		if read.round, err = requestRound(r.core); err != nil {
			return err
		}
	}
	r.reads.Push(read)
	return nil
}

// CanReadWithoutLeader reports whether WaitForLeaderlessRead would accept a read. Like a leader, the node
// must have seen its state hash agree with a majority's.
func (r *Replica) CanReadWithoutLeader() bool {
	if !r.isStateIntact() || !r.core.CanQuery() {
		return false
	}
	r.refreshHash()
	return r.hashes.confirmed.index != 0 && r.isStateConfirmed()
}

// WaitForLeaderlessRead is WaitForRead on any node. It needs answers from a majority, but no leader or
// clock. It returns ErrNotLeader if this node cannot serve such reads.
func (r *Replica) WaitForLeaderlessRead(waiter LeaderlessReadWaiter) error {
	if !r.CanReadWithoutLeader() {
		return ErrNotLeader
	}
	now := r.options.Clock.Now()
	r.reads.Push(pendingRead{waiter: waiter, leaderlessWaiter: waiter, query: r.core.RequestQuery(now), deadline: now.Raw.Add(r.options.RequestTimeout)})
	return nil
}

// decideRead returns the outcome of the oldest of reads, if it has one.
func (r *Replica) decideRead(reads *fifo.Queue[pendingRead]) (isDecided bool, err error) {
	switch read := reads.Peek(); {
	case read == nil:
		return false, nil
	case read.query != 0 && !r.core.CanQuery():
		return true, ErrNotLeader
	case read.query != 0 && r.isQueryApplied(read) && r.CanReadWithoutLeader():
		return true, nil
	case read.query != 0:
		return r.now >= read.deadline, ErrNoLease
	case !r.core.IsLeader() || r.core.GetTerm() != read.term:
		return true, ErrNotLeader
	case r.core.GetConfirmedReadRound() >= max(read.round, 1) && r.core.GetStatus().AppliedIndex >= read.index:
		return true, nil
	default:
		return r.now >= read.deadline, ErrNoLease
	}
}

func (r *Replica) isQueryApplied(read *pendingRead) bool {
	applied, _ := r.core.GetUnappliedRange()
	return r.core.GetAnsweredQuery() >= read.query || read.index != 0 && applied >= read.index
}

func (r *Replica) isOldestReadBounded() bool {
	read := r.reads.Peek()
	return read != nil && read.query != 0 && r.core.GetBoundedQuery() >= read.query && r.CanReadWithoutLeader()
}

func (r *Replica) isReadDecided() bool {
	isDecided, _ := r.decideRead(&r.reads)
	isAffectedReadDecided, _ := r.decideRead(&r.pending.reads)
	return isDecided || isAffectedReadDecided || r.isOldestReadBounded()
}

func (r *Replica) completeReads() {
	r.completeDecidedReads(&r.pending.reads)
	for r.completeDecidedReads(&r.reads); r.isOldestReadBounded(); r.completeDecidedReads(&r.reads) {
		read := r.reads.Pop()
		if read.waiter = read.leaderlessWaiter.CompleteUnaffectedReads(); read.waiter != nil {
			read.index = r.core.GetStatus().CommitIndex
			r.pending.reads.Push(read)
		}
	}
}

func (r *Replica) completeDecidedReads(reads *fifo.Queue[pendingRead]) {
	for isDecided, err := r.decideRead(reads); isDecided; isDecided, err = r.decideRead(reads) {
		reads.Pop().waiter.CompleteRead(err)
	}
}

// getRequestDeadline returns when the oldest waiting read or write times out.
func (r *Replica) getRequestDeadline() clock.Instant {
	deadline := clock.Never
	if read := r.reads.Peek(); read != nil {
		deadline = read.deadline
	}
	if read := r.pending.reads.Peek(); read != nil {
		deadline = min(deadline, read.deadline)
	}
	if batch := r.writes.batches.Peek(); batch != nil {
		deadline = min(deadline, r.getBatchDeadline(batch))
	}
	return deadline
}
