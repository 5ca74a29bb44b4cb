package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// followerState is what a node knows of the leader of its current term.
type followerState struct {
	leader NodeID
	// round is the newest round that renewed the promise.
	round Round
	// received is the highest index at which the log is known to match the leader's.
	received Index
	// checkedUntil, unless 0, is shortly after the last check of electability.
	checkedUntil clock.Instant
	// reported and reportedAck are the Match and the CommitAck of the last response.
	reported, reportedAck Index
	// leaderConfirmed is the index up to which the leader needs no CommitAck.
	leaderConfirmed Index
	isResponseDue   bool
	// isLagging and isLatencyRequested are those of the last append.
	isLagging, isLatencyRequested bool
	// isRejecting is true if the last append did not connect to the log.
	isRejecting bool
	// hint is the last entry that may match the leader's log. hasHint lasts until an append connects.
	hint    Position
	hasHint bool
	// recoveryIndex, unless 0, ends recovery once it is durable.
	recoveryIndex Index
}

// hasReceivedAppend reports whether this node follows, or has followed, the leader of its term.
func (c *Core) hasReceivedAppend() bool { return c.follower.leader != None }

// IsTermLeader reports whether peer leads the current term, and is not known to have released it. Unlike
// GetLeader, it outlasts the promise, which can expire while one large message arrives.
func (c *Core) IsTermLeader(peer NodeID) bool {
	return peer == c.follower.leader && c.state.Term > c.release.newest.Term
}

func (c *Core) handleAppend(message *Message) {
	request := message.Append
	if message.Term < c.state.Term {
		// The response carries the higher term and acknowledges no round.
		c.sendMessage(Message{Type: MessageAppendResponse, To: message.From, AppendResponse: &AppendResponse{IsRejected: true}})
		return
	}
	if message.Term <= c.release.newest.Term || c.leader != nil && message.Term == c.state.Term {
		c.emitEvent(EventLateAppendIgnored, message.From)
		return
	}
	if !c.acceptLeaderLog(message.From, message.Term, request.Previous, message.Entries) {
		return
	}
	if message.Term > c.state.Term {
		if c.leader != nil {
			c.stepDown(None, EventReleaseOnHigherTerm)
		}
		c.adoptTerm(message.Term)
	}
	if !c.acceptLeaderVersion(message) {
		// The response only tells the leader why this node does not follow.
		c.sendMessage(Message{
			Type: MessageAppendResponse, To: message.From,
			AppendResponse: &AppendResponse{Round: request.Round, IsRejected: true, FeatureVersion: c.config.FeatureVersion},
		})
		return
	}
	if !c.acceptOwnGeneration(message) {
		return
	}
	c.election.cancelCampaign()
	c.election.endFormerVoterWait()
	c.acceptLatencyRequest(message)
	c.renewPromise(message)
	c.outage.recordLeaderContact(message.From)
	c.observeLeader(request.Commit)
	state := &c.follower
	state.leader, state.round = message.From, max(state.round, request.Round)
	state.isLagging, state.leaderConfirmed = request.IsLagging, request.Confirmed
	state.isRejecting = !c.log.containsPosition(request.Previous)
	if request.Match > c.log.getLastIndex() || state.isRejecting && request.Previous.Index <= request.Match {
		c.beginRecovery()
	}
	c.restart.recordAppendTime()
	c.restart.checkCopiedEntries(request.Match)
	if request.RecoveryIndex != 0 && request.Nonce == c.nonce {
		state.recoveryIndex = request.RecoveryIndex
	}
	if state.isRejecting {
		c.lowerHint(request.Previous)
		state.isResponseDue = true
		return
	}
	state.hasHint = false
	c.acceptEntries(message)
}

// lowerHint records that the log lacks position. The hint must not rise: heartbeats have a higher position
// than the rewound append before them, and would undo the leader's search (journal/bugs-found-by-the-simulator.md).
func (c *Core) lowerHint(position Position) {
	state, index := &c.follower, c.log.findLastPossibleMatch(position)
	if state.hasHint {
		index = min(index, state.hint.Index)
	}
	state.hint, state.hasHint = c.log.getPosition(max(index, c.log.base.Index)), true
}

func (c *Core) acceptEntries(message *Message) {
	request := message.Append
	state, entries := &c.follower, message.Entries
	if !c.hasLogSpace() {
		entries = nil
	}
	c.mergeEntries(message.From, entries)
	state.received = max(state.received, request.Previous.Index+Index(len(entries)))
	c.log.advanceCommit(min(request.Commit, state.received))
	c.log.advanceConfirmed(request.Confirmed)
	c.query.recordLeaderAck(request.LeaderAck, state.received)
	if defect.FollowerAppliesCommit {
		c.log.advanceConfirmed(request.Commit)
	}
	// New entries are answered once, after their sync. A heartbeat never waits for the disk (L5).
	if len(entries) == 0 || state.received <= state.reported {
		state.isResponseDue = true
	}
	if c.log.commit >= request.Commit && c.log.getEntry(c.log.commit).Term == c.state.Term {
		c.restart.endRestartCheckIfCurrent()
	}
}

// advanceFollower answers the leader once the promise is durable (L5).
func (c *Core) advanceFollower() {
	state := &c.follower
	if state.leader == None || c.state.Term <= c.release.newest.Term {
		return
	}
	// After a missed rollback, the leader may lack a committed entry of an earlier term.
	if c.log.getEntry(c.log.commit).Term == c.state.Term {
		state.received = max(state.received, c.log.commit)
	}
	match := min(state.received, c.log.getDurableIndex())
	if c.state.IsRecovering && state.recoveryIndex != 0 && match >= state.recoveryIndex {
		c.finishRecovery()
	}
	commitAck := min(c.getCommitAck(), state.received)
	hasProgress := match > state.reported || commitAck > max(state.reportedAck, state.leaderConfirmed)
	if !c.isPromiseDurable() || !c.restart.canAcknowledge() || !state.isResponseDue && !hasProgress {
		return
	}
	response := c.outbox.appendResponses.storePayload(AppendResponse{
		Round: state.round, Match: match, Received: state.received,
		Nonce: c.nonce, IsRecovering: c.state.IsRecovering || c.stableState.IsRecovering, SenderTime: c.now.Raw,
		FeatureVersion: c.config.FeatureVersion, CommitAck: commitAck, Grant: c.delegation.id,
	})
	// A rejection requests entries, which a node without space for them would get in every round trip.
	if state.isRejecting && state.hint.Index >= c.log.base.Index && c.hasLogSpace() {
		response.IsRejected, response.Hint = true, state.hint
	}
	c.attachLatency(response)
	c.sendMessage(Message{Type: MessageAppendResponse, To: state.leader, AppendResponse: response})
	state.reported, state.reportedAck, state.isResponseDue, state.isRejecting = match, commitAck, false, false
}
