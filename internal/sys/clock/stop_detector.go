package clock

import "time"

// StopDetector combines the two signs of a stop of the host's clocks: they stand still now, or the wall clock has
// stepped forward. It is not safe for concurrent use.
type StopDetector struct {
	steps WallStepDetector
	// lastTime is the last reading of steps.
	lastTime time.Time
	// readMonotonic is nil for a clock source that is too coarse to probe.
	readMonotonic func() Instant
	// sharedSteps is nil unless SharedSteps.NewStopDetector has created the detector.
	sharedSteps *SharedSteps
}

// NewStopDetector takes the result of System.IsFineGrained. If that is false, it detects only steps.
func NewStopDetector(isFineGrained bool) *StopDetector {
	d := &StopDetector{}
	d.steps = *newWallStepDetector(d.readOffset)
	if isFineGrained {
		d.readMonotonic = readMonotonic
	}
	return d
}

func (d *StopDetector) readOffset() time.Duration {
	d.lastTime = time.Now()
	return computeWallOffset(d.lastTime)
}

// GetLastTime returns a time from within the last IsRunning, which saves its caller another reading.
func (d *StopDetector) GetLastTime() time.Time { return d.lastTime }

// IsRunning reports whether the clocks advance during the call, and have had no step since the previous one.
func (d *StopDetector) IsRunning() bool {
	if previousTime := d.lastTime; d.steps.DetectStep() && (d.sharedSteps == nil || d.sharedSteps.recordStep(previousTime, d.lastTime, d.steps.offset)) {
		return false
	}
	return d.readMonotonic == nil || d.readMonotonic() > Instant(d.lastTime.Sub(processStart)) || isAdvancing(d.readMonotonic)
}
