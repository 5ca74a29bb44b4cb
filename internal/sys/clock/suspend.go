package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxUncountedSuspend is the change of the wall clock against the monotonic one from which a suspend is measured.
const maxUncountedSuspend = time.Millisecond

// SuspendClock is a monotonic clock that also counts a suspend of this machine, during which request IDs and
// leases expire. CLOCK_BOOTTIME needs a system call, so it is read only after the wall clock has jumped.
type SuspendClock struct {
	readBoot  func() Instant
	startTime time.Time
	startBoot Instant

	mutex                       sync.Mutex // serializes the stores
	wallOffset, suspendDuration atomic.Int64
}

// NewSuspendClock returns a clock that starts at 0.
func NewSuspendClock(readBoot func() Instant) *SuspendClock {
	return &SuspendClock{readBoot: readBoot, startTime: time.Now(), startBoot: readBoot()}
}

// ReadElapsed is safe for concurrent use.
func (c *SuspendClock) ReadElapsed() time.Duration { return c.ConvertTime(time.Now()) }

// ConvertTime is ReadElapsed for a result of time.Now that the caller has just read.
func (c *SuspendClock) ConvertTime(now time.Time) time.Duration {
	elapsed := now.Sub(c.startTime)
	return elapsed + c.measureSuspend(now.Round(0).Sub(c.startTime)-elapsed)
}

// measureSuspend takes the time by which the wall clock has advanced further than the monotonic one.
func (c *SuspendClock) measureSuspend(wallOffset time.Duration) time.Duration {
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
