package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// ChangeMembership starts the change to next. GetMembership shows when it is committed.
func (r *Replica) ChangeMembership(next raft.Membership) error {
	return r.core.ChangeMembership(r.options.Clock.Now(), next)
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
