package raft

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// logClock measures the time that has passed in a leader's term, for log time. Two bounds keep the
// clocks of a minority from expiring keys and request IDs early (journal/log-time.md):
//
//   - It never runs faster than the slower clock of the leader, so it never makes up lost time.
//   - It never exceeds the time that the clocks of a majority have confirmed. So it waits for their first
//     interval, and from then on runs that far behind them.
type logClock struct {
	// start is the log time at which the term began, and elapsed the time counted since.
	start   LogTime
	elapsed time.Duration
	reading clock.Reading
	// limit is the highest elapsed that a majority supported at reading.
	limit time.Duration
	// entryTimeLimit is valid if hasEntryTimeLimit.
	entryTimeLimit    LogTime
	hasEntryTimeLimit bool
	// maxConfirmed bounds what a follower can have confirmed at reading. It advances no faster than the leader's clocks
	// or those of a majority, so a follower's clock cannot keep a gain for a later fault of other clocks.
	maxConfirmed time.Duration
	// hasClockStopped is true if the clocks have stood still since reading. The caller then advances the raw one by estimates.
	hasClockStopped bool
}

// peerClock is what a follower's raw clock confirms of logClock.elapsed.
type peerClock struct {
	// nonce and reading are from the newest response, whose round the leader sent at sendTime.
	nonce             uint64
	reading, sendTime clock.Instant
	// changeTime is the leader's raw time at the first response with this reading. isStopped is
	// true if responses have repeated it for longer than any clock takes to tick.
	changeTime clock.Instant
	isStopped  bool
	confirmed  time.Duration
}

// getMaxClockInterval returns the longest interval between two readings of a clock that log time counts.
func (t Timing) getMaxClockInterval() time.Duration {
	// The minimum keeps log time running while event loops lag 300 ms.
	return max(2*t.HeartbeatInterval, 500*time.Millisecond)
}

// ComputeMaxLogTimeGain returns by how much log time can gain on real time after an entry, while a minority of the clocks
// runs fast: two intervals that were confirmed but not yet counted, and the one in progress. Later terms add nothing.
func (t Timing) ComputeMaxLogTimeGain() time.Duration { return 3 * t.getMaxClockInterval() }

// filterInterval returns 0 for an interval that may contain a step of the clock.
func (c *Core) filterInterval(interval time.Duration) time.Duration {
	if interval < 0 || interval > c.config.Timing.getMaxClockInterval() {
		return 0
	}
	return interval
}

// GetLogTime returns the log time that an entry proposed at now would carry. The node must lead.
// Dividing by 1+drift keeps log time from running ahead of real time.
func (c *Core) GetLogTime(now clock.Reading) LogTime {
	state := c.computeLogClock(now)
	return c.convertLogClock(&state)
}

// convertLogClock allows for a service that has read its clock later than the leader.
func (c *Core) convertLogClock(state *logClock) LogTime {
	return max(state.start+LogTime(float64(state.elapsed)/(1+c.config.Timing.MaxClockDrift)), c.log.getEntry(c.log.getLastIndex()).Time)
}

// AdvanceLogTime is GetLogTime, and ensures that no later result is lower, even after a pause.
func (c *Core) AdvanceLogTime(now clock.Reading) LogTime {
	c.now = now
	c.advanceLogClock()
	return c.GetLogTime(now)
}

// NoEntryTimeLimit is the limit with which each term begins.
const NoEntryTimeLimit LogTime = math.MaxInt64

// SetEntryTimeLimit bounds the time of the entries that this leader appends from now on. limit must not precede GetLogTime.
func (c *Core) SetEntryTimeLimit(limit LogTime) {
	if c.leader != nil {
		c.leader.logClock.entryTimeLimit, c.leader.logClock.hasEntryTimeLimit = limit, true
	}
}

// GetEntryTimeLimit returns the argument of SetEntryTimeLimit.
func (c *Core) GetEntryTimeLimit() LogTime {
	if c.leader == nil || !c.leader.logClock.hasEntryTimeLimit {
		return NoEntryTimeLimit
	}
	return c.leader.logClock.entryTimeLimit
}

func (c *Core) advanceLogClock() { c.leader.logClock = c.computeLogClock(c.now) }

// measureSlowerInterval returns the time from start to end on the clock that has advanced less.
func measureSlowerInterval(start, end clock.Reading) time.Duration {
	return min(end.Raw.Sub(start.Raw), end.Boot.Sub(start.Boot))
}

