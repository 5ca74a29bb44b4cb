package gateway

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// readClock is the clock with which a worker checks the leases of its machine's leaders.
type readClock struct {
	detector *clock.StopDetector
	// stopped is an injected fault, or nil.
	stopped *clock.Faulty
}

// Now implements clock.Clock.
func (c *readClock) Now() clock.Reading {
	if c.stopped != nil {
		return c.stopped.Now()
	}
	return clock.System{}.Now()
}

func (c *readClock) isRunning() bool {
	if c.stopped != nil {
		return c.stopped.IsRunning()
	}
	return c.detector.IsRunning()
}

// setStopped applies faultapi.GatewayFaults.IsClockStopped. Afterwards the clock has the host's value again.
func (c *readClock) setStopped(isStopped bool) {
	if frozen := (clock.Distortion{IsFrozen: true}); !isStopped {
		c.stopped = nil
	} else if c.stopped == nil {
		c.stopped = clock.NewFaulty(clock.System{}, frozen, frozen)
	}
}
