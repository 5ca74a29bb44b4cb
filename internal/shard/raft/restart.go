package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// restartCheck guards against a volume that was rolled back at block level, which looks like a
// crash. Until a leader has caught it up, a restarted node compares itself with its peers.
type restartCheck struct {
	// The timeouts run from start, when the data is loaded: only then can the node ask its peers.
	processStart, start clock.Instant
	answered            nodeTimes
	// intact holds those of answered that are not recovering, and best is their most up-to-date
	// log. A recovering node cannot be elected, so waiting for its log would only delay the voter
	// that holds the committed entries until the check has timed out.
	intact nodeTimes
	best   Position
	logs   map[NodeID]Position
	// unsuspected holds the peers that have answered while they could vote, so neither recovering nor suspecting a rollback.
	unsuspected nodeTimes
	// relayed is the end of the best log, if this node could not merge it into its own.
	relayed logSuffix
	// receivedCopies holds, for each peer, the last answer with entries.
	receivedCopies map[NodeID]receivedCopy
	// firstCopiedIndex, unless 0, is the lowest index that was copied before the first append of a leader.
	firstCopiedIndex Index
}

// getRestartCheckEnd returns the instant from which the restart check restricts no vote.
func (c *Core) getRestartCheckEnd() clock.Instant {
	return c.restart.start.Add(3 * c.scaleTimeout(2))
}

// hasCaughtUpWithLeader reports whether this node knows a commit of its leader's term. During the restart
// check that proves nothing, because the append may be a delayed one.
func (c *Core) hasCaughtUpWithLeader() bool {
	return c.GetLeader() != None && !c.state.IsRecovering && c.log.getEntry(c.log.commit).Term == c.state.Term && !c.isRestartCheckRunning()
}

func (c *Core) isRestartCheckRunning() bool {
	return c.restart != nil && c.now.Raw < c.getRestartCheckEnd()
}

// listProbedPeers returns the other voters. During the restart check it adds every node that has sent a
// message, because a rollback may have erased that node's promotion and the writes that it holds.
func (c *Core) listProbedPeers() (peers []NodeID) {
	membership := c.log.getMembership()
	for _, member := range membership {
		if member.ID != c.config.ID && !member.IsLearner {
			peers = append(peers, member.ID)
		}
	}
	for _, sender := range c.peers.listHeardPeers(beginning) {
		if c.isRestartCheckRunning() && !membership.IsVoter(sender) {
			peers = append(peers, sender)
		}
	}
	return peers
}

// getRestartVoteTime returns the instant from which the restart check allows a vote for a log
// that ends at position: once all probed peers have answered or the election timeout has passed, and
// for a log older than the best answer only after 1.5 election timeouts.
func (c *Core) getRestartVoteTime(position Position) clock.Instant {
	check := c.restart
	if check == nil {
		return beginning
	}
	if c.isBlockedBySuspectedRollback(position) {
		return clock.Never
	}
	timeout := c.config.Timing.ElectionTimeout
	if position.IsBefore(check.best) {
		return c.getRestartCheckEnd()
	}
	voteTime := check.start
	for _, peer := range c.listProbedPeers() {
		index := check.answered.findIndex(peer)
		if index < 0 {
			return check.start.Add(timeout)
		}
		voteTime = max(voteTime, check.answered[index].time)
	}
	return min(voteTime, check.start.Add(timeout))
}

// canAcknowledge reports whether the restart check allows a response to a leader. A rollback may
// have erased the term that deposed that leader, so the node waits for its peers as it does for a vote.
func (c *Core) canAcknowledge() bool {
	check, membership := c.restart, c.log.getMembership()
	if check == nil || !c.state.IsRollbackSuspected && check.intact.countVoters(membership, beginning) >= membership.CountQuorum() {
		return true
	}
	return c.now.Raw >= c.getRestartVoteTime(check.best)
}

