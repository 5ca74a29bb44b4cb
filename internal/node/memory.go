package node

import (
	"context"
	"math"
	"runtime/debug"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/hostmemory"
)

const (
	// The next reading is due when a machine that allocates maxAllocationRate bytes a millisecond would
	// have used up the margin, within these intervals. So a node with ample memory rarely wakes up.
	maxAllocationRate       = 4 << 20
	minMemorySampleInterval = 50 * time.Millisecond
	maxMemorySampleInterval = 10 * time.Second

	// replaySizeDivisor gives, from a memory limit, the log that the nodes of a machine may hold together while
	// they load. That fits the reserve which the memory guard has left. The rest of a log is read twice.
	replaySizeDivisor = 16
	// minReplaySize exceeds the log that a running node keeps for followers.
	minReplaySize = 8 << 20
)

// computeMaxReplaySize returns storage.Options.MaxReplaySize.
func (n *node) computeMaxReplaySize() int64 {
	// monitorMemory reports the error.
	limits, _ := hostmemory.NewReader("/").ReadLimits()
	totalSize := int64(math.MaxInt64)
	for _, limit := range limits {
		totalSize = min(totalSize, limit.TotalSize)
	}
	nodeCount := len(n.options.Cluster.GetMachineNodes(n.self.Machine))
	return max(totalSize/replaySizeDivisor/int64(nodeCount), minReplaySize)
}

// startMemoryMonitor passes the memory limits to the replica. It reads them away from the event loop.
func (n *node) startMemoryMonitor() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.memoryRequests = make(chan struct{}, 1)
	var group sync.WaitGroup
	group.Go(func() { n.monitorMemory(ctx) })
	n.closeFunctions = append(n.closeFunctions, func() error {
		cancel()
		group.Wait()
		return nil
	})
	return nil
}

func (n *node) monitorMemory(ctx context.Context) {
	reader, hasWarned := hostmemory.NewReader("/"), false
	readLimits := func() (limits []replica.MemoryLimit) {
		readings, err := reader.ReadLimits()
		if err != nil && !hasWarned {
			n.logger.Warn("cannot read a memory limit, so the kernel may kill this node before it refuses writes", "error", err)
		}
		hasWarned = err != nil
		for _, reading := range readings {
			limits = append(limits, replica.MemoryLimit(reading))
		}
		return limits
	}
	for {
		limits, isCollectionDue := readLimits(), false
		if n.loop.Call(ctx, func() { isCollectionDue = n.replica.IsCollectionDue(limits) }) != nil {
			return
		}
		if isCollectionDue {
			debug.FreeOSMemory()
			limits = readLimits()
		}
		var marginSize int64
		if n.loop.Call(ctx, func() { marginSize = n.replica.SetMemoryLimits(limits) }) != nil {
			return
		}
		interval := time.Duration(marginSize/maxAllocationRate) * time.Millisecond
		if !clock.SleepUntilDone(ctx, minMemorySampleInterval) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-n.memoryRequests:
		case <-time.After(min(interval, maxMemorySampleInterval) - minMemorySampleInterval):
		}
	}
}

// requestMemoryLimits ends the sleep of monitorMemory.
func (n *node) requestMemoryLimits() {
	select {
	case n.memoryRequests <- struct{}{}:
	default:
	}
}
