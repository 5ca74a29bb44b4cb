package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// pauseMeter measures the times in which this node was due to run and did not, because
// its process was paused, waited for a CPU, or had a long iteration.
type pauseMeter struct {
	// dueTime, unless 0, is the latest time of the next AdvanceTimers.
	dueTime clock.Instant
	// recent is the longest pause of the last pingInterval, which ended at endTime.
	recent  time.Duration
	endTime clock.Instant
}

// getPause returns the pause that has ended at now.
func (m *pauseMeter) getPause(now clock.Instant) time.Duration {
	if m.dueTime == 0 {
		return 0
	}
	return min(max(0, now.Sub(m.dueTime)), maxLatency)
}

func (m *pauseMeter) getRecentPause(now clock.Instant) time.Duration {
	if now.Sub(m.endTime) > pingInterval {
		return m.getPause(now)
	}
	return max(m.getPause(now), m.recent)
}

// measurePause relies on a leader running once a heartbeat interval, and a follower once it hears no leader.
func (c *Core) measurePause() {
	meter, now := &c.ping.pauses, c.now.Raw
	if pause := meter.getPause(now); pause == meter.getRecentPause(now) {
		meter.recent, meter.endTime = pause, now
	}
	switch {
	case c.leader != nil:
		meter.dueTime = c.leader.heartbeatTime
	case c.isLatencyRequested():
		meter.dueTime = now.Add(pingInterval)
	case c.query.canAnswerQueries():
		meter.dueTime = now.Add(c.getSilenceTimeout())
	default:
		meter.dueTime = 0
	}
}

// RecordStall takes the duration of the caller's last iterations, if they were slow. A round trip between two of them
// can be short, and must not make this node pass for a faster leader than an equally slow one.
func (c *Core) RecordStall(now clock.Instant, duration time.Duration) {
	c.ping.pauses.recent, c.ping.pauses.endTime = min(duration, maxLatency), now
}
