package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// SharedReadHost lets the machine service answer reads from a leader's memory (journal/shared-memory-reads.md).
type SharedReadHost interface {
	// AllocateTable is the argument of kv.State.ShareKeys. It may be called on any goroutine.
	AllocateTable() kv.SharedMemory
	// ConvertLease moves lease from Options.Clock to the clock of the service, or withholds it.
	ConvertLease(lease raft.SharedLease) (converted raft.SharedLease, isShared bool)
	// OfferTable follows each publication of a lease of term in memory.
	OfferTable(memory kv.SharedMemory, term raft.Term)
}

func (r *Replica) shareState(state *kv.State) *kv.State {
	if host := r.options.SharedReads; host != nil {
		state.ShareKeys(host.AllocateTable)
	}
	return state
}

// publishSharedReads publishes the conditions of CheckLease and IsKeyPending, apart from the clock. It runs before
// every message and after every Process. In between, each event of the core and each change of a key withdraws them.
func (r *Replica) publishSharedReads() {
	host := r.options.SharedReads
	if host == nil {
		return
	}
	lease, isShared := r.core.GetSharedLease()
	if isShared {
		lease, isShared = r.convertLease(lease)
	}
	if !isShared || !r.isStateIntact() {
		if !defect.SharedLeaseKept {
			r.state.SuspendKeys()
		}
		return
	}
	if r.options.IsQuorumRead {
		// The lease covers no window, so every read needs a round.
		lease.MinWindow, lease.MaxWindow = 1, 0
	}
	state := kv.PublishedState{Lease: lease}
	var pending, proposed kv.PendingEntries
	if state.AppliedIndex, state.CommitIndex = r.core.GetUnappliedRange(); state.AppliedIndex < state.CommitIndex {
		pending = r.describeEntries(&r.pending.entryKeys, state.AppliedIndex, state.CommitIndex)
	}
	if state.GrantID, state.DelegatedIndex = r.core.GetDelegatedRange(); state.GrantID != r.pending.grantID {
		r.pending.proposed, r.pending.grantID = entryKeys{}, state.GrantID // Between grants, entries can be replaced.
	}
	if state.GrantID == 0 {
		state.DelegatedIndex = state.CommitIndex
	} else if state.CommitIndex < state.DelegatedIndex {
		proposed = r.describeEntries(&r.pending.proposed, state.CommitIndex, state.DelegatedIndex)
	}
	if memory := r.state.PublishKeys(state, pending, proposed); memory != nil {
		host.OfferTable(memory, lease.Term)
	}
}

// convertLease moves lease from the core's clock to that of the service.
func (r *Replica) convertLease(lease raft.SharedLease) (converted raft.SharedLease, isShared bool) {
	lease.Start.Raw, lease.Expiry.Raw = lease.Start.Raw.Add(-r.clock.rawOffset), lease.Expiry.Raw.Add(-r.clock.rawOffset)
	return r.options.SharedReads.ConvertLease(lease)
}

func (r *Replica) describeEntries(keys *entryKeys, previousIndex, lastIndex raft.Index) kv.PendingEntries {
	return kv.PendingEntries{Keys: keys.updateKeys(r.core, previousIndex, lastIndex), LastTime: r.core.GetEntry(lastIndex).Time}
}

func (r *Replica) withdrawSharedReads() {
	if !defect.SharedLeaseKept {
		r.state.WithdrawKeys()
	}
}
