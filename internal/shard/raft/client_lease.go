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
	if defect.EarlierRoundCounts {
		report.NextRound = report.ConfirmedRound
	}
	if defect.NoClientDriftMargin {
		report.Duration = c.config.Timing.ElectionTimeout
	}
	return report
}
