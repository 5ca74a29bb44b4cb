package raft

import (
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// SharedLease is a leader's lease in a form that another process of its machine can check.
type SharedLease struct {
	Term Term
	// Start is the send time of the round behind the lease.
	Start, Expiry clock.Reading
}

// IsValidAt is GetLeaseRemaining(now) > 0.
func (l *SharedLease) IsValidAt(now clock.Reading) bool {
	return lease{isGranted: true, expiry: l.Expiry}.computeRemaining(now) > 0
}

// GetSharedLease returns the last lease, which may have expired, if it covers readers that state no window.
func (c *Core) GetSharedLease() (shared SharedLease, isGranted bool) {
	if !c.isStateCurrent() || !c.leader.lease.isGranted || !c.IsWindowCovered(0) {
		return SharedLease{}, false
	}
	timing, expiry := &c.config.Timing, c.leader.lease.expiry
	duration := timing.scaleToPromise(timing.ComputeEffectiveLease(), c.leader.lease.promise)
	return SharedLease{Term: c.state.Term, Start: clock.Reading{Raw: expiry.Raw.Add(-duration), Boot: expiry.Boot.Add(-duration)}, Expiry: expiry}, true
}
