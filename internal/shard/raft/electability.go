package raft

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader sees only its own links. To learn whether a follower could be elected, it sends that follower a
// check. The follower relays it to the other voters, and reports each one, itself included, that answers.
// A voter answers only if it could vote after a release, which requires a recent sync. Safety does not
// depend on the result.

const (
	// checkIntervalDivisor gives, from the election timeout, the time for which a request for checks lasts,
	// the time between two checks of a follower, and the age up to which a sync proves a working disk.
	checkIntervalDivisor = 10
	// checkLifetimeDivisor gives the time from the start of a check for which an answer counts, besides
	// checkRoundTripCount round trips to the follower.
	checkLifetimeDivisor = 2
	checkRoundTripCount  = 3
)

type checkKind uint8

const (
	// checkKindNone is that of a ping that measures latency.
	checkKindNone checkKind = iota
	checkKindDirect
	checkKindRelayed
	// checkKindDelivery is that of the ping of an entryDelivery.
	checkKindDelivery
)

// checkNonce is the Nonce of a ping that carries a check.
type checkNonce struct {
	kind checkKind
	// voter is, in the response to a direct check, the node that has answered.
	voter NodeID
	// sendTime holds the low checkTimeBits bits of the leader's raw clock, in milliseconds.
	sendTime uint64
}

const (
	checkTimeBits  = 30
	checkTimeMask  = 1<<checkTimeBits - 1
	checkKindShift = checkTimeBits + 32
)

func (n checkNonce) encodeNonce() uint64 {
	return uint64(n.kind)<<checkKindShift | uint64(n.voter)<<checkTimeBits | n.sendTime
}

func decodeCheckNonce(nonce uint64) checkNonce {
	return checkNonce{kind: checkKind(nonce >> checkKindShift), voter: NodeID(nonce >> checkTimeBits & math.MaxUint32), sendTime: nonce & checkTimeMask}
}

func (n *localNode) getCheckTime() uint64 {
	return uint64(n.now.Raw.Sub(0).Milliseconds()) & checkTimeMask
}

// electabilityCheck is a leader's record of the checks of one follower.
type electabilityCheck struct {
	// timer runs until a majority has answered.
	timer    latencyMeter
	sendTime clock.Instant
	// voters holds those that have answered, each with the time at which the leader sent the check.
	voters nodeTimes
}

// RequestElectability makes this node, which must lead, check its followers for as long as one check needs. VoterView
// holds the results. A transfer checks them by itself.
func (c *Core) RequestElectability() {
	state := &c.leader.latency
	state.checkUntil = c.now.Raw.Add(c.scaleCurrentTimeout(checkIntervalDivisor) + checkRoundTripCount*state.roundTrip.last)
}

// sendChecks needs no timer, because a leader runs at least once per heartbeat interval.
func (l *leaderState) sendChecks() {
	isChecking := l.now.Raw < l.latency.checkUntil || l.transfer.target != None
	for _, follower := range l.followers {
		check := &follower.check
		if !isChecking {
			*check = electabilityCheck{}
		}
		if !isChecking || !follower.isCounted() || l.now.Raw < check.sendTime {
			continue
		}
		if !check.timer.isRunning {
			check.timer.startOperation(l.now.Raw)
		}
		// Each check causes an answer from every voter. Several per round trip would keep a congested link full.
		resendInterval := max(l.config.Timing.HeartbeatInterval/2, min(follower.roundTrip, l.scaleCurrentTimeout(checkIntervalDivisor)))
		check.sendTime = l.now.Raw.Add(resendInterval)
		follower.needsHeartbeat = follower.needsHeartbeat || l.hasApplyBacklog(follower)
		l.host.sendMessage(Message{Type: MessagePing, To: follower.id, Ping: &Ping{Nonce: checkNonce{kind: checkKindDirect, sendTime: l.getCheckTime()}.encodeNonce()}})
	}
}

func (c *Core) handleCheck(message *Message, nonce checkNonce) {
	switch {
	case nonce.kind == checkKindDelivery:
		c.deliveries.handleDeliveryPing(message)
	case message.Type == MessagePing:
		c.acceptCheck(message.From, nonce)
	case nonce.kind == checkKindDirect && c.leader != nil:
		c.leader.recordCheckAnswer(message.From, nonce)
	case nonce.kind == checkKindRelayed && c.follower.leader != None:
		nonce.kind, nonce.voter = checkKindDirect, message.From
		c.sendMessage(Message{Type: MessagePingResponse, To: c.follower.leader, Ping: &Ping{Nonce: nonce.encodeNonce()}})
	}
}

