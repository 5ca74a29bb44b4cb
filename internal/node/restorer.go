package node

import (
	"runtime"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// maxRestoreWorkerCount is the number of CPUs that restore a snapshot as fast as a disk reads it.
const maxRestoreWorkerCount = 8

// restorer lends the host's CPUs to a load or a received snapshot. At other times, each further processor of the Go runtime
// would only cost memory and wake-ups.
type restorer struct {
	host *schedule.Host
	// usualProcessorCount is GOMAXPROCS before the restore in progress, or 0.
	usualProcessorCount int
}

// joinHostSchedule must precede the confinement to a role's CPUs. A node without a supervisor has a schedule of its own.
func (n *node) joinHostSchedule() error {
	host := &schedule.Host{Clock: clock.System{}, CPUCount: countUsableCPUs()}
	var err error
	if n.hostCounters, err = affinity.MapInheritedCounters(); err == nil {
		host.Table = &n.hostCounters.Schedule
	} else if host.Table = new(schedule.Table); n.options.PlacesByRole {
		n.logger.Warn("the node will neither coalesce wake-ups nor take turns with the other nodes of its host", "error", err)
	}
	n.restorer.host = host
	return nil
}

// countUsableCPUs considers both the affinity and the quota of the cgroup.
func countUsableCPUs() int {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(0)
}

func (r *restorer) updateProcessors(isRestoring bool) {
	switch {
	case isRestoring && r.usualProcessorCount == 0:
		r.usualProcessorCount = runtime.GOMAXPROCS(min(r.host.CPUCount, maxRestoreWorkerCount) + processorCount)
	case !isRestoring && r.usualProcessorCount != 0:
		runtime.GOMAXPROCS(r.usualProcessorCount)
		r.usualProcessorCount = 0
	}
}

// runTasks is a parallel.Runner that leaves one processor to the event loop.
func (r *restorer) runTasks(taskCount int, task func(index int)) {
	parallel.RunOnGoroutines(min(runtime.GOMAXPROCS(0)-1, maxRestoreWorkerCount), taskCount, task)
}
