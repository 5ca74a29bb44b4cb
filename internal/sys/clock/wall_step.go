package clock

import "time"

// minWallStep exceeds the delay that usually separates the two readings of time.Now.
const minWallStep = 100 * time.Millisecond

// WallStepDetector notices that the wall clock was set forward. A guest agent does that after a hypervisor
// has stopped the machine, so the monotonic clocks may have stood still for as long. NTP slews the wall
// clock and CLOCK_MONOTONIC alike, so only a step or a suspend changes their difference.
type WallStepDetector struct {
	readOffset func() time.Duration
	offset     time.Duration
}

// NewWallStepDetector returns a detector for the host's clocks.
func NewWallStepDetector() *WallStepDetector { return newWallStepDetector(readWallOffset) }

func newWallStepDetector(readOffset func() time.Duration) *WallStepDetector {
	d := &WallStepDetector{readOffset: readOffset, offset: readOffset()}
	d.DetectStep() // It corrects a first reading that a preemption has distorted.
	return d
}

func readWallOffset() time.Duration { return computeWallOffset(time.Now()) }

func computeWallOffset(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()-processStart.UnixNano()) - now.Sub(processStart)
}

// DetectStep reports whether the wall clock has stepped forward since the previous call.
func (d *WallStepDetector) DetectStep() bool {
	previous := d.offset
	if d.offset = d.readOffset(); (d.offset - previous).Abs() >= minWallStep {
		// The thread may have been preempted between its readings of the two clocks.
		d.offset = d.readOffset()
	}
	return d.offset-previous >= minWallStep
}
