// Package clock provides the two monotonic clocks on which leases and promises are timed.
package clock

import "time"

// Instant is a reading of one monotonic clock, in nanoseconds from an arbitrary origin.
// Instants of different clocks or different nodes are not comparable.
type Instant int64

// Never is later than every Instant that a clock returns.
const Never Instant = 1<<63 - 1

// Add returns the instant that follows i by duration.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Reading is one sample of both clocks of a node.
type Reading struct {
	// Raw is CLOCK_MONOTONIC_RAW, which NTP does not slew but which stops during suspend.
	Raw Instant
	// Boot is CLOCK_BOOTTIME, which counts suspend but which NTP slews.
	Boot Instant
}

// Clock samples the clocks of one node. Neither value decreases between calls.
type Clock interface {
	Now() Reading
}
