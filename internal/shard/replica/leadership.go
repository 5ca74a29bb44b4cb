package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// SetRanking sets the node that ranks first in elections and transfers, and those that rank last.
func (r *Replica) SetRanking(preferred raft.NodeID, avoided []raft.NodeID) {
	r.core.SetRanking(preferred, avoided)
}

// ListSuccessors returns the voters that could take over from this leader at once, best rank first.
func (r *Replica) ListSuccessors() []raft.NodeID { return r.core.ListSuccessors(r.options.Clock.Now()) }

// IsLeader reports whether this node leads, also while it takes over or hands over.
func (r *Replica) IsLeader() bool { return r.core.IsLeader() }

// GetElectionCause returns the cause of the campaign that Options.OnEvent is reporting.
func (r *Replica) GetElectionCause() raft.ElectionCause { return r.core.GetElectionCause() }

// IsTransferring reports whether this node leads and has begun a handover.
func (r *Replica) IsTransferring() bool { return r.core.IsTransferring() }

// NeedsSnapshot reports whether this node leads and peer cannot catch up from its log.
func (r *Replica) NeedsSnapshot(peer raft.NodeID) bool { return r.core.NeedsSnapshot(peer) }
