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
	// stored holds the entries from the stored log that the follower has yet to sync, or is nil (stored_log.go).
	stored *raftLog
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

	shortage memoryShortage

	drift driftMeter
	rate  rateCheck
	clock peerClock
}

func (l *leaderState) newProgress(id NodeID) progress {
	last := l.log.getLastIndex()
	return progress{
		id: id, isLearner: !l.log.getMembership().IsVoter(id), sent: last, windowStart: last,
		needsHeartbeat: true, lastProgress: l.now.Raw, followerHealth: l.resetFollowerHealth(id),
	}
}

// rewindFollowers starts a new leader's appends where the logs of its followers end, which saves the round trip
// of a rejection. A position may be outdated, so it never causes a snapshot.
func (l *leaderState) rewindFollowers(peerLogs map[NodeID]Position) {
	for _, follower := range l.followers {
		if position, found := peerLogs[follower.id]; found {
			if index := l.log.findLastPossibleMatch(position); index >= l.log.base.Index {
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

func (l *leaderState) isResponsive(follower *progress) bool {
	return follower.lastResponse > l.now.Raw.Add(-l.scaleTimeout(silenceDivisor))
}

// replicateLog sends the entries and heartbeats that are due, as one round, and returns when the
// next are.
func (l *leaderState) replicateLog() clock.Instant {
	l.raiseFeatureVersion()
	beginsRound := l.delegation.advanceRoutes()
	// Waiting reads share a round: the next one starts when the previous one is confirmed.
	isReadWaiting := l.requestedRound > l.heartbeatRound && l.confirmedRound >= l.heartbeatRound
	isHeartbeatDue := l.now.Raw >= l.heartbeatTime || isReadWaiting
	l.advanceApplyProbe(isHeartbeatDue)
	l.advanceHedgeTimers()
	l.selectImmediateFollowers()
	messageCount, deadline := len(l.outbox.messages), clock.Never
	if overdueTime := l.getHedgeDeadline(); l.now.Raw < overdueTime && (l.delegation.id == 0 || l.delegation.routing.activeCount < len(l.followers)) {
		deadline = overdueTime
	}
	for _, follower := range l.followers {
		l.advanceLagProbe(follower)
		deadline = min(deadline, l.sendEntries(follower))
		isRecoveryDue := !follower.isRecoveryAnnounced && l.canReadmit(follower)
		if isHeartbeatDue || follower.needsHeartbeat || isRecoveryDue || l.isCommitAnnouncementDue(follower) {
			l.sendAppend(follower, nil)
			follower.needsHeartbeat = false
		}
	}
	if isHeartbeatDue || beginsRound || len(l.outbox.messages) > messageCount || l.round == 0 {
		l.beginRound()
	}
	if isHeartbeatDue {
		l.timeHeartbeat()
		l.heartbeatTime, l.heartbeatRound = l.now.Raw.Add(l.config.Timing.HeartbeatInterval), l.round
	}
	return min(deadline, l.heartbeatTime, l.delegation.awaitRoutes())
}

// selectImmediateFollowers marks the followers that complete a quorum with the leader: those that
// have synced the most. A slow one is thus replaced as soon as a deferred one overtakes it.
func (l *leaderState) selectImmediateFollowers() {
	followers := l.followers
	// The sort is stable, so a tie keeps the current choice.
	slices.SortStableFunc(followers, func(a, b *progress) int { return cmp.Compare(b.match, a.match) })
	neededCount := l.log.getMembership().CountQuorum() - l.countOwnVote() - l.delegation.routing.activeCount
	if l.isOwnDiskSlow() {
		neededCount++
	}
	isUrgent := l.log.confirmed < l.firstIndex || l.transfer.target != None || l.now.Raw >= l.getHedgeDeadline()
	for _, follower := range followers {
		if follower.route.isActive {
			follower.isNeeded, follower.isImmediate = true, false
			continue
		}
		follower.isNeeded = neededCount > 0 && follower.isCounted() && !l.isWithheld(follower)
		follower.isImmediate = isUrgent || follower.isNeeded
		if follower.isNeeded {
			neededCount--
		}
	}
}

// sendEntries sends follower what the window allows, and returns when deferred entries are due.
func (l *leaderState) sendEntries(follower *progress) clock.Instant {
	if l.isUpgradeRequired(follower) || l.isWithheld(follower) {
		return clock.Never
	}
	for follower.sent < l.log.getLastIndex() && l.hasWindowSpace(follower) {
		source := l.selectLog(follower, follower.sent)
		last := source.getLastIndex()
		if follower.sent < source.base.Index || follower.sent >= last {
			break
		}
		if !follower.isImmediate && l.now.Raw < follower.deferUntil && source == &l.log && l.log.measureSize(follower.sent, last) < maxAppendSize {
			return follower.deferUntil
		}
		l.sendAppend(follower, source.getEntriesAfter(follower.sent, maxAppendSize))
		follower.deferUntil = l.now.Raw.Add(l.config.DeferInterval)
	}
	return clock.Never
}

// sendAppend sends entries in the round that the call in progress is about to begin.
func (l *leaderState) sendAppend(follower *progress, entries []Entry) {
	previous := follower.sent
	if follower.route.isActive {
		// A heartbeat may overtake the routed entries.
		previous = follower.match
	}
	source := l.selectLog(follower, previous)
	request := l.outbox.appends.storePayload(Append{
		Round: l.round + 1, MaxPromise: l.config.Timing.ElectionTimeout,
		Previous: source.getPosition(max(previous, source.base.Index)), Commit: l.log.commit, Match: follower.match,
		Confirmed:      l.log.confirmed,
		LeaderAck:      l.newLeaderAck(),
		Latency:        l.getRequestedLatency(follower),
		IsLagging:      l.isLagReported(follower),
		FeatureVersion: l.log.getRegistry().FeatureVersion, ReceiverGeneration: l.GetGeneration(follower.id),
	})
	if l.config.Timing.IsAdaptive() {
		request.RequestedPromise, request.Nonce = l.request.duration, follower.clock.nonce
	}
	if l.canReadmit(follower) {
		request.Nonce, request.RecoveryIndex = follower.recoveryNonce, follower.recoveryIndex
		follower.isRecoveryAnnounced = true
	}
	follower.sent += Index(len(entries))
	follower.announcedCommit = min(follower.sent, l.log.commit)
	l.host.sendMessage(Message{Type: MessageAppend, To: follower.id, Append: request, Entries: entries})
}

func (l *leaderState) handleAppendResponse(message *Message) {
	response := message.AppendResponse
	if message.Term != l.state.Term || response.Round == 0 || response.Round > l.round ||
		max(response.Match, response.Received) > l.log.getLastIndex() {
		return
	}
	follower := l.findProgress(message.From)
	if follower == nil || response.Round < follower.minRound || !l.acceptFollowerVersion(follower, response.FeatureVersion) {
		return
	}
	if response.IsRecovering && response.Nonce != follower.recoveryNonce {
		l.handleRecoveryRequest(follower, message)
		l.updateLease()
		return
	}
	l.assignFirstGeneration(l.log.getRegistry().FeatureVersion, l.log.commit)
	l.recordGeneration(l.config.ID, l.GetGeneration(l.config.ID))
	l.recordGeneration(follower.id, message.Generation)
	follower.isRecovering = follower.isRecovering && response.IsRecovering
	l.recordFollowerLatency(follower, response)
	follower.recordMemoryShortage(response)
	follower.reportedCommitAck = response.CommitAck
	follower.round, follower.lastResponse, follower.applied = max(follower.round, response.Round), l.now.Raw, response.Applied
	if response.Match > follower.match || response.Match == response.Received {
		follower.lastSync = l.now.Raw
	}
	if response.Match > follower.match {
		l.raiseMatch(follower, response.Match)
	} else if follower.match == l.log.getLastIndex() {
		follower.lastProgress = l.now.Raw
	}
	l.delegation.recordFollowerGrant(follower, response.Grant)
	follower.sent, follower.commitAck = max(follower.sent, response.Received), max(follower.commitAck, response.CommitAck)
	follower.windowStart = max(follower.windowStart, follower.match)
	if response.IsRejected && response.Round >= follower.rewindRound {
		l.delegation.failRoute(follower, refusalRetryDelay)
		follower.sent = l.findResendIndex(follower, response.Hint)
		follower.windowStart, follower.rewindRound, follower.deferUntil = follower.sent, l.round+1, 0
		l.emitEvent(EventAppendRejected, follower.id)
	}
	l.measureDrift(follower, response)
	l.host.recordPeerClock(follower, response)
	l.updateCommit()
	// After an election, this brings the followers to one applied index, at which their state hashes are comparable.
	l.log.advanceConfirmed(min(response.Applied, response.CommitAck))
	l.updateLease()
}

func (l *leaderState) raiseMatch(follower *progress, match Index) {
	l.recordDelivery(follower, l.measureFollowerSize(follower, min(follower.windowStart, match), match))
	l.recordProgress(follower.id)
	follower.match = match
}
