package clock

import "time"

// StopDetector combines the two signs of a stop of the host's clocks: they stand still now, or the wall clock has
// stepped forward. It is not safe for concurrent use.
type StopDetector struct {
	steps WallStepDetector
	// reading is the monotonic part of the last reading of steps.
	reading Instant
	// readMonotonic is nil for a clock source that is too coarse to probe.
	readMonotonic func() Instant
}

// NewStopDetector takes the result of System.IsFineGrained. If that is false, it detects only steps.
func NewStopDetector(isFineGrained bool) *StopDetector {
	d := &StopDetector{}
	d.steps = WallStepDetector{readOffset: d.readOffset, offset: readWallOffset()}
	if isFineGrained {
		d.readMonotonic = readMonotonic
	}
	return d
}

func (d *StopDetector) readOffset() time.Duration {
	now := time.Now()
	d.reading = Instant(now.Sub(processStart))
	return computeWallOffset(now)
}

// IsRunning reports whether the clocks advance during the call, and have had no step since the previous one.
func (d *StopDetector) IsRunning() bool {
	return !d.steps.DetectStep() && (d.readMonotonic == nil || d.readMonotonic() > d.reading || isAdvancing(d.readMonotonic))
}
