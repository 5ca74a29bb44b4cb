package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Sharing is the memory in which a replica publishes its keys and its lease, for sharedread.Reader.
type Sharing struct {
	Page  *sharedread.Page
	Arena *kv.Arena
	// GetConversion describes Options.Clock. It is nil if that is the host's clock.
	GetConversion func() clock.Conversion
	// OnProgress runs after a publication that may end the wait of a read.
	OnProgress func()
}

// publishingNetwork publishes the lease before every message. Only a message can end a lease early, start
// a round or announce a commit, so no other node acts on a change that the readers cannot see yet.
type publishingNetwork struct {
	Network
	replica *Replica
}

func (n publishingNetwork) Send(message *raft.Message) {
	if !defect.PublishAfterSend {
		n.replica.publishLease()
	}
	n.Network.Send(message)
}

func (r *Replica) startSharing() {
	if sharing := r.options.Sharing; sharing != nil {
		r.options.Network, r.pending.keys.PendingSet = publishingNetwork{r.options.Network, r}, &sharing.Page.Pending
	}
}

func (r *Replica) newState() *kv.State {
	state := kv.NewSeededState(r.random.Uint64())
	if r.options.Sharing != nil {
		state.ShareKeys(r.options.Sharing.Arena)
	}
	return state
}

// publishState must not run inside an entry. The lease is first, because an entry may reveal a divergence.
func (r *Replica) publishState() {
	sharing := r.options.Sharing
	if sharing == nil {
		return
	}
	if r.publishLease() && r.state.PublishKeys() {
		sharing.OnProgress()
	}
	var keys kv.KeyStatistics
	if r.IsLeader() {
		keys = r.state.GetKeyStatistics()
	}
	sharing.Page.LeaderKeys = keys
}

func (r *Replica) publishLease() (isGranted bool) {
	sharing, lease := r.options.Sharing, sharedread.Lease{Report: r.core.ReportClientLease()}
	if expiry, isGranted := r.core.GetLeaseExpiry(); isGranted && !r.options.IsQuorumRead && !r.hasFailed && !r.IsRemoved() {
		expiry.Raw = expiry.Raw.Add(-r.clock.rawOffset)
		lease.Term, lease.Table, lease.Expiry, lease.Duration = r.core.GetTerm(), r.state.GetTableID(), expiry, r.options.Timing.ComputeEffectiveLease()
		if sharing.GetConversion != nil {
			lease.Clock = sharing.GetConversion()
		}
		if lease.Applied, lease.Commit = r.addPendingKeys(); lease.Applied < lease.Commit {
			limit := r.core.GetEntry(lease.Commit).Time
			if next, hasExpiry := r.state.GetNextExpiry(); hasExpiry && next <= limit {
				lease.ExpiryLimit = limit
			}
		}
	}
	if sharing.Page.PublishLease(&lease) {
		sharing.OnProgress()
	}
	return lease.Term != 0
}
