package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// GetLeaseExpiry returns the reading from which GetLeaseRemaining is 0, or false if it is 0 at any time.
func (c *Core) GetLeaseExpiry() (expiry clock.Reading, isGranted bool) {
	if !c.isStateCurrent() {
		return clock.Reading{}, false
	}
	return c.leader.lease.expiry, c.leader.lease.isGranted
}
