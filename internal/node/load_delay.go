package node

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// crashDelayDivisor gives, from the election timeout, the time that a crashed leader leaves for
	// the election of its successor before it loads its data (journal/failover-time.md).
	crashDelayDivisor = 50
	// logReadRatePerCPU, in bytes a second, spaces the loads of a host's nodes. A load first waits for the disk
	// and then computes, so simultaneous loads leave first the CPUs and then the disk idle (journal/restart-time.md).
	logReadRatePerCPU = 60_000_000
	// minStaggeredLogSize exempts a log that is read so quickly that a delay would cost more than it gains.
	minStaggeredLogSize = 32 << 20
)

// delayLoad returns the executor for a new replica, whose first job loads the data. On a shared host that job
// competes for CPUs and the disk with other loads, and with the election that this node's release starts.
func (n *node) delayLoad(executor storage.Executor) storage.Executor {
	if n.placer == nil {
		return executor
	}
	electionTimeout := n.options.Cluster.Timing.ElectionTimeout
	var delay time.Duration
	if logSize := n.store.GetSegmentBytes(); n.hostCounters != nil && logSize >= minStaggeredLogSize {
		interval := time.Duration(float64(logSize) / logReadRatePerCPU / float64(n.placer.loadCPUs.Count()) * float64(time.Second))
		delay = reserveLoadInterval(&n.hostCounters.NextLoadTime, clock.System{}.Now().Raw, interval, electionTimeout)
	}
	if n.store.GetHardState().Promise.Leader == n.self.ID {
		delay = max(delay, electionTimeout/crashDelayDivisor)
	}
	return &delayedExecutor{Executor: executor, loop: n.loop, delay: delay}
}

// reserveLoadInterval returns the delay until the intervals that other nodes have reserved are over, at most
// maxDelay. Unlike a lock, a reservation ends although its node is paused or killed.
func reserveLoadInterval(nextLoadTime *atomic.Int64, now clock.Instant, interval, maxDelay time.Duration) time.Duration {
	for {
		previous := nextLoadTime.Load()
		delay := min(max(clock.Instant(previous).Sub(now), 0), maxDelay)
		if nextLoadTime.CompareAndSwap(previous, int64(now.Add(delay+interval))) {
			return delay
		}
	}
}

// delayedExecutor starts its first job after delay.
type delayedExecutor struct {
	storage.Executor
	loop  *eventloop.Loop
	delay time.Duration
}

// Run implements storage.Executor.
func (e *delayedExecutor) Run(work func() error, done func(error)) {
	if e.delay == 0 {
		e.Executor.Run(work, done)
		return
	}
	e.loop.NewTimer(func() { e.Executor.Run(work, done) }).Reset(e.delay)
	e.delay = 0
}
