package node

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/pressure"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

func (n *node) mapHostCounters() (err error) {
	if n.hostCounters, err = affinity.MapInheritedCounters(); err == nil {
		n.pressure = &pressure.Gauge{AverageDelay: &n.hostCounters.WakeUpDelay, CountReads: n.publishReadCount}
	} else if _, isSupervised := service.GetInheritedMachine(); isSupervised || n.options.PlacesByRole {
		n.logger.Warn("the node will neither coalesce wake-ups nor stagger its load", "error", err)
	}
	return nil
}

// publishReadCount returns the number of lease reads that this process has answered.
func (n *node) publishReadCount() uint64 {
	directCount := n.server.GetOwnCounters().LeaseReads
	if n.options.PlacesByRole {
		publishIncrease(&n.hostCounters.DirectReadCount, &n.publishedDirectReadCount, directCount)
	}
	publishIncrease(&n.hostCounters.ReadCount, &n.publishedReadCount, directCount+n.countEndpointReads())
	return directCount
}

func publishIncrease(sum *atomic.Uint64, publishedCount *uint64, count uint64) {
	if count > *publishedCount {
		sum.Add(count - *publishedCount)
	}
	*publishedCount = count
}

// shareWakeUps ends an iteration. It decides which requests may wake the loop.
func (n *node) shareWakeUps() {
	n.loop.MutePassiveConns(n.replica.GetBatchDelay())
	if n.pressure == nil {
		return
	}
	now := time.Now()
	n.placer.followHomeCPU(now)
	n.replica.SetMinBatchInterval(time.Duration(n.hostCounters.MinBatchInterval.Load()))
	if delay := n.loop.GetWakeUpDelay(); delay > 0 {
		n.pressure.AddSample(now, delay)
	}
	period := n.pressure.ComputePeriod(now)
	if c := n.coalescer; c != nil {
		if err := c.updatePeriod(now, n.server.GetOwnCounters()); err != nil {
			n.logger.Warn("wake-ups will not be coalesced by the host's load", "error", err)
			n.coalescer = nil
		}
		period = max(period, c.period)
	}
	n.loop.SetCoalescingPeriod(period)
}
