package clock

import "time"

// maxProbeReadingCount readings take 15 µs or more. Hardware counters tick at least once a
// microsecond, and most between any two readings.
const maxProbeReadingCount = 1024

var processStart = time.Now()

// isAdvancing reports whether the value of read increases within maxProbeReadingCount readings.
// It uses no earlier reading, because a clock may have stopped since.
func isAdvancing(read func() Instant) bool {
	first := read()
	for range maxProbeReadingCount {
		if read() > first {
			return true
		}
	}
	return false
}

// isFineGrained reports whether isAdvancing can be relied on to see a tick of a running clock.
func isFineGrained(read func() Instant) bool {
	const probeCount = 16
	for range probeCount {
		if !isAdvancing(read) {
			return false
		}
	}
	return true
}

// readMonotonic reads CLOCK_MONOTONIC, which needs no system call. The kernel derives it from the
// same counter as both clocks of a Reading.
func readMonotonic() Instant { return Instant(time.Since(processStart)) }

// IsRunning reports whether the clocks advance during the call. It requires IsFineGrained.
func (System) IsRunning() bool { return isAdvancing(readMonotonic) }

// IsFineGrained is false for a clock source such as jiffies, which stands still for milliseconds between ticks.
func (System) IsFineGrained() bool { return isFineGrained(readMonotonic) }

// IsRunning reports whether both distorted sources advance during the call. The host must be System.
func (f *Faulty) IsRunning() bool {
	return f.raw.isRunning(f.lastHostReading.Raw) && f.boot.isRunning(f.lastHostReading.Boot)
}

// isRunning probes the source from the host's reading host onward.
func (s *distortedSource) isRunning(host Instant) bool {
	offset := host.Sub(readMonotonic())
	return s.distortion.IsUnobservable || isAdvancing(func() Instant { return s.convertReading(readMonotonic().Add(offset)) })
}
