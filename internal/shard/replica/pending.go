package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// A pending entry is committed and not applied. Followers may have confirmed it among themselves and
// served its values, so a lease or a bounded query covers only reads that no pending entry affects.

type pendingEntries struct {
	entryKeys
	// proposed follows the entries that the service of grantID may commit.
	proposed entryKeys
	grantID  raft.GrantID
	// reads holds the reads without a leader that a pending entry affects, so that they delay no others.
	reads fifo.Queue[pendingRead]
}

// entryKeys holds the keys of a range of entries that only moves forward.
type entryKeys struct {
	keys *kv.PendingKeys
	// addedIndex is the last entry that keys holds.
	addedIndex raft.Index
}

// HasPendingEntries reports whether a read that depends on the whole state, or on log time, needs WaitForRead.
func (r *Replica) HasPendingEntries() bool {
	applied, commit := r.core.GetUnappliedRange()
	return applied < commit && !defect.LeaseIgnoresPending
}

// IsKeyPending reports whether a read of the value of key needs WaitForRead.
func (r *Replica) IsKeyPending(key []byte) bool {
	if !r.HasPendingEntries() {
		return false
	}
	applied, commit := r.core.GetUnappliedRange()
	return r.updatePendingKeys(applied, commit).IsWrittenAfter(key, applied) || r.state.ExpiresBy(key, r.core.GetEntry(commit).Time) && !defect.PendingIgnoresExpiry
}

func (r *Replica) updatePendingKeys(applied, commit raft.Index) *kv.PendingKeys {
	return r.pending.updateKeys(r.core, applied, commit)
}

// updateKeys returns the keys of the entries after previousIndex, up to lastIndex.
func (e *entryKeys) updateKeys(core *raft.Core, previousIndex, lastIndex raft.Index) *kv.PendingKeys {
	if e.keys == nil {
		e.keys = new(kv.PendingKeys)
	}
	e.keys.RemoveApplied(previousIndex)
	for e.addedIndex = max(e.addedIndex, previousIndex); e.addedIndex < lastIndex; e.addedIndex++ {
		e.keys.AddEntry(core.GetEntry(e.addedIndex + 1))
	}
	return e.keys
}