// endRestartCheckIfCurrent is called when a leader has caught this node up. That alone proves
// nothing: the leader may be deposed by a term that the rollback erased, or its append may be old.
// So a majority of the voters, without this node, must have answered, none with a newer log.
func (c *Core) endRestartCheckIfCurrent() {
	check, membership := c.restart, c.log.getMembership()
	if !c.state.IsRollbackSuspected && check.intact.countVoters(membership, beginning) >= membership.CountQuorum() && !c.log.getLastPosition().IsBefore(check.best) {
		c.restart = nil
	}
}

func (c *Core) handleProbe(message *Message) {
	record := c.state.Promise
	record.Lock = LockID{}
	missing := c.findMissingEntries(message)
	c.sendProbeAnswer(message, Message{Type: MessageProbeResponse, To: message.From, Entries: missing.entries, ProbeResponse: &ProbeResponse{
		Nonce: message.Probe.Nonce, SendTime: message.Probe.SendTime, Last: c.log.getLastPosition(),
		Promise: record, IsRecovering: c.state.IsRecovering, CannotVote: !c.canSupportRequesters(),
		Committed: pickNewer(c.log.getPosition(c.log.commit), c.state.KnownCommit),
		Previous:  missing.previous, FeatureVersion: missing.featureVersion,
	}})
}

func pickNewer(a, b Position) Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}

// recordCommit durably rules out votes for logs without the committed entry at position. Unlike
// the timeouts of the check, this delays no election: such a log can win only through a rollback.
func (c *Core) recordCommit(position Position) {
	if c.log.getLastPosition().IsBefore(position) {
		c.state.KnownCommit = pickNewer(c.state.KnownCommit, position)
	}
}

// recordLog keeps the log of each peer's first answer, unless a later answer shows that the peer
// has lost it. Waiting for such a log would only keep the remaining holder from campaigning.
func (r *restartCheck) recordLog(answer *Message) {
	position := answer.ProbeResponse.Last
	if answer.ProbeResponse.IsRecovering {
		position = Position{}
	}
	if previous, found := r.logs[answer.From]; found && !position.IsBefore(previous) {
		return
	}
	r.logs[answer.From], r.best = position, Position{}
	for _, position := range r.logs {
		if r.best.IsBefore(position) {
			r.best = position
		}
	}
}

func (c *Core) handleProbeResponse(message *Message) {
	if message.ProbeResponse.Nonce != c.nonce {
		return
	}
	if c.restart != nil {
		c.recordRestartAnswer(message)
	} else if c.isRemoved {
		c.recordCommit(message.ProbeResponse.Committed)
	}
	c.copyEntries(message)
	c.recordSupport(message)
}

// handleSupersededAnswer does not count the answer to a probe, but its commit and its entries still protect writes.
func (c *Core) handleSupersededAnswer(message *Message) {
	if message.Type == MessageProbeResponse && message.ProbeResponse.Nonce == c.nonce && c.restart != nil {
		c.recordCommit(message.ProbeResponse.Committed)
		c.copyEntries(message)
	}
}

func (c *Core) recordRestartAnswer(message *Message) {
	response := message.ProbeResponse
	check := c.restart
	if c.leader == nil && message.Term > c.state.Term && message.Term.GetEpoch() == c.state.Term.GetEpoch() {
		// observeTerm ignores a sender outside the stored membership, whose entries cannot be copied without its term.
		c.adoptTerm(message.Term)
	}
	c.recordCommit(response.Committed)
	check.recordLog(message)
	if !response.IsRecovering && !response.CannotVote {
		check.unsuspected.addNode(message.From, c.now.Raw)
	}
	if check.answered.containsNode(message.From) {
		return
	}
	check.answered.addNode(message.From, c.now.Raw)
	if !response.IsRecovering {
		check.intact.addNode(message.From, c.now.Raw)
	}
	// A rollback also loses promises and votes. Assume the peer's promise, and that the vote of
	// the peer's term is spent.
	c.assumePromise(response.Promise)
	if message.Term == c.state.Term && c.state.Vote == None {
		c.state.Vote = c.config.ID
	}
}
