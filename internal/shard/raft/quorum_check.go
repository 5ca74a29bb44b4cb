package raft

import (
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
func (l *leaderState) recordQuorum(sendTime clock.Instant) {
	if l.now.Raw.Sub(sendTime) < max(l.config.Timing.ComputeEffectiveLease(), l.config.RequestTimeout) {
		// Time without a majority does not count toward isConfirmationStalled.
		if l.now.Raw.Sub(l.quorum.time) > l.scaleCurrentTimeout(contactWindowDivisor) && l.log.commit >= l.firstIndex {
			l.progressTime = l.now.Raw
		}
		l.quorum = quorumCheck{time: l.now.Raw, round: l.round}
		if newer := l.confirmedRound + minUnconfirmedRoundCount; newer <= l.round {
			if newerSendTime, found := l.findSendTime(newer); found {
				l.quorum.delay = l.now.Raw.Sub(newerSendTime.Raw)
			}
		}
	}
}

// getQuorumDeadline returns when the leader steps down unless recordQuorum accepts a newer round (L6). With a
// short election timeout, a lagging leader can reach the quorum timeout within one round trip. Having sent
// few rounds, it then waits for as long as a read does.
func (l *leaderState) getQuorumDeadline() clock.Instant {
	check, timeout := l.quorum, min(l.config.Timing.ComputeQuorumTimeout(), l.request.duration)
	if l.round-check.round < minUnconfirmedRoundCount {
		timeout = max(timeout, l.config.RequestTimeout)
	}
	return max(check.time.Add(timeout-check.delay), l.getCopyDeadline())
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
