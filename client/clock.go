package client

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// leaseClock times the leases and timeouts of a Client.
type leaseClock struct {
	readElapsed func() time.Duration
	// newProbe returns a function that is for one goroutine. That returns the results of readElapsed and clock.StopDetector.IsRunning.
	newProbe   func() clockProbe
	suspension clientlease.Suspension
}

type clockProbe func() (elapsed time.Duration, isRunning bool)

func newSystemClock() *leaseClock {
	suspendClock, isFineGrained := clock.NewSuspendClock(clock.System{}.ReadBoot), clock.System{}.IsFineGrained()
	c := &leaseClock{readElapsed: suspendClock.ReadElapsed}
	steps := &clock.SharedSteps{HandleStep: func() { c.suspension.RecordStop(c.readElapsed()) }}
	c.newProbe = func() clockProbe {
		detector := steps.NewStopDetector(isFineGrained)
		return func() (time.Duration, bool) {
			isRunning := detector.IsRunning()
			return suspendClock.ConvertTime(detector.GetLastTime()), isRunning
		}
	}
	return c
}

// newStopCheck returns the readElapsed that the reader of one socket must call before each batch of replies. Call
// newStopCheck before the first lease probe on that socket, so that the reader notices every step within its leases by itself.
func (c *leaseClock) newStopCheck() func() time.Duration {
	probe := c.newProbe()
	return func() time.Duration {
		elapsed, isRunning := probe()
		if !isRunning {
			c.suspension.RecordStop(elapsed)
		}
		return elapsed
	}
}
