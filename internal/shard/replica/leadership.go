package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (r *Replica) newPolicy() *leadership.Policy {
	return leadership.NewPolicy(r.core, leadership.Options{
		ID: r.options.ID, Timing: r.options.Timing, RebalanceDelay: r.options.RebalanceDelay,
		GetConnectionAge: r.options.GetConnectionAge, OnEvent: r.reportEvent, Logger: r.options.Logger,
	})
}

// TransferLeadership starts a handover to target, or to the most up-to-date voter if target is raft.None.
func (r *Replica) TransferLeadership(target raft.NodeID) error {
	return r.policy.TransferLeadership(r.options.Clock.Now(), target)
}

// HandOver starts or continues a transfer to the best connected, caught-up voter other than excluded.
func (r *Replica) HandOver(excluded raft.NodeID) error {
	return r.policy.HandOver(r.options.Clock.Now(), excluded)
}

// ResignLeadership releases at once if this node leads, and ends its campaigns, because the process is about to exit.
func (r *Replica) ResignLeadership() { r.policy.ResignLeadership(r.options.Clock.Now()) }

// ReturnLeadership starts the transfer to the preferred leader without rebalance_delay.
func (r *Replica) ReturnLeadership() error { return r.policy.ReturnLeadership(r.options.Clock.Now()) }

// StopBalancing ends the transfers that SetRanking causes, because the process is about to exit.
func (r *Replica) StopBalancing() { r.policy.StopBalancing() }

// GetRoundTrip returns this node's round trip to a majority when it last led, or 0.
func (r *Replica) GetRoundTrip() time.Duration { return r.policy.GetRoundTrip() }

// HasLedWithin reports whether this node was the leader within the last duration.
func (r *Replica) HasLedWithin(duration time.Duration) bool {
	return r.policy.HasLedSince(r.options.Clock.Now().Raw.Add(-duration))
}

// SetRanking sets the node that ranks first in elections and transfers, and those that rank last.
func (r *Replica) SetRanking(preferred raft.NodeID, avoided []raft.NodeID) {
	r.core.SetRanking(preferred, avoided)
}

// SetRemoteNodes ranks the nodes outside leader_zone behind those in it.
func (r *Replica) SetRemoteNodes(remote []raft.NodeID) { r.core.SetRemoteNodes(remote) }

// ListSuccessors returns the voters that could take over from this leader at once, best rank first.
func (r *Replica) ListSuccessors() []raft.NodeID {
	return r.policy.ListSuccessors(r.options.Clock.Now())
}

// IsLeader reports whether this node leads, also while it takes over or hands over.
func (r *Replica) IsLeader() bool { return r.core.IsLeader() }

// GetElectionCause returns the cause of the campaign that Options.OnEvent is reporting.
func (r *Replica) GetElectionCause() raft.ElectionCause { return r.core.GetElectionCause() }

// IsTransferring reports whether this node leads and has begun a handover.
func (r *Replica) IsTransferring() bool { return r.core.GetTransferTarget() != raft.None }

// IsBehindLog reports whether this node leads and peer can catch up only from this node's disk.
func (r *Replica) IsBehindLog(peer raft.NodeID) bool { return r.core.IsBehindLog(peer) }

// IsReleasePending reports whether peer has not acknowledged this node's release, and no later leader is known.
func (r *Replica) IsReleasePending(peer raft.NodeID) bool { return r.core.IsReleasePending(peer) }
