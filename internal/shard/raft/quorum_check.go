package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// minUnconfirmedRoundCount exceeds the iterations of a round trip between two lagging event loops.
const minUnconfirmedRoundCount = 6

// quorumCheck records when a majority last confirmed a round in time, and the newest round sent by then.
type quorumCheck struct {
	time  clock.Instant
	round Round
	// delay is for how long minUnconfirmedRoundCount newer rounds had been sent by then. The leader's own lag
	// does not explain it, so it counts toward the quorum timeout.
	delay time.Duration
}

// recordQuorum is called when a majority has confirmed the round of sendTime. A leader keeps its term
// while rounds are confirmed in time to answer reads, with the lease or by waiting for a round (L4).
func (c *Core) recordQuorum(sendTime clock.Instant) {
	if c.now.Raw.Sub(sendTime) < max(c.config.Timing.ComputeEffectiveLease(), c.config.RequestTimeout) {
		// Time without a majority does not count toward isConfirmationStalled.
		if c.now.Raw.Sub(c.leader.quorum.time) > c.scaleCurrentTimeout(contactWindowDivisor) && c.log.commit >= c.leader.firstIndex {
			c.leader.progressTime = c.now.Raw
		}
		c.leader.quorum = quorumCheck{time: c.now.Raw, round: c.leader.round}
		if newer := c.leader.confirmedRound + minUnconfirmedRoundCount; newer <= c.leader.round {
			if newerSendTime, found := c.leader.findSendTime(newer); found {
				c.leader.quorum.delay = c.now.Raw.Sub(newerSendTime.Raw)
			}
		}
	}
}

// getQuorumDeadline returns when the leader steps down unless recordQuorum accepts a newer round (L6). With a
// short election timeout, a lagging leader can reach the quorum timeout within one round trip. Having sent
// few rounds, it then waits for as long as a read does.
func (c *Core) getQuorumDeadline() clock.Instant {
	check, timeout := c.leader.quorum, min(c.config.Timing.ComputeQuorumTimeout(), c.leader.request.duration)
	if c.leader.round-check.round < minUnconfirmedRoundCount {
		timeout = max(timeout, c.config.RequestTimeout)
	}
	return max(check.time.Add(timeout-check.delay), c.getSnapshotDeadline())
}

// getSnapshotDeadline replaces the quorum deadline of a takeover that needs a snapshot. Its chunks delay the rounds, and
// it would start again in the next term. So a stored chunk counts as an answer, with the longest quorum timeout.
func (c *Core) getSnapshotDeadline() clock.Instant {
	if !c.needsSnapshotForTakeover() {
		return beginning
	}
	answerTime := computeQuorumValue(c, c.now.Raw, func(follower *progress) clock.Instant {
		return max(follower.lastResponse, c.GetDeliveryTime(follower.id))
	})
	return answerTime.Add(c.config.Timing.ComputeQuorumTimeout())
}

// GetServingRemaining returns for how long this node counts as serving without another confirmed round.
// It includes a leader that confirms each read with a round, so it permits no read itself.
func (c *Core) GetServingRemaining(now clock.Reading) time.Duration {
	const maxHeartbeatCount = 3
	remaining := c.GetLeaseRemaining(now)
	if c.isStateCurrent() {
		remaining = max(remaining, c.leader.quorum.time.Add(maxHeartbeatCount*c.config.Timing.HeartbeatInterval).Sub(now.Raw))
	}
	return remaining
}

func (c *Core) needsSnapshotForTakeover() bool {
	return c.log.commit < c.leader.firstIndex && slices.ContainsFunc(c.leader.followers, c.isBehindLog) &&
		!c.isMajority(true, func(follower *progress) bool { return c.isResponsive(follower) && !c.isBehindLog(follower) })
}

// getTakeoverTimeout returns for how long a takeover may make no progress. One chunk can take far longer than the round trips before it.
func (c *Core) getTakeoverTimeout() time.Duration {
	if c.needsSnapshotForTakeover() {
		return c.config.Timing.ElectionTimeout
	}
	return c.GetCurrentTimeout()
}
