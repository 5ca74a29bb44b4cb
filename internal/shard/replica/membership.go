package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// ChangeMembership starts the change to next. GetMembership shows when it is committed.
func (r *Replica) ChangeMembership(next raft.Membership) error {
	return r.core.ChangeMembership(r.options.Clock.Now(), next)
}

// AppendSyncProbe appends an empty entry for ListSyncedNodes.
func (r *Replica) AppendSyncProbe() (raft.Position, error) {
	if !r.core.IsAcceptingWrites() {
		return raft.Position{}, raft.ErrNotLeader
	}
	return r.core.ProposeEntry(r.options.Clock.Now(), nil)
}

// ListSyncedNodes returns the nodes that have synced the entry at probe and are not recovering.
// It fails once this node does not lead the term of probe.
func (r *Replica) ListSyncedNodes(probe raft.Position) ([]raft.NodeID, error) {
	if !r.core.IsLeader() || r.core.GetTerm() != probe.Term {
		return nil, raft.ErrNotLeader
	}
	var ids []raft.NodeID
	if r.core.GetSyncedIndex() >= probe.Index {
		ids = append(ids, r.core.GetLeader())
	}
	for _, peer := range r.core.GetPeers() {
		if peer.MatchIndex >= probe.Index && !peer.IsRecovering {
			ids = append(ids, peer.ID)
		}
	}
	return ids, nil
}

// GetMembership returns the newest membership in the log, and whether it is committed.
func (r *Replica) GetMembership() (membership raft.Membership, isCommitted bool) {
	return r.core.GetMembership()
}

// GetMembershipPosition returns a value that changes whenever the newest membership does.
func (r *Replica) GetMembershipPosition() raft.Position { return r.core.GetMembershipPosition() }

// MarkRemoved reports that the removal of this node is committed.
func (r *Replica) MarkRemoved() { r.core.MarkRemoved() }

// IsRemoved reports whether MarkRemoved was called.
func (r *Replica) IsRemoved() bool { return r.core.IsRemoved() }

// ListFormerVoters returns the recently removed voters, which may not know of their removal.
func (r *Replica) ListFormerVoters() []raft.FormerVoter { return r.core.ListFormerVoters() }
