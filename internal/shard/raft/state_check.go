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
