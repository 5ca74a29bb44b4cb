package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// SetCoalescingPeriod makes the loop sleep after an iteration with client events, until period has
// passed since its start or a deadline is due. Input that arrives meanwhile wakes nobody, and is
// handled together. The default of 0 adds no sleep.
func (l *Loop) SetCoalescingPeriod(period time.Duration) { l.coalescingPeriod = period }

// coalesceEvents follows the iteration that handled events from startTime to now, and returns the new time.
func (l *Loop) coalesceEvents(events []unix.EpollEvent, startTime, now, deadline time.Duration) time.Duration {
	sleep := min(startTime+l.coalescingPeriod, deadline) - now
	// A full batch may have left events in the kernel.
	if sleep <= 0 || len(events) >= l.eventLimit || l.countClientEvents(events) == 0 {
		return now
	}
	sleepRaw(sleep)
	return readMonotonic()
}
