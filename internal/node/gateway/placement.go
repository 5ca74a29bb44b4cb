package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// On a host that several machines share, a busy loop has its CPU to itself: the machine's leaders and the gateway's other
// threads leave it (journal/gateway-scheduling.md). Each gateway assumes that the others are as busy as it is.

const (
	placementInterval = 100 * time.Millisecond
	// A worker is busy from minBusyFraction of its time, until it has been below that for releaseDelay.
	minBusyFraction = 0.2
	releaseDelay    = 2 * time.Second
)

// threadPlacement is safe on any goroutine.
type threadPlacement struct {
	mutex sync.Mutex
	// serviceID is 0 unless the service runs.
	workerIDs []int
	serviceID int
}

// runWorkerThread calls runLoop on the CPU of the worker at index, if it has one. The goroutine must end afterwards.
func (g *gateway) runWorkerThread(index int, runLoop func() error) error {
	if cpus := g.options.CPUShare.ListLoopCPUs(); index < len(cpus) {
		g.threads.mutex.Lock()
		err := affinity.PinGoroutine(cpus[index])
		g.threads.workerIDs = append(g.threads.workerIDs, unix.Gettid())
		if g.threads.mutex.Unlock(); err != nil {
			return err
		}
	}
	return runLoop()
}

// runServiceThread is runWorkerThread for the loop of the service, whose CPUs placeThreads selects.
func (g *gateway) runServiceThread(runLoop func() error) error {
	if len(g.options.CPUShare.ListLoopCPUs()) > 0 {
		setID := func(threadID int) {
			g.threads.mutex.Lock()
			defer g.threads.mutex.Unlock()
			g.threads.serviceID = threadID
		}
		setID(affinity.LockGoroutine())
		defer setID(0)
	}
	return runLoop()
}

// placeThreads runs until ctx is done.
func (g *gateway) placeThreads(ctx context.Context) {
	share := g.options.CPUShare
	busyTimes := make([]time.Time, min(len(g.workers), len(share.ListLoopCPUs())))
	areBusy, wereBusy := make([]bool, len(busyTimes)), make([]bool, len(busyTimes))
	for len(busyTimes) > 0 && ctx.Err() == nil {
		for index := range busyTimes {
			if g.workers[index].published.Load().load.busyFraction >= minBusyFraction {
				busyTimes[index] = time.Now()
			}
			areBusy[index] = time.Since(busyTimes[index]) < releaseDelay
		}
		if !slices.Equal(areBusy, wereBusy) {
			copy(wereBusy, areBusy)
			if err := g.applyPlan(share.PlanCPUs(areBusy)); err != nil {
				g.options.Logger.Warn("the gateway's threads stay on their previous CPUs", "error", err)
				return
			}
		}
		clock.SleepUntilDone(ctx, placementInterval)
	}
}

func (g *gateway) applyPlan(plan affinity.Plan) error {
	if g.service != nil {
		g.service.SetLeaderCPUs(plan.LeaderCPUs)
	}
	threads := &g.threads
	threads.mutex.Lock()
	defer threads.mutex.Unlock()
	return affinity.PlaceThreads(func(threadID int) *unix.CPUSet {
		switch {
		case slices.Contains(threads.workerIDs, threadID):
			return nil
		case threadID == threads.serviceID:
			return &plan.ServiceCPUs
		}
		return &plan.OtherCPUs
	})
}