// computeLogClock returns the leader's logClock, advanced to now.
func (c *Core) computeLogClock(now clock.Reading) logClock {
	state := c.leader.logClock
	interval := measureSlowerInterval(state.reading, now)
	// A caller may pass an older reading than an earlier call did. Returning to it would count the interval twice,
	// unless the way back to state.reading is too long to count.
	if interval < 0 && (c.filterInterval(-interval) != 0 || c.filterInterval(measureSlowerInterval(now, state.reading)) != 0) {
		now = state.reading
	}
	interval = c.filterInterval(interval)
	if state.hasClockStopped || c.clockStop.isActive {
		interval, state.hasClockStopped = 0, false
	}
	state.reading, state.maxConfirmed = now, state.maxConfirmed+interval
	state.limit = c.computeElapsedLimit(func(peer *peerClock) time.Duration { return peer.confirmed })
	state.elapsed = max(state.elapsed, min(state.elapsed+interval, state.limit))
	return state
}

// computeElapsedLimit returns the highest logClock.elapsed that a majority of the clocks supports, among them a
// running one of another voter. A clock that is stopped right now need not agree if no majority responds without it.
// A leader that is the only voter relies on its own clocks.
func (c *Core) computeElapsedLimit(getConfirmed func(*peerClock) time.Duration) time.Duration {
	if c.countOwnVote() >= c.log.getMembership().CountQuorum() || defect.LogTimeUnconfirmed {
		return math.MaxInt64
	}
	cutoff := c.now.Raw.Add(-2 * c.config.Timing.getMaxClockInterval())
	hasRunningMajority := c.leader.isMajority(true, func(follower *progress) bool { return follower.lastResponse > cutoff && !follower.clock.isStopped })
	var maxConfirmed time.Duration
	limit := computeQuorumValue(c.leader, math.MaxInt64, func(follower *progress) time.Duration {
		confirmed := getConfirmed(&follower.clock)
		if maxConfirmed = max(maxConfirmed, confirmed); follower.clock.isStopped && follower.lastResponse > cutoff && !hasRunningMajority {
			return math.MaxInt64
		}
		return confirmed
	})
	return min(limit, maxConfirmed)
}

// recordPeerClock adds the time since the follower's previous response to what it confirms.
func (c *Core) recordPeerClock(follower *progress, response *AppendResponse) {
	peer := &follower.clock
	sent, found := c.leader.findSendTime(response.Round)
	if !found || response.Round < follower.round {
		return
	}
	state, maxInterval := &c.leader.logClock, c.config.Timing.getMaxClockInterval()
	if response.Nonce == peer.nonce {
		// A longer interval counts as maxInterval, so that a lagging follower of the majority does not stop log time.
		// A reordered response takes back the interval that the next one adds again.
		peer.confirmed += max(-maxInterval, min(response.SenderTime.Sub(peer.reading), maxInterval))
	}
	c.advanceLogClock()
	if response.SenderTime != peer.reading {
		peer.changeTime = c.now.Raw
	}
	peer.isStopped = c.now.Raw.Sub(peer.changeTime) >= maxInterval
	peer.nonce, peer.reading, peer.sendTime = response.Nonce, response.SenderTime, sent.Raw
	// A follower that was absent or slow resumes from a time that was confirmed before it read its clock.
	peer.confirmed = max(peer.confirmed, sent.logElapsed)
	// Time that the log has lost, and the backlog of delayed responses, must not become credit for
	// a fast leader. The credit that remains lasts until the next response, also if delays vary.
	const leadDivisor = 10
	peer.confirmed = min(peer.confirmed, state.elapsed+maxInterval+maxInterval/leadDivisor, sent.logElapsed+2*maxInterval)
	c.limitPeerClocks()
}

// limitPeerClocks removes what a follower's clock has gained on the leader's or on a majority's. It extrapolates each
// reading from the send time of its round, so a delayed response does not slow log time.
func (c *Core) limitPeerClocks() {
	state, maxInterval := &c.leader.logClock, c.config.Timing.getMaxClockInterval()
	limit := c.computeElapsedLimit(func(peer *peerClock) time.Duration {
		return peer.confirmed + min(c.now.Raw.Sub(peer.sendTime), maxInterval)
	})
	state.maxConfirmed = max(state.elapsed, min(state.maxConfirmed, limit))
	for _, follower := range c.leader.followers {
		follower.clock.confirmed = min(follower.clock.confirmed, state.maxConfirmed)
	}
}
