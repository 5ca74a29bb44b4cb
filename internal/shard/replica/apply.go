package replica

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// applyStepSize bounds the entry data that one Process applies before reads get their turn.
	applyStepSize = 16 << 10
	// maxApplyBacklogSize bounds the committed entries that a follower leaves for later steps. The leader
	// waits only for a majority, so a slower follower would otherwise accumulate them without limit.
	maxApplyBacklogSize = 4 << 20
)

func (r *Replica) applyCommitted() {
	// A read or a sweep may have found a corrupt record.
	r.checkMemoryFailure(r.state.CheckIntegrity())
	r.checkDroppedState()
	r.checkIDFiles()
	for size := 0; (size < applyStepSize || r.isApplyUrgent()) && !r.hasFailed; {
		committed := r.core.GetCommitted()
		if committed == nil {
			return
		}
		// Callbacks may append to the log, which can move its entries.
		entry := *committed
		if r.checkMemoryFailure(entry.VerifyChecksum()) || !r.prepareEntry(&entry) {
			return
		}
		r.refreshHash()
		size += len(entry.Data) + 1
		copiedSize := r.state.GetCopiedSize()
		var onResult func()
		if r.matchBatch(&entry) {
			onResult = r.completeOldestWrite
			r.prepareOldestWrite()
		} else if r.matchSequencedEntry(&entry) {
			onResult = r.completeSequencedWrite
		}
		if r.checkDataFailure(applyEntry(r.state, &entry, r.core.GetFeatureVersionAt(entry.Index), &r.result, onResult)) {
			return
		}
		r.finishEntry()
		if !r.checkMemoryFailure(r.state.CheckIntegrity()) {
			size += kv.ComputeCopyCost(r.state.GetCopiedSize() - copiedSize)
			r.core.MarkApplied()
			r.recordHash(&entry)
		}
		// The commands before one that found a corrupt record have been answered.
		if r.options.OnApply != nil {
			r.options.OnApply(new(entry))
		}
	}
}

// completeOldestWrite withholds a result that was computed from a state that is corrupt or may have diverged.
func (r *Replica) completeOldestWrite() {
	if waiter := r.writes.waiters.Pop(); r.isStateIntact() && r.isStateConfirmed() {
		waiter.CompleteWrite(&r.result, nil)
	} else {
		waiter.CompleteWrite(nil, ErrUncertain)
	}
	r.writes.applyingCount--
	r.prepareOldestWrite()
}

func (r *Replica) prepareOldestWrite() {
	if r.writes.applyingCount > 0 && r.isStateConfirmed() {
		(*r.writes.waiters.Peek()).PrepareApply()
	}
}

// isApplyUrgent reports whether applyStepSize is suspended. A new leader answers no read until it and a majority,
// which confirms its state hash, have applied their backlogs, and the waiting clients make each iteration long. Before
// its first commit, a long step would only delay its move to the leaders' CPUs (journal/write-overload.md).
// A handover waits for the backlog of its target.
func (r *Replica) isApplyUrgent() bool {
	return r.core.IsFirstEntryUnapplied() || !r.core.IsLeader() && (r.core.GetUnappliedSize() > maxApplyBacklogSize || r.core.IsHandoverExpected())
}

// matchBatch decides the batches that the committed entry settles, and reports whether it holds
// the oldest batch, which is then removed. Terms never decrease along the log, so a batch from
// a term before the entry's cannot be committed after it.
func (r *Replica) matchBatch(entry *raft.Entry) bool {
	queue := &r.writes
	r.recordProgress(r.now)
	for oldest := queue.batches.Peek(); oldest != nil; oldest = queue.batches.Peek() {
		switch position := oldest.position; {
		case position == raft.Position{Index: entry.Index, Term: entry.Term}:
			r.popCommittedBatch()
			return true
		case position.Index == entry.Index || position.Term < entry.Term:
			queue.failBatch(ErrNotLeader)
		default:
			return false
		}
	}
	return false
}

// applyEntry applies entry, at which the shard has the given feature version, to state. If onResult is not nil, it runs after each command.
func applyEntry(state *kv.State, entry *raft.Entry, version raft.FeatureVersion, result *kv.Result, onResult func()) error {
	state.TrackChanges(raft.Position{Index: entry.Index, Term: entry.Term}, version)
	state.AdvanceTime(entry.Time)
	if entry.Type != raft.EntryCommands {
		return nil
	}
	if err := state.ApplyBatch(entry.Data, result, onResult); err != nil {
		return classifyDecodeError(fmt.Errorf("apply log entry %d: %w", entry.Index, err), entry.Index)
	}
	return state.GetLookupError()
}

// IsStateReadable reports whether GetState may still answer the reads that CompleteRead allowed earlier in this term.
func (r *Replica) IsStateReadable() bool {
	return r.isStateIntact() && r.core.IsLeader() && r.isStateConfirmed() || r.CanReadWithoutLeader()
}
