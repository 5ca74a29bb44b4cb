package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// On a host that several machines share, a busy loop has its CPU to itself: the machine's leaders and the gateway's other
// threads leave it (journal/gateway-scheduling.md). Each gateway assumes that the others are as busy as it is.

const (
	placementInterval = 250 * time.Millisecond
	// A worker is busy from minBusyFraction of its time, until it has been below that for releaseDelay.
	minBusyFraction = 0.2
	releaseDelay    = 2 * time.Second
	// From maxWriteRatePerCPU sequenced writes a second for each CPU of the host, nodes and services need the loops' CPUs too.
	maxWriteRatePerCPU = 2500
)

// threadPlacement is safe on any goroutine.
type threadPlacement struct {
	// areCPUsReserved is true while the busy workers that are pinned have their CPUs to themselves.
	areCPUsReserved atomic.Bool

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
	busyTimes := make([]time.Time, len(g.workers))
	areBusy, wereBusy := make([]bool, len(busyTimes)), make([]bool, len(busyTimes))
	var highRateTime time.Time
	for previousCount, previousTime := uint64(0), time.Now(); len(share.ListLoopCPUs()) > 0 && ctx.Err() == nil; {
		clock.SleepUntilDone(ctx, placementInterval)
		now, writeCount := time.Now(), g.countSequencedWrites()
		if rate := float64(writeCount-previousCount) / now.Sub(previousTime).Seconds(); rate*float64(share.GatewayCount) >= maxWriteRatePerCPU*float64(share.CPUs.Count()) {
			highRateTime = now
		}
		previousCount, previousTime = writeCount, now
		for index := range busyTimes {
			if g.workers[index].published.Load().load.busyFraction >= minBusyFraction {
				busyTimes[index] = now
			}
			areBusy[index] = now.Sub(busyTimes[index]) < releaseDelay && now.Sub(highRateTime) >= releaseDelay
		}
		if !slices.Equal(areBusy, wereBusy) {
			copy(wereBusy, areBusy)
			plan := share.PlanCPUs(areBusy)
			g.threads.areCPUsReserved.Store(plan.OtherCPUs != share.CPUs)
			if err := g.applyPlan(plan); err != nil {
				g.options.Logger.Warn("the gateway's threads stay on their previous CPUs", "error", err)
				return
			}
		}
	}
}

func (g *gateway) countSequencedWrites() (writeCount uint64) {
	for _, w := range g.workers {
		writeCount += w.published.Load().requests.sequencedWrites
	}
	return writeCount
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
