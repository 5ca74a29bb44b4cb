package raft

// RequireRecovery makes this node recover, because a peer knows that another process has written more to its directory.
// It reports whether a recovery has begun. A leader continues, because a majority has compared its log.
func (c *Core) RequireRecovery() bool {
	if c.leader != nil || c.state.IsRecovering {
		return false
	}
	c.election.cancelCampaign()
	c.beginRecovery()
	return true
}
