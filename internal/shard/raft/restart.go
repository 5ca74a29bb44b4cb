package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// restartHost is what a restartGuard needs of the Core.
type restartHost interface {
	GetLeader() NodeID
	IsLeader() bool
	adoptTerm(term Term)
	beginRecovery()
	getCopyStart() Index
	hasReceivedAppend() bool
	mergeEntries(peer NodeID, entries []Entry)
	resendProbes()
	sendMessage(message Message)
	withdrawCandidacy()
}

// restartGuard guards against a volume that was rolled back at block level, which looks like a
// crash. Until a leader has caught it up, a restarted node compares itself with its peers.
type restartGuard struct {
	*localNode
	host       restartHost
	deliveries *deliveryLimiter

	// check is nil once this node is known to hold everything that it ever acknowledged.
	check *restartCheck
}

type restartCheck struct {
	// The timeouts run from start, when the data is loaded: only then can the node ask its peers.
	processStart, start clock.Instant
	// contacts holds the last message from each peer.
	contacts nodeTimes
	// lateProbeTime is when the next probes after the timeouts are due.
	lateProbeTime clock.Instant
	answered      nodeTimes
	// intact holds those of answered that are not recovering, and best is their most up-to-date
	// log. A recovering node cannot be elected, so waiting for its log would only delay the voter
	// that holds the committed entries until the check has timed out.
	intact nodeTimes
	best   Position
	logs   map[NodeID]Position
	// unsuspected holds the peers that have answered while they could vote, so neither recovering nor suspecting a rollback.
	unsuspected nodeTimes
	// isLogEndUnproved is true if the suspicion of a rollback has no evidence, so the answers of all voters end it.
	isLogEndUnproved bool
	// The leader of appendTerm has sent appends from firstAppendTime to lastAppendTime, with no gap of an election timeout.
	appendTerm                      Term
	firstAppendTime, lastAppendTime clock.Instant
	// leaderProbeTime is the send time of the newest probe that a leader has answered before it released its term.
	// confirmedProbeTime is its value at the last append.
	leaderProbeTime, confirmedProbeTime clock.Instant
	// relayed is the end of the best log, if this node could not merge it into its own.
	relayed logSuffix
	// receivedCopies holds, for each peer, the last answer with entries.
	receivedCopies map[NodeID]receivedCopy
	// firstCopiedIndex, unless 0, is the lowest index that was copied before the first append of a leader.
	firstCopiedIndex Index
}

func (g *restartGuard) startCheck() { g.check.start = g.now.Raw }

func (g *restartGuard) endCheck() { g.check = nil }

// getRestartCheckEnd returns the instant from which the restart check restricts no vote.
func (g *restartGuard) getRestartCheckEnd() clock.Instant {
	return g.check.start.Add(3 * g.scaleTimeout(2))
}

// hasCaughtUpWithLeader reports whether this node knows a commit of its leader's term. During the restart
// check that proves nothing, because the append may be a delayed one.
func (c *Core) hasCaughtUpWithLeader() bool {
	return c.GetLeader() != None && !c.state.IsRecovering && c.log.getEntry(c.log.commit).Term == c.state.Term && !c.restart.isRestartCheckRunning()
}

func (g *restartGuard) isRestartCheckRunning() bool {
	return g.check != nil && g.now.Raw < g.getRestartCheckEnd()
}

// listProbedPeers returns the other voters. During the restart check it adds every node that has sent a
// message, because a rollback may have erased that node's promotion and the writes that it holds.
func (g *restartGuard) listProbedPeers() (peers []NodeID) {
	membership := g.log.getMembership()
	for _, member := range membership {
		if member.ID != g.config.ID && !member.IsLearner {
			peers = append(peers, member.ID)
		}
	}
	for _, sender := range g.peers.listPeers(beginning, signalHeard) {
		if g.isRestartCheckRunning() && !membership.IsVoter(sender) {
			peers = append(peers, sender)
		}
	}
	return peers
}

// getRestartVoteTime returns the instant from which the restart check allows a vote for a log
// that ends at position: once all probed peers have answered or the election timeout has passed, and
// for a log older than the best answer only after 1.5 election timeouts.
func (g *restartGuard) getRestartVoteTime(position Position) clock.Instant {
	check := g.check
	if check == nil {
		return beginning
	}
	if g.isBlockedBySuspectedRollback(position) {
		return clock.Never
	}
	if position.IsBefore(check.best) {
		return g.getRestartCheckEnd()
	}
	voteTime := check.start
	for _, peer := range g.listProbedPeers() {
		deadline := check.start.Add(g.config.Timing.ElectionTimeout)
		if index := check.answered.findIndex(peer); index >= 0 {
			deadline = min(deadline, check.answered[index].time)
		}
		voteTime = max(voteTime, deadline)
	}
	return voteTime
}

