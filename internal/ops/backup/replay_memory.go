package backup

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-pay/leasekv/internal/sys/hostmemory"
)

// stateSizeFactor bounds the memory of a loaded shard, as a multiple of the size of its file.
const stateSizeFactor = 2

// replayMemory limits the shards that are loaded at a time to half of the available memory, because the command may run beside nodes.
type replayMemory struct {
	size      int64
	semaphore *semaphore.Weighted
}

func newReplayMemory(limits []hostmemory.Limit) replayMemory {
	size := int64(math.MaxInt64)
	for _, limit := range limits {
		size = min(size, max(limit.AvailableSize/2, 1))
	}
	return replayMemory{size, semaphore.NewWeighted(size)}
}

// reserveMemory waits until a shard file of fileSize bytes may be loaded. One that exceeds the limit is loaded alone.
func (m replayMemory) reserveMemory(ctx context.Context, fileSize int64) (release func(), err error) {
	size := min(stateSizeFactor*fileSize, m.size)
	return func() { m.semaphore.Release(size) }, m.semaphore.Acquire(ctx, size)
}
