package client

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// leaseClock times the leases and timeouts of a Client.
type leaseClock struct {
	readElapsed func() time.Duration
	// newProbe returns the IsRunning of a new clock.StopDetector.
	newProbe   func() func() bool
	suspension clientlease.Suspension
}

func newSystemClock() *leaseClock {
	isFineGrained := clock.System{}.IsFineGrained()
	return &leaseClock{
		readElapsed: clock.NewSuspendClock(clock.System{}.ReadBoot).ReadElapsed,
		newProbe:    func() func() bool { return clock.NewStopDetector(isFineGrained).IsRunning },
	}
}

// newStopCheck returns the function that the reader of one socket calls before each batch of replies. It must
// precede the first probe on that socket, so that the reader notices every step within its leases by itself.
func (c *leaseClock) newStopCheck() func() {
	isRunning := c.newProbe()
	return func() { c.suspension.CheckClock(isRunning, c.readElapsed) }
}
