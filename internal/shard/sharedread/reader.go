// Package sharedread decides whether the machine service may answer a read from a leader's memory
// (journal/shared-memory-reads.md). After any refusal, the read goes to the node.
package sharedread

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Reader reads the keys of one Offer for one Queue.
type Reader struct {
	offer *Offer
	view  *kv.TableView
	// isOwnerAlive reports whether the node still holds its directory. Its successor releases the lease at once.
	isOwnerAlive func() bool
	// commit is that of grantID in commits, or nil.
	commits *grant.CommitTable
	commit  *grant.Commit
	grantID raft.GrantID
	// overdueRound, unless its rounds is nil, was not confirmed within the stall timeout.
	overdueRound awaitedRound
	// Reads have waited for the successor of awaitedSequence since waitStartTime.
	awaitedSequence uint64
	waitStartTime   clock.Instant
	// appliedIndex is that of the last valid lookup.
	appliedIndex raft.Index
	// longestHold is the longest wait of an answered read, up to longestHoldEndTime.
	longestHold        time.Duration
	longestHoldEndTime clock.Instant
}

// NewReader takes the memory that came with offer, and the commits of the service of this process.
func NewReader(offer *Offer, memory []byte, isOwnerAlive func() bool, commits *grant.CommitTable) (*Reader, error) {
	view, err := kv.NewTableView(memory)
	if err != nil {
		return nil, err
	}
	return &Reader{offer: offer, view: view, isOwnerAlive: isOwnerAlive, commits: commits}, nil
}

// resolvePending takes the status of a valid lookup, and returns kv.ViewCurrent unless the read must wait. On its
// first success for a read, it sets requiredIndex to the highest commit index that anyone may have learned.
func (r *Reader) resolvePending(status kv.ViewStatus, keySlot int, values []kv.SharedValue, requiredIndex *raft.Index) kv.ViewStatus {
	published := r.view.GetPublished()
	if r.appliedIndex = published.AppliedIndex; *requiredIndex == 0 {
		commitIndex := published.CommitIndex
		if published.GrantID != 0 && !defect.SharedReadIgnoresService {
			if r.commit == nil || r.grantID != published.GrantID {
				r.commit, r.grantID = r.commits.FindCommit(published.GrantID), published.GrantID
			}
			if r.commit == nil {
				return kv.ViewLocked // Only the service of that grant knows what it has announced.
			}
			commitIndex = max(commitIndex, r.commit.LoadIndex())
		}
		*requiredIndex = commitIndex
	}
	// Later commits are concurrent with the read, so a key that is always pending is read too.
	switch {
	case *requiredIndex <= published.AppliedIndex || defect.SharedReadIgnoresPending:
	case *requiredIndex <= published.CommitIndex && status <= kv.ViewProposed:
	case status == kv.ViewCurrent && (*requiredIndex <= published.DelegatedIndex || !r.isAffectedBySequenced(keySlot, values)):
	default:
		return kv.ViewPending
	}
	return kv.ViewCurrent
}

// isAffectedBySequenced covers the committed entries after DelegatedIndex. Those that the node has proposed followed the lookup.
func (r *Reader) isAffectedBySequenced(keySlot int, values []kv.SharedValue) bool {
	published := r.view.GetPublished()
	if r.commit == nil || r.grantID != published.GrantID {
		return true
	}
	index, maxTime := r.commit.LoadSequenced(keySlot)
	return len(values) > 0 && (index > published.DelegatedIndex || kv.HasExpiryBy(values, maxTime) && !defect.SharedReadIgnoresSequencedTime) &&
		!defect.SharedReadIgnoresSequenced
}

const (
	// Untimed is the window of a reader that does not time the lease on a clock of another machine.
	Untimed time.Duration = -1
	// NoLease is the window of a reader that accepts no lease.
	NoLease time.Duration = -2
)

// awaitedRound replaces the lease for a read. The zero value is no round.
type awaitedRound struct {
	rounds *grant.ReaderRounds
	number grant.ReaderRound
}

func (a *awaitedRound) isUnconfirmed() bool {
	return a.rounds != nil && a.rounds.GetConfirmedRound() < a.number
}

// requestRound follows the resolvePending that has set a read's requiredIndex. It returns no round if the leader has no grant,
// or while an earlier round is overdue.
func (r *Reader) requestRound() (round awaitedRound, needsSignal bool) {
	if r.view.GetPublished().GrantID == 0 || r.commit == nil || r.overdueRound.rounds == &r.commit.Rounds && r.overdueRound.isUnconfirmed() {
		return round, false
	}
	round.rounds = &r.commit.Rounds
	round.number, needsSignal = round.rounds.RequestRound()
	return round, needsSignal
}

// coversWindow reports whether lease may answer a reader that relies on window.
func (r *Reader) coversWindow(lease *raft.SharedLease, window time.Duration) bool {
	if window == Untimed {
		return (!r.offer.RequiresClientLease || defect.SharedReadIgnoresMode) && lease.IsWindowCovered(0)
	}
	return window != NoLease && (lease.IsWindowCovered(window) || defect.SharedReadIgnoresWindow)
}

// IsClosed reports whether the node has freed the table.
func (r *Reader) IsClosed() bool { return r.view.IsClosed() }

// isOpen must follow the clock reading of a read, because the process can pause between any two steps.
func (r *Reader) isOpen() bool {
	return !r.view.IsClosed() && (r.isOwnerAlive() || defect.SharedReadIgnoresOwner)
}

// longestHoldLifetime is the time for which one long wait raises the stall timeout.
const longestHoldLifetime = time.Second

func (r *Reader) recordHold(now clock.Instant, holdTime time.Duration) {
	if holdTime > 0 && (holdTime >= r.longestHold || now >= r.longestHoldEndTime) {
		r.longestHold, r.longestHoldEndTime = holdTime, now.Add(longestHoldLifetime)
	}
}

func (r *Reader) getStallTimeout(now clock.Instant) time.Duration {
	if now >= r.longestHoldEndTime {
		return StallTimeout
	}
	return min(max(2*r.longestHold, StallTimeout), MaxHoldTime)
}

// detectStall is called for a read that must wait. It reports whether the node has no lease, or has published nothing for the stall timeout.
func (r *Reader) detectStall(now clock.Instant) bool {
	if sequence := r.view.LoadSequence(); sequence != r.awaitedSequence {
		r.awaitedSequence, r.waitStartTime = sequence, now
	}
	return now.Sub(r.waitStartTime) >= r.getStallTimeout(now) || r.view.IsSuspended()
}
