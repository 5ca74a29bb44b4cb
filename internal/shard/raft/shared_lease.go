package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// SharedLease is a leader's lease in a form that another process of its machine can check. It has no padding, so that
// a checksum can cover its bytes.
type SharedLease struct {
	Term Term
	// Start is the send time of the round behind the lease.
	Start, Expiry clock.Reading
	// Report is the result of ReportClientLease.
	Report clientlease.Report
	// The lease covers the readers whose window is at least MinWindow and at most MaxWindow.
	MinWindow, MaxWindow time.Duration
}

// IsValidAt is GetLeaseRemaining(now) > 0.
func (l *SharedLease) IsValidAt(now clock.Reading) bool {
	return lease{isGranted: true, expiry: l.Expiry}.computeRemaining(now) > 0
}

// IsWindowCovered is Core.IsWindowCovered.
func (l *SharedLease) IsWindowCovered(window time.Duration) bool {
	return l.MinWindow <= window && window <= l.MaxWindow
}

// GetSharedLease returns the last lease, which may have expired.
func (c *Core) GetSharedLease() (shared SharedLease, isGranted bool) {
	if !c.isStateCurrent() || !c.leader.lease.isGranted {
		return SharedLease{}, false
	}
	timing, expiry := &c.config.Timing, c.leader.lease.expiry
	duration := timing.scaleToPromise(timing.ComputeEffectiveLease(), c.leader.lease.promise)
	shared = SharedLease{
		Term: c.state.Term, Start: clock.Reading{Raw: expiry.Raw.Add(-duration), Boot: expiry.Boot.Add(-duration)}, Expiry: expiry,
		Report: c.ReportClientLease(), MaxWindow: c.leader.lease.clientWindow,
	}
	if !c.IsWindowCovered(0) {
		shared.MinWindow = 1
	}
	return shared, true
}
