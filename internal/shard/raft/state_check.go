package raft

// SetStateConfirmed says whether the caller knows a leader's applied state to equal a majority's.
// While it does not, the leader replicates its log, but answers no read and accepts no write.
func (c *Core) SetStateConfirmed(isConfirmed bool) {
	if c.leader != nil {
		c.leader.isStateUnconfirmed = !isConfirmed
	}
}

// ReleaseOnCorruption ends the leadership, if any, of a node that is about to stop, and queues the release (L6).
func (c *Core) ReleaseOnCorruption() {
	if c.leader != nil {
		c.stepDown(None, EventReleaseOnCorruption)
		c.advanceRelease()
	}
}

// IsFollowerCounted reports whether this node leads, and peer is a voter that is not recovering.
func (c *Core) IsFollowerCounted(peer NodeID) bool {
	follower := c.findFollower(peer)
	return follower != nil && follower.isCounted()
}

// canReadmit reports whether the recovery of follower may end. While the leader's state is unconfirmed,
// a node that has all its data from the leader must not become a second opinion on that state.
func (l *leaderState) canReadmit(follower *progress) bool {
	return follower.isRecovering && l.log.confirmed >= follower.recoveryIndex && l.canServe()
}
