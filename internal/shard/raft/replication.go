package raft

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxAppendSize bounds the entries of one message, unless it holds a single larger entry.
	maxAppendSize = 256 << 10
	// silenceDivisor gives, from the election timeout, the silence after which a follower is
	// no longer responsive.
	silenceDivisor = 2
)

// progress is the leader's record of one follower.
type progress struct {
	id        NodeID
	isLearner bool
	// match is the last index that the follower has synced; sent is the last that it was sent.
	match, sent Index
	// commitAck is the highest that the follower has reported, and announcedCommit the last that it was sent.
	commitAck, announcedCommit Index
	// applied is the applied index in the follower's last response.
	applied Index
	// windowStart is the index after which entries count as in flight.
	windowStart Index
	delivered   deliveryMeter
	// snapshotIndex is the last index of the snapshot that the follower receives or waits for.
	snapshotIndex Index
	// lastProgress is when the follower last stored something, or had nothing to store.
	lastProgress clock.Instant
	// round is the newest round that the follower has acknowledged.
	round Round
	// Responses to rounds before minRound may predate the follower's loss of state. Rejections
	// of rounds before rewindRound have been acted on.
	minRound, rewindRound Round

	needsHeartbeat bool
	// isNeeded is true if the commit quorum relies on this follower.
	isNeeded bool
	// isImmediate is true if it receives entries at once. Others wait for deferUntil.
	isImmediate bool
	deferUntil  clock.Instant

	route route

	*followerHealth

	isRecovering  bool
	recoveryNonce uint64
	recoveryIndex Index
	// replacedNonce is the recoveryNonce before the current one.
	replacedNonce uint64
	// isRecoveryAnnounced is true once the follower was told that recoveryIndex is committed.
	isRecoveryAnnounced bool

	// featureVersion is that of the follower's build, if hasFeatureVersion.
	featureVersion    FeatureVersion
	hasFeatureVersion bool

	drift driftMeter
	rate  rateCheck
	clock peerClock
}

func (c *Core) newProgress(id NodeID) progress {
	last := c.log.getLastIndex()
	return progress{
		id: id, isLearner: !c.log.getMembership().IsVoter(id), sent: last, windowStart: last,
		needsHeartbeat: true, lastProgress: c.now.Raw, followerHealth: c.resetFollowerHealth(id),
	}
}

// rewindFollowers starts a new leader's appends where the logs of its followers end, which saves the round trip
// of a rejection. A position may be outdated, so it never causes a snapshot.
func (c *Core) rewindFollowers(peerLogs map[NodeID]Position) {
	for _, follower := range c.leader.followers {
		if position, found := peerLogs[follower.id]; found {
			if index := c.log.findLastPossibleMatch(position); index >= c.log.base.Index {
				follower.sent, follower.windowStart = index, index
			}
		}
	}
}

// findFollower returns nil unless this node leads and peer is another member.
func (c *Core) findFollower(peer NodeID) *progress {
	if c.leader == nil {
		return nil
	}
	return c.leader.findProgress(peer)
}

func (p *progress) isCounted() bool { return !p.isLearner && !p.isRecovering }

func (c *Core) isResponsive(follower *progress) bool {
	return follower.lastResponse > c.now.Raw.Add(-c.scaleTimeout(silenceDivisor))
}

// replicateLog sends the entries and heartbeats that are due, as one round, and returns when the
// next are.
func (c *Core) replicateLog() clock.Instant {
	state := c.leader
	c.raiseFeatureVersion()
	beginsRound := c.delegation.advanceRoutes()
	// Waiting reads share a round: the next one starts when the previous one is confirmed.
	isReadWaiting := state.requestedRound > state.heartbeatRound && state.confirmedRound >= state.heartbeatRound
	isHeartbeatDue := c.now.Raw >= state.heartbeatTime || isReadWaiting
	c.advanceApplyProbe(isHeartbeatDue)
	c.advanceHedgeTimers()
	c.selectImmediateFollowers()
	messageCount, deadline := len(c.outbox.messages), clock.Never
	if overdueTime := c.getHedgeDeadline(); c.now.Raw < overdueTime && (c.delegation.id == 0 || c.delegation.routing.activeCount < len(state.followers)) {
		deadline = overdueTime
	}
	for _, follower := range state.followers {
		c.advanceLagProbe(follower)
		deadline = min(deadline, c.sendEntries(follower))
		isRecoveryDue := !follower.isRecoveryAnnounced && c.canReadmit(follower)
		if isHeartbeatDue || follower.needsHeartbeat || isRecoveryDue || c.isCommitAnnouncementDue(follower) {
			c.sendAppend(follower, nil)
			follower.needsHeartbeat = false
		}
	}
	if isHeartbeatDue || beginsRound || len(c.outbox.messages) > messageCount || state.round == 0 {
		c.beginRound()
	}
	if isHeartbeatDue {
		c.timeHeartbeat()
		state.heartbeatTime, state.heartbeatRound = c.now.Raw.Add(c.config.Timing.HeartbeatInterval), state.round
	}
	return min(deadline, state.heartbeatTime, c.delegation.awaitRoutes())
}

