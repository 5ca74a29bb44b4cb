package raft

// Storage can have evidence of a rollback that a power loss, rarely, leaves too. Recovery would then stop
// the shard after a power loss of all nodes. So the node runs the restart check without timeouts: it neither
// votes nor acknowledges until every voter has answered, and never votes for a log older than the best answer
// (journal/bugs/late-write-power-loss-stops-shard.md). If a majority is suspected or recovering, no answer
// may hold its writes, so the rollback stays suspected until an operator starts a new epoch.

// SuspectRollback follows RestoreState if storage has such evidence.
func (c *Core) SuspectRollback() { c.state.IsRollbackSuspected = !c.state.IsRecovering }

// DistrustLogEnd replaces SuspectRollback if storage only lacks the record that would show a rollback. The node waits
// for every voter too, but a suspected majority does not stop it, because a power loss of all machines has that effect.
func (c *Core) DistrustLogEnd() {
	c.SuspectRollback()
	c.restart.markLogEndUnproved()
}

func (g *restartGuard) markLogEndUnproved() {
	if g.check != nil {
		g.check.isLogEndUnproved = true
	}
}

// isBlockedBySuspectedRollback reports whether a suspected rollback forbids support for a log that ends at position.
func (g *restartGuard) isBlockedBySuspectedRollback(position Position) bool {
	if !g.state.IsRollbackSuspected || g.check == nil {
		return false
	}
	membership, suspectedCount := g.log.getMembership(), 0
	for _, member := range membership {
		if member.ID != g.config.ID && !member.IsLearner && !g.check.answered.containsNode(member.ID) {
			return true
		}
		if !member.IsLearner && !g.check.unsuspected.containsNode(member.ID) {
			suspectedCount++
		}
	}
	return suspectedCount >= membership.CountQuorum() && !g.check.isLogEndUnproved || position.IsBefore(g.check.best)
}

// resolveSuspectedRollback clears HardState.IsRollbackSuspected once the log is as new as every voter's. If a leader exists
// although some voter does not answer, the node recovers through that leader instead.
func (g *restartGuard) resolveSuspectedRollback() {
	switch {
	case !g.isBlockedBySuspectedRollback(g.log.getLastPosition()):
		g.state.IsRollbackSuspected = false
	case g.isBlockedBySuspectedRollback(g.check.best) && g.host.GetLeader() != None && g.now.Raw.Sub(g.check.start) >= g.config.Timing.ElectionTimeout && !g.lacksRecoveryQuorum():
		g.host.beginRecovery()
	}
}

// recordAppendTime restarts the measurement after a gap, because a delayed append does not show that its sender still leads.
func (g *restartGuard) recordAppendTime() {
	check := g.check
	if check == nil {
		return
	}
	if check.appendTerm != g.state.Term || g.now.Raw.Sub(check.lastAppendTime) >= g.config.Timing.ElectionTimeout {
		check.appendTerm, check.firstAppendTime = g.state.Term, g.now.Raw
	}
	check.lastAppendTime, check.confirmedProbeTime = g.now.Raw, check.leaderProbeTime
}

// lacksRecoveryQuorum reports whether an unproved log end must not start a recovery yet. Only a majority of other voters can finish
// it. A majority of recovering nodes would need an operator, whereas their waits end when the missing voter returns.
func (g *restartGuard) lacksRecoveryQuorum() bool {
	if !g.state.IsRollbackSuspected || !g.check.isLogEndUnproved {
		return false
	}
	// A leader whose appends have outlasted its quorum deadline and one gap has a majority without this node. The log may
	// lack those voters, and gets no entries while this node acknowledges nothing.
	// A growing delay can spread the appends, so the leader must also have answered a probe that was sent after that deadline.
	// An append must follow the answer, because a leader that was paused can answer before it checks the deadline.
	check, timeout := g.check, g.config.Timing.ElectionTimeout
	deadline := check.firstAppendTime.Add(timeout + g.config.RequestTimeout)
	if check.lastAppendTime >= deadline.Add(timeout) && check.confirmedProbeTime >= deadline {
		return false
	}
	membership, count := g.log.getMembership(), 0
	for _, member := range membership {
		// A leader answers that it cannot vote.
		if !member.IsLearner && (member.ID == g.host.GetLeader() || g.check.unsuspected.containsNode(member.ID)) {
			count++
		}
	}
	return count < membership.CountQuorum()
}

// IsRollbackSuspected is true until the resolution of a suspected rollback is durable.
func (c *Core) IsRollbackSuspected() bool {
	return c.state.IsRollbackSuspected || c.writingState.IsRollbackSuspected || c.stableState.IsRollbackSuspected
}
