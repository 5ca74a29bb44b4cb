package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// MaxClientClockDrift is the fraction by which a client's clock may run slow. It covers the fastest slew of NTP.
const MaxClientClockDrift = 0.1

// ComputeClientLease returns the longest time, on a client's clock, that ends before every promise that
// began with it. It has no margin for a freeze, because the leader's own lease must stand as well.
func (t Timing) ComputeClientLease() time.Duration {
	return time.Duration(float64(t.ElectionTimeout) / (1 + t.MaxClockDrift) * (1 - MaxClientClockDrift))
}

func (t Timing) computeClientWindow(promise time.Duration) time.Duration {
	return t.scaleToPromise(t.ComputeClientLease(), promise)
}

// IsWindowCovered reports whether the promises behind the lease are long enough for a read that began within window
// of its client's confirmed probe. A read without a window relies on the whole MaxClockPause, and so on the longest promises.
func (c *Core) IsWindowCovered(window time.Duration) bool {
	switch {
	case defect.WindowUnchecked:
		return true
	case window == 0:
		return !c.config.Timing.IsAdaptive() || c.GetLeasePromise() == c.config.Timing.ElectionTimeout
	}
	return c.leader != nil && window <= c.leader.lease.clientWindow
}

// ReportClientLease answers a client's probe, without reading a clock. A release ends the promises
// early, but also this node's lease, and any later lease of the node rests on promises that began later.
func (c *Core) ReportClientLease() clientlease.Report {
	if c.leader == nil {
		return clientlease.Report{}
	}
	report := clientlease.Report{
		Term: uint64(c.state.Term), NextRound: uint64(c.leader.round + 1), ConfirmedRound: uint64(c.GetConfirmedRound()),
		Duration: c.config.Timing.ComputeClientLease(),
	}
	if timing := &c.config.Timing; timing.IsAdaptive() {
		report.MinWindow = timing.computeClientWindow(timing.MinElectionTimeout)
		report.Duration = max(report.MinWindow, c.leader.lease.clientWindow)
	}
	if defect.EarlierRoundCounts {
		report.NextRound = report.ConfirmedRound
	}
	if defect.NoClientDriftMargin {
		report.Duration = c.config.Timing.ElectionTimeout
	}
	return report
}
