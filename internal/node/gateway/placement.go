package gateway

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// lenderIndex is the worker whose CPU the service has while that worker is not paced. Otherwise the service may run on
// any CPU. A busy worker gains more from a CPU of its own than the service does (journal/read-latency.md).
const lenderIndex = 2

// servicePlacement moves the thread of the service.
type servicePlacement struct {
	allowedCPUs unix.CPUSet
	// threadID is 0 unless the service runs on a thread of its own.
	threadID atomic.Int64
	// isDisplaced belongs to the loop of the worker at lenderIndex.
	isDisplaced bool
}

// runPinned calls runLoop on the CPU at cpuIndex, if LoopCPUs has one. The goroutine must end afterwards.
func (o *Options) runPinned(cpuIndex int, runLoop func() error) error {
	if cpuIndex < len(o.LoopCPUs) {
		if err := affinity.PinGoroutine(o.LoopCPUs[cpuIndex]); err != nil {
			return err
		}
	}
	return runLoop()
}

// runPlacedService is runPinned for the loop of the service.
func (g *gateway) runPlacedService(runLoop func() error) (err error) {
	p := &g.servicePlacement
	if p.allowedCPUs, err = affinity.GetAllowed(); err != nil {
		return err
	}
	return g.options.runPinned(lenderIndex, func() error {
		if lenderIndex < len(g.options.LoopCPUs) {
			p.threadID.Store(int64(unix.Gettid()))
			defer p.threadID.Store(0)
		}
		return runLoop()
	})
}

// placeService runs on the loop of the worker at lenderIndex.
func (g *gateway) placeService(isLenderBusy bool) {
	p := &g.servicePlacement
	threadID := int(p.threadID.Load())
	if threadID == 0 || p.isDisplaced == isLenderBusy {
		return
	}
	cpus := p.allowedCPUs
	if p.isDisplaced = isLenderBusy; !isLenderBusy {
		cpus.Zero()
		cpus.Set(g.options.LoopCPUs[lenderIndex])
	}
	if err := unix.SchedSetaffinity(threadID, &cpus); err != nil {
		g.options.Logger.Warn("the service stays on its previous CPUs", "error", err)
	}
}
