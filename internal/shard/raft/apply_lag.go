package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxApplyDelay is the time that a majority has to apply the entries whose commit a heartbeat announced.
	maxApplyDelay = 200 * time.Millisecond
	// minApplyLagSize is the size of the committed, unapplied entries below which a delay is no overload.
	minApplyLagSize = 256 << 10
)

// applyProbe measures whether a majority applies entries as fast as they are committed. A follower
// acknowledges an entry before it applies it, so commits alone do not slow a leader whose followers
// lack CPU time (journal/write-overload.md).
type applyProbe struct {
	// index is the commit index that the heartbeat at sendTime announced.
	index    Index
	sendTime clock.Instant
	// isLate is true if a majority has answered a round sent maxApplyDelay after sendTime, and has not
	// applied index. Neither the round trip nor the heartbeat interval counts as delay.
	isLate bool
}

// IsApplyLagging reports whether this node leads and commits entries faster than a majority applies
// them. The caller should then delay new writes.
func (c *Core) IsApplyLagging() bool { return c.leader != nil && c.leader.applyProbe.isLate }

// GetUnappliedSize returns the size of the committed entries that this node has not applied.
func (c *Core) GetUnappliedSize() int { return c.log.measureSize(c.log.applied, c.log.confirmed) }

// advanceApplyProbe evaluates the probe, and starts the next one with a heartbeat once it has succeeded.
func (l *leaderState) advanceApplyProbe(isHeartbeatDue bool) {
	probe := &l.applyProbe
	applied := computeQuorumValue(l, l.log.applied, func(follower *progress) Index { return follower.applied })
	if applied >= probe.index {
		if probe.isLate = false; isHeartbeatDue {
			probe.index, probe.sendTime = l.log.confirmed, l.now.Raw
		}
		return
	}
	confirmedTime, found := l.getConfirmedSendTime()
	probe.isLate = found && confirmedTime.Sub(probe.sendTime) >= maxApplyDelay && l.log.measureSize(applied, l.log.confirmed) >= minApplyLagSize
}

// hasApplyBacklog reports whether follower had many confirmed entries to apply at its last response, as after a
// catch-up. As a leader it would answer nothing until it had applied them, which may need its disk.
func (l *leaderState) hasApplyBacklog(follower *progress) bool {
	applied, end := follower.applied, min(follower.reportedCommitAck, l.log.confirmed)
	return applied != 0 && applied < end && (applied < l.log.base.Index || l.log.measureSize(applied, end) >= minApplyLagSize)
}

// IsHandoverExpected reports whether the leader is checking that this node could succeed it.
func (c *Core) IsHandoverExpected() bool {
	return c.follower.checkedUntil != 0 && c.now.Raw < c.follower.checkedUntil
}
