package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The events of ReportClockState.
const (
	EventClockStopped EventKind = "clock-stopped"
	EventClockResumed EventKind = "clock-resumed"
)

// clockStop describes the last time that this node saw its clocks stand still.
type clockStop struct {
	isActive bool
	start    clock.Instant
}

// ReportClockState passes in whether the clocks were just seen to stand still. They then lose an
// unknown amount of time, so no round that is sent before they run again yields a lease.
func (c *Core) ReportClockState(isStopped bool) {
	if isStopped == c.clockStop.isActive {
		return
	}
	c.clockStop = clockStop{isActive: isStopped, start: c.now.Raw}
	if state := c.leader; state != nil {
		state.lease, state.firstLeaseRound, state.logClock.hasClockStopped = lease{}, state.round+1, true
		for _, follower := range state.followers {
			follower.rate = rateCheck{}
		}
	}
	if isStopped {
		c.emitEvent(EventClockStopped, None)
	} else {
		c.emitEvent(EventClockResumed, None)
	}
}