// selectImmediateFollowers marks the followers that complete a quorum with the leader: those that
// have synced the most. A slow one is thus replaced as soon as a deferred one overtakes it.
func (c *Core) selectImmediateFollowers() {
	followers := c.leader.followers
	// The sort is stable, so a tie keeps the current choice.
	slices.SortStableFunc(followers, func(a, b *progress) int { return cmp.Compare(b.match, a.match) })
	neededCount := c.log.getMembership().CountQuorum() - c.countOwnVote() - c.delegation.routing.activeCount
	if c.isOwnDiskSlow() {
		neededCount++
	}
	isUrgent := c.log.confirmed < c.leader.firstIndex || c.leader.transfer.target != None || c.now.Raw >= c.getHedgeDeadline()
	for _, follower := range followers {
		if follower.route.isActive {
			follower.isNeeded, follower.isImmediate = true, false
			continue
		}
		follower.isNeeded = neededCount > 0 && follower.isCounted()
		follower.isImmediate = isUrgent || follower.isNeeded
		if follower.isNeeded {
			neededCount--
		}
	}
}

// sendEntries sends follower what the window allows, and returns when deferred entries are due.
func (c *Core) sendEntries(follower *progress) clock.Instant {
	if c.isUpgradeRequired(follower) {
		return clock.Never
	}
	last := c.log.getLastIndex()
	for follower.sent < last && !c.isBehindLog(follower) && c.hasWindowSpace(follower) {
		if !follower.isImmediate && c.now.Raw < follower.deferUntil && c.log.measureSize(follower.sent, last) < maxAppendSize {
			return follower.deferUntil
		}
		c.sendAppend(follower, c.log.getEntriesAfter(follower.sent, maxAppendSize))
		follower.deferUntil = c.now.Raw.Add(c.config.DeferInterval)
	}
	return clock.Never
}

// sendAppend sends entries in the round that the call in progress is about to begin.
func (c *Core) sendAppend(follower *progress, entries []Entry) {
	previous := follower.sent
	if follower.route.isActive {
		// A heartbeat may overtake the routed entries.
		previous = follower.match
	}
	request := c.outbox.appends.storePayload(Append{
		Round: c.leader.round + 1, MaxPromise: c.config.Timing.ElectionTimeout,
		Previous: c.log.getPosition(max(previous, c.log.base.Index)), Commit: c.log.commit, Match: follower.match,
		Confirmed:      c.log.confirmed,
		LeaderAck:      c.newLeaderAck(),
		Latency:        c.getRequestedLatency(follower),
		IsLagging:      c.isLagReported(follower),
		FeatureVersion: c.log.getRegistry().FeatureVersion, ReceiverGeneration: c.GetGeneration(follower.id),
	})
	if c.config.Timing.IsAdaptive() {
		request.RequestedPromise, request.Nonce = c.leader.request.duration, follower.clock.nonce
	}
	if c.canReadmit(follower) {
		request.Nonce, request.RecoveryIndex = follower.recoveryNonce, follower.recoveryIndex
		follower.isRecoveryAnnounced = true
	}
	follower.sent += Index(len(entries))
	follower.announcedCommit = min(follower.sent, c.log.commit)
	c.sendMessage(Message{Type: MessageAppend, To: follower.id, Append: request, Entries: entries})
}

func (c *Core) handleAppendResponse(message *Message) {
	response := message.AppendResponse
	state := c.leader
	if state == nil || message.Term != c.state.Term || response.Round == 0 || response.Round > state.round ||
		max(response.Match, response.Received) > c.log.getLastIndex() {
		return
	}
	follower := state.findProgress(message.From)
	if follower == nil || response.Round < follower.minRound || !c.acceptFollowerVersion(follower, response.FeatureVersion) {
		return
	}
	if response.IsRecovering && response.Nonce != follower.recoveryNonce {
		c.handleRecoveryRequest(follower, message)
		c.updateLease()
		return
	}
	c.assignFirstGeneration(c.log.getRegistry().FeatureVersion, c.log.commit)
	c.recordGeneration(c.config.ID, c.GetGeneration(c.config.ID))
	c.recordGeneration(follower.id, message.Generation)
	follower.isRecovering = follower.isRecovering && response.IsRecovering
	c.recordFollowerLatency(follower, response)
	follower.round, follower.lastResponse, follower.applied = max(follower.round, response.Round), c.now.Raw, response.Applied
	if response.Match > follower.match || response.Match == response.Received {
		follower.lastSync = c.now.Raw
	}
	if response.Match > follower.match {
		c.raiseMatch(follower, response.Match)
	} else if follower.match == c.log.getLastIndex() {
		follower.lastProgress = c.now.Raw
	}
	c.delegation.recordFollowerGrant(follower, response.Grant)
	follower.sent, follower.commitAck = max(follower.sent, response.Received), max(follower.commitAck, response.CommitAck)
	follower.windowStart = max(follower.windowStart, follower.match)
	if response.IsRejected && response.Round >= follower.rewindRound {
		c.delegation.failRoute(follower, refusalRetryDelay)
		follower.sent = max(c.log.findLastPossibleMatch(response.Hint), follower.match)
		follower.windowStart, follower.rewindRound, follower.deferUntil = follower.sent, state.round+1, 0
		c.emitEvent(EventAppendRejected, follower.id)
	}
	c.measureDrift(follower, response)
	c.recordPeerClock(follower, response)
	c.updateCommit()
	// After an election, this brings the followers to one applied index, at which their state hashes are comparable.
	c.log.advanceConfirmed(min(response.Applied, response.CommitAck))
	c.updateLease()
}

func (c *Core) raiseMatch(follower *progress, match Index) {
	c.recordDelivery(follower, c.log.measureSize(min(follower.windowStart, match), match))
	c.recordProgress(follower.id)
	follower.match = match
}
