package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// On a host that several machines share, a busy loop has its CPU to itself: the machine's leaders and the gateway's other
// threads leave it (journal/gateway-scheduling.md). Each gateway assumes that the others are as busy as it is.

const (
	placementInterval = 250 * time.Millisecond
	// A worker is busy from minBusyFraction of its time, until it has been below half of that for releaseDelay.
	minBusyFraction = 0.2
	releaseDelay    = 500 * time.Millisecond
	// From maxWriteRatePerCPU sequenced writes a second for each CPU of the host, nodes and services need the loops' CPUs too,
	// until highRateDelay afterwards. A reply of a node counts as nodeReplyCost of them: a starved service loses its grants,
	// and the nodes that then do its work would keep it starved.
	maxWriteRatePerCPU, nodeReplyCost = 2500, 4
	highRateDelay                     = time.Second
)

// threadPlacement is safe on any goroutine.
type threadPlacement struct {
	// areCPUsReserved is true while the busy workers that are pinned have their CPUs to themselves.
	areCPUsReserved atomic.Bool

	// service is nil unless the service runs on a host with placement.
	service atomic.Pointer[affinity.Thread]
}

// runWorker runs the loop of the worker at index on its CPU, if it has one.
func (g *gateway) runWorker(index int) error {
	w := g.workers[index]
	if cpus := g.options.CPUShare.ListLoopCPUs(); index < len(cpus) {
		thread, err := affinity.LockThread()
		if err != nil {
			return err
		}
		defer thread.Release()
		w.thread.Store(thread)
		if err := thread.SetCPUs(affinity.NewSingleCPU(cpus[index])); err != nil {
			return err
		}
	}
	return w.loop.Run(w.processIteration)
}

// runService is runWorker for the loop of the service, whose CPUs placeThreads selects.
func (g *gateway) runService(ctx context.Context) error {
	if len(g.options.CPUShare.ListLoopCPUs()) > 0 {
		thread, err := affinity.LockThread()
		if err != nil {
			return err
		}
		defer thread.Release()
		g.threads.service.Store(thread)
		g.service.ObserveIterations(func(endTime, _ time.Duration) { thread.RenewTimeSlice(endTime) })
	}
	return g.service.Run(ctx)
}

// placeThreads runs until ctx is done.
func (g *gateway) placeThreads(ctx context.Context) {
	share := g.options.CPUShare
	busyTimes := make([]time.Time, len(g.workers))
	areBusy := make([]bool, len(busyTimes))
	var highRateTime time.Time
	var appliedPlan affinity.Plan
	for previousCount, previousTime := uint64(0), time.Now(); len(share.ListLoopCPUs()) > 0 && ctx.Err() == nil; {
		clock.SleepUntilDone(ctx, placementInterval)
		now, writeCount := time.Now(), g.sumNodeWork()
		if rate := float64(writeCount-previousCount) / now.Sub(previousTime).Seconds(); rate*float64(share.GatewayCount) >= maxWriteRatePerCPU*float64(share.CPUs.Count()) {
			highRateTime = now
		}
		previousCount, previousTime = writeCount, now
		for index := range busyTimes {
			if fraction := g.workers[index].published.Load().load.busyFraction; fraction >= minBusyFraction || areBusy[index] && 2*fraction >= minBusyFraction {
				busyTimes[index] = now
			}
			areBusy[index] = now.Sub(busyTimes[index]) < releaseDelay
		}
		if plan := share.PlanCPUs(areBusy, now.Sub(highRateTime) >= highRateDelay); plan != appliedPlan {
			appliedPlan = plan
			g.threads.areCPUsReserved.Store(plan.OtherCPUs != share.CPUs)
			if err := g.applyPlan(plan); err != nil {
				g.options.Logger.Warn("the gateway's threads stay on their previous CPUs", "error", err)
				return
			}
		}
	}
}

// sumNodeWork returns the work that the gateway has given to nodes, in sequenced writes.
func (g *gateway) sumNodeWork() (writeCount uint64) {
	for _, w := range g.workers {
		requests := &w.published.Load().requests
		writeCount += requests.sequencedWrites + nodeReplyCost*requests.nodeReplies
	}
	return writeCount
}

func (g *gateway) applyPlan(plan affinity.Plan) error {
	if g.service != nil {
		g.service.SetLeaderCPUs(plan.LeaderCPUs)
	}
	if service := g.threads.service.Load(); service != nil {
		if err := service.SetCPUs(plan.ServiceCPUs); err != nil {
			return err
		}
	}
	loopCPUs := g.options.CPUShare.ListLoopCPUs()
	for index, w := range g.workers {
		if thread, cpus := w.thread.Load(), g.options.CPUShare.CPUs; thread != nil {
			if !plan.AreLoopsUnpinned {
				cpus = affinity.NewSingleCPU(loopCPUs[index])
			}
			if err := thread.SetCPUs(cpus); err != nil {
				return err
			}
		}
	}
	return affinity.ConfineProcess(&plan.OtherCPUs)
}
