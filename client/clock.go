package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxUncountedSuspend is the change of the wall clock against the monotonic one from which a suspend is measured.
const maxUncountedSuspend = time.Millisecond

// suspendClock is a monotonic clock that also counts a suspend of this machine, during which request IDs and
// leases expire. CLOCK_BOOTTIME needs a system call, so it is read only after the wall clock has jumped.
type suspendClock struct {
	readBoot  func() clock.Instant
	startTime time.Time
	startBoot clock.Instant

	mutex                       sync.Mutex // serializes the stores
	wallOffset, suspendDuration atomic.Int64
}

func newSuspendClock(readBoot func() clock.Instant) *suspendClock {
	return &suspendClock{readBoot: readBoot, startTime: time.Now(), startBoot: readBoot()}
}

func (c *suspendClock) readElapsed() time.Duration {
	now := time.Now()
	elapsed := now.Sub(c.startTime)
	return elapsed + c.measureSuspend(now.Round(0).Sub(c.startTime)-elapsed)
}

// measureSuspend takes the time by which the wall clock has advanced further than the monotonic one.
func (c *suspendClock) measureSuspend(wallOffset time.Duration) time.Duration {
	if (wallOffset - time.Duration(c.wallOffset.Load())).Abs() > maxUncountedSuspend {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// The order of the readings makes this a lower bound.
		measured := c.readBoot().Sub(c.startBoot) - time.Since(c.startTime)
		c.suspendDuration.Store(max(c.suspendDuration.Load(), int64(measured)))
		c.wallOffset.Store(int64(wallOffset))
	}
	return time.Duration(c.suspendDuration.Load())
}