// canAcknowledge reports whether the restart check allows a response to a leader. A rollback may
// have erased the term that deposed that leader, so the node waits for its peers as it does for a vote.
func (g *restartGuard) canAcknowledge() bool {
	check, membership := g.check, g.log.getMembership()
	if check == nil || !g.state.IsRollbackSuspected && check.intact.countVoters(membership, beginning) >= membership.CountQuorum() {
		return true
	}
	return g.now.Raw >= g.getRestartVoteTime(check.best)
}

// endRestartCheckIfCurrent is called when a leader has caught this node up. That alone proves
// nothing: the leader may be deposed by a term that the rollback erased, or its append may be old.
// So a majority of the voters, without this node, must have answered, none with a newer log.
func (g *restartGuard) endRestartCheckIfCurrent() {
	check, membership := g.check, g.log.getMembership()
	if check != nil && !g.state.IsRollbackSuspected && check.intact.countVoters(membership, beginning) >= membership.CountQuorum() && !g.log.getLastPosition().IsBefore(check.best) {
		g.endCheck()
	}
}

// probeMissingVoters lets a check end that has timed out without a majority of answers. Its first answer would otherwise
// come when the leader falls silent, and could stop this node's leaderless reads as a sign of a rollback. It needs no timer, because a follower runs at each heartbeat.
func (g *restartGuard) probeMissingVoters() {
	check := g.check
	if check == nil || g.isRestartCheckRunning() || g.now.Raw < check.lateProbeTime {
		return
	}
	check.lateProbeTime = g.now.Raw.Add(g.config.Timing.HeartbeatInterval)
	peers := g.listProbedPeers()
	if leader := g.host.GetLeader(); leader != None && !slices.Contains(peers, leader) && g.lacksRecoveryQuorum() {
		peers = append(peers, leader)
	}
	for _, peer := range peers {
		if !check.intact.containsNode(peer) || g.lacksRecoveryQuorum() {
			g.host.sendMessage(Message{Type: MessageProbe, To: peer, Probe: g.newProbe(peer)})
		}
	}
}

func (c *Core) handleProbe(message *Message) {
	record := c.state.Promise
	record.Lock = LockID{}
	missing := c.restart.findMissingEntries(message)
	c.restart.sendProbeAnswer(message, Message{Type: MessageProbeResponse, To: message.From, Entries: missing.entries, ProbeResponse: &ProbeResponse{
		Nonce: message.Probe.Nonce, SendTime: message.Probe.SendTime, Last: c.log.getLastPosition(),
		Promise: record, IsRecovering: c.state.IsRecovering, CannotVote: !c.election.canSupportRequesters(),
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
func (g *restartGuard) recordCommit(position Position) {
	if g.log.getLastPosition().IsBefore(position) {
		g.state.KnownCommit = pickNewer(g.state.KnownCommit, position)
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
	if message.ProbeResponse.Nonce == c.nonce {
		c.restart.handleAnswer(message)
		c.election.recordSupport(message)
	}
}

func (g *restartGuard) handleAnswer(message *Message) {
	if g.check != nil {
		g.recordRestartAnswer(message)
	} else if g.isRemoved {
		g.recordCommit(message.ProbeResponse.Committed)
	}
	g.copyEntries(message)
}

// handleSupersededAnswer does not count the answer to a probe, but its commit and its entries still protect writes.
func (g *restartGuard) handleSupersededAnswer(message *Message) {
	if message.Type == MessageProbeResponse && message.ProbeResponse.Nonce == g.nonce && g.check != nil {
		g.recordCommit(message.ProbeResponse.Committed)
		g.copyEntries(message)
	}
}

func (g *restartGuard) recordRestartAnswer(message *Message) {
	response := message.ProbeResponse
	check := g.check
	if !g.host.IsLeader() && message.Term > g.state.Term && message.Term.GetEpoch() == g.state.Term.GetEpoch() {
		// observeTerm ignores a sender outside the stored membership, whose entries cannot be copied without its term.
		g.host.adoptTerm(message.Term)
	}
	if message.From == g.host.GetLeader() && message.Term == check.appendTerm {
		check.leaderProbeTime = max(check.leaderProbeTime, response.SendTime)
	}
	g.recordCommit(response.Committed)
	hasRecovered := check.answered.containsNode(message.From) && !check.intact.containsNode(message.From) && !response.IsRecovering
	if hasRecovered {
		// This is the first answer that shows a log and a promise.
		delete(check.logs, message.From)
	}
	check.recordLog(message)
	if !response.IsRecovering && !response.CannotVote {
		check.unsuspected.addNode(message.From, g.now.Raw)
	}
	if !check.answered.containsNode(message.From) {
		check.answered.addNode(message.From, g.now.Raw)
	} else if !hasRecovered {
		return
	}
	if !response.IsRecovering {
		check.intact.addNode(message.From, g.now.Raw)
	}
	// A rollback also loses promises and votes. Assume the peer's promise, and that the vote of
	// the peer's term is spent.
	g.assumePromise(response.Promise, check.processStart)
	if message.Term == g.state.Term && g.state.Vote == None {
		g.state.Vote = g.config.ID
	}
}