// acceptCheck relays a direct check, and queues this node's answer in place of an earlier one to requester.
func (c *Core) acceptCheck(requester NodeID, nonce checkNonce) {
	if nonce.kind == checkKindDirect {
		if requester != c.follower.leader || c.clockStop.isActive || !c.election.mayCampaign() {
			return
		}
		for _, member := range c.log.getMembership() {
			if member.ID != c.config.ID && !member.IsLearner {
				c.sendMessage(Message{Type: MessagePing, To: member.ID, Ping: &Ping{Nonce: checkNonce{kind: checkKindRelayed, sendTime: nonce.sendTime}.encodeNonce()}})
			}
		}
		nonce.voter, c.follower.checkedUntil = c.config.ID, c.now.Raw.Add(c.scaleCurrentTimeout(checkIntervalDivisor))
	}
	answers := slices.DeleteFunc(c.ping.checkAnswers, func(answer Message) bool { return answer.To == requester })
	answers = append(answers, Message{Type: MessagePingResponse, To: requester, Ping: &Ping{Nonce: nonce.encodeNonce()}})
	c.ping.checkAnswers = answers
}

// sendCheckAnswers sends the queued answers, or first tests a disk without a recent sync.
func (c *Core) sendCheckAnswers() {
	switch {
	case len(c.ping.checkAnswers) == 0:
	case c.now.Raw < c.restart.getRestartVoteTime(Position{Term: math.MaxInt64}):
		c.ping.checkAnswers = nil
	case !c.diskLatency.hasCompletedSince(c.now.Raw.Add(-c.scaleCurrentTimeout(checkIntervalDivisor))):
		c.election.requestDiskTest()
	default:
		for _, answer := range c.ping.checkAnswers {
			c.sendMessage(answer)
		}
		c.ping.checkAnswers = nil
	}
}

func (l *leaderState) recordCheckAnswer(id NodeID, nonce checkNonce) {
	follower := l.findProgress(id)
	if follower == nil || follower.check.sendTime == 0 {
		return
	}
	check := &follower.check
	// The added millisecond undoes the rounding.
	sendTime := l.now.Raw.Add(time.Millisecond - time.Duration((l.getCheckTime()-nonce.sendTime)&checkTimeMask)*time.Millisecond)
	check.voters.addNode(nonce.voter, sendTime)
	if check.timer.isRunning && l.isElectedBy(follower, check.voters, check.timer.startTime) {
		check.timer.completeOperation(l.now.Raw)
		check.sendTime = l.now.Raw.Add(l.scaleCurrentTimeout(checkIntervalDivisor))
	}
}

// isElectedBy reports whether a majority that includes follower has answered checks that were sent at or after since,
// and that have not expired.
func (l *leaderState) isElectedBy(follower *progress, voters nodeTimes, since clock.Instant) bool {
	since = max(since, l.now.Raw.Add(-l.scaleCurrentTimeout(checkLifetimeDivisor)-checkRoundTripCount*follower.roundTrip))
	index := voters.findIndex(follower.id)
	return index >= 0 && voters[index].time >= since && voters.countVoters(l.log.getMembership(), since) >= l.log.getMembership().CountQuorum()
}

// isElectable reports whether a check of follower has recently succeeded.
func (l *leaderState) isElectable(follower *progress) bool {
	timer := follower.check.timer
	return timer.hasCompletedSince(l.now.Raw.Add(-2 * l.scaleCurrentTimeout(checkIntervalDivisor)))
}

// reachesOtherVoter reports whether a voter has answered a check through follower, although it has acknowledged
// no round that this leader sent in the E/4 before that check. With mustBeWithinLog, a voter that is known to need a snapshot does not count.
func (l *leaderState) reachesOtherVoter(follower *progress, mustBeWithinLog bool) bool {
	check := follower.check
	return slices.ContainsFunc(check.voters, func(answer nodeTime) bool {
		voter := l.findProgress(answer.id)
		return voter != nil && voter != follower && voter.isCounted() && !l.isUpgradeRequired(voter) && answer.time >= check.timer.startTime &&
			voter.lastResponse < answer.time.Add(voter.roundTrip-l.scaleCurrentTimeout(confirmationTimeoutDivisor)) && (!mustBeWithinLog || !l.isBehindLog(voter))
	})
}
