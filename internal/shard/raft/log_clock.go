package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// logClock measures the time that has passed in a leader's term, for log time. Two bounds keep the
// clocks of one node from expiring keys and request IDs early (journal/log-time.md):
//
//   - It never runs faster than the slower clock of the leader, so it never makes up lost time.
//   - It leads the time that another voter has confirmed by at most getMaxClockInterval.
type logClock struct {
	// start is the log time at which the term began, and elapsed the time counted since.
	start   LogTime
	elapsed time.Duration
	// localElapsed is the time from the start of the term to reading, on the leader's clocks alone.
	localElapsed time.Duration
	reading      clock.Reading
}

// peerClock is what a follower's raw clock confirms of logClock.elapsed.
type peerClock struct {
	// nonce and reading are from the newest response, which arrived at the localElapsed receiveTime.
	nonce       uint64
	reading     clock.Instant
	receiveTime time.Duration
	// changeTime is the leader's raw time at the first response with this reading. isStopped is
	// true if responses have repeated it for longer than any clock takes to tick.
	changeTime clock.Instant
	isStopped  bool
	confirmed  time.Duration
}

// getMaxClockInterval returns the longest interval between two readings of a clock that log time counts.
func (c *Core) getMaxClockInterval() time.Duration {
	// The minimum keeps log time running while event loops lag 300 ms.
	return max(2*c.config.Timing.HeartbeatInterval, 500*time.Millisecond)
}

// filterInterval returns 0 for an interval that may contain a step of the clock.
func (c *Core) filterInterval(interval time.Duration) time.Duration {
	if interval < 0 || interval > c.getMaxClockInterval() {
		return 0
	}
	return interval
}

// GetLogTime returns the log time that an entry proposed at now would carry. The node must lead.
// Dividing by 1+drift keeps log time from running ahead of real time.
func (c *Core) GetLogTime(now clock.Reading) LogTime {
	state := c.computeLogClock(now)
	return state.start + LogTime(float64(state.elapsed)/(1+c.config.Timing.MaxClockDrift))
}

func (c *Core) advanceLogClock() { c.leader.logClock = c.computeLogClock(c.now) }

// computeLogClock returns the leader's logClock, advanced to now.
func (c *Core) computeLogClock(now clock.Reading) logClock {
	state := c.leader.logClock
	interval := c.filterInterval(min(now.Raw.Sub(state.reading.Raw), now.Boot.Sub(state.reading.Boot)))
	state.reading = now
	state.localElapsed += interval
	state.elapsed = max(state.elapsed, min(state.elapsed+interval, c.computeElapsedLimit(state.localElapsed)))
	return state
}

// computeElapsedLimit returns the highest logClock.elapsed that another voter supports at localElapsed.
// A leader that is the only voter relies on its own clocks.
func (c *Core) computeElapsedLimit(localElapsed time.Duration) time.Duration {
	if c.countOwnVote() >= c.log.getMembership().CountQuorum() || defect.LogTimeUnconfirmed {
		return localElapsed
	}
	var limit time.Duration
	for _, follower := range c.leader.followers {
		if peer := &follower.clock; follower.isCounted() {
			limit = max(limit, peer.confirmed+min(localElapsed-peer.receiveTime, c.getMaxClockInterval()))
		}
	}
	return limit
}

// recordPeerClock adds the time since the follower's previous response to what it confirms.
func (c *Core) recordPeerClock(follower *progress, response *Message) {
	peer := &follower.clock
	sent, found := c.leader.findSendTime(response.Round)
	if !found || response.Round < follower.round {
		return
	}
	if response.Nonce == peer.nonce {
		interval := response.SenderTime.Sub(peer.reading)
		// A reordered response takes back the interval that the next one adds again.
		peer.confirmed += c.filterInterval(interval) - c.filterInterval(-interval)
	}
	c.advanceLogClock()
	state, maxInterval := &c.leader.logClock, c.getMaxClockInterval()
	if response.SenderTime != peer.reading {
		peer.changeTime = c.now.Raw
	}
	peer.isStopped = c.now.Raw.Sub(peer.changeTime) >= maxInterval
	peer.nonce, peer.reading, peer.receiveTime = response.Nonce, response.SenderTime, state.localElapsed
	// A follower that was absent or slow resumes from a time that was confirmed before it read its clock.
	peer.confirmed = max(peer.confirmed, sent.logElapsed-maxInterval)
	// Time that the log has lost, and the backlog of delayed responses, must not become credit for
	// a fast leader. A small lead remains, so that varying delays lose no time.
	const leadDivisor = 10
	peer.confirmed = min(peer.confirmed, state.elapsed+maxInterval/leadDivisor, sent.logElapsed+maxInterval)
}
