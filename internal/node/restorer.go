package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

const (
	// Two workers overlap the disk with the CPU. Eight restore a snapshot as fast as a disk reads it.
	minRestoreWorkerCount = 2
	maxRestoreWorkerCount = 8
	// Beside a leader, a restore that no shard waits for takes the host's CPUs divided by servingHostDivisor.
	servingHostDivisor = 4
	// A leader renews SharedCounters.LeaderTime every leaderMarkInterval, or with its next heartbeat. The mark counts for leaderMarkLifetime.
	leaderMarkInterval = 100 * time.Millisecond
	leaderMarkLifetime = time.Second
	// startSpread is twice that of five nodes on two busy CPUs.
	startSpread = 300 * time.Millisecond
)

// restorer lends the host's CPUs to a load or a received snapshot. At other times, each further processor of the Go runtime
// would only cost memory and wake-ups.
type restorer struct {
	host *schedule.Host
	// workerCount is 0 unless a restore is in progress. usualProcessorCount is GOMAXPROCS before that.
	workerCount         atomic.Int64
	usualProcessorCount int
}

// joinHostSchedule must precede the confinement to a role's CPUs. A node without a supervisor has a schedule of its own.
func (n *node) joinHostSchedule() error {
	host := &schedule.Host{Clock: clock.System{}, CPUCount: countUsableCPUs(), HasNoLeader: n.hasHostNoLeader}
	var err error
	if n.hostCounters, err = affinity.MapInheritedCounters(); err == nil {
		host.Table, host.StartSpread = &n.hostCounters.Schedule, startSpread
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

// updateRestorer runs in every iteration of the loop.
func (n *node) updateRestorer() {
	if n.hostCounters != nil && n.replica.IsLeader() {
		if now := (clock.System{}).Now().Raw; now.Sub(clock.Instant(n.hostCounters.LeaderTime.Load())) >= leaderMarkInterval {
			n.hostCounters.LeaderTime.Store(int64(now))
		}
	}
	workerCount := 0
	if n.replica.IsRestoring() {
		if workerCount = n.restorer.host.CPUCount; !n.canRestoreOnAllCPUs() {
			workerCount /= servingHostDivisor
		}
		workerCount = min(max(workerCount, minRestoreWorkerCount), maxRestoreWorkerCount)
	}
	n.restorer.setWorkerCount(workerCount)
}

// canRestoreOnAllCPUs reports whether the node's shard has no leader, or its host is known to have none.
func (n *node) canRestoreOnAllCPUs() bool {
	route := n.replica.GetRoute()
	return route.Leader == raft.None && route.ReportedLeader == raft.None || n.hasHostNoLeader()
}

func (n *node) hasHostNoLeader() bool {
	return n.hostCounters != nil && clock.System{}.Now().Raw.Sub(clock.Instant(n.hostCounters.LeaderTime.Load())) > leaderMarkLifetime
}

func (r *restorer) setWorkerCount(count int) {
	previous := int(r.workerCount.Load())
	if count == previous {
		return
	}
	switch r.workerCount.Store(int64(count)); {
	case previous == 0:
		r.usualProcessorCount = runtime.GOMAXPROCS(count + processorCount)
	case count == 0:
		runtime.GOMAXPROCS(r.usualProcessorCount)
	default:
		runtime.GOMAXPROCS(count + processorCount)
	}
}

// runTasks is a parallel.Runner.
func (r *restorer) runTasks(taskCount int, task func(index int)) {
	parallel.RunOnGoroutines(int(r.workerCount.Load()), taskCount, task)
}
