package writepolicy

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A busy host or a slow disk makes payments late whatever the rate of bulk work, and a lower rate would not help them.
// Bulk work therefore pauses at the end of each second, and the payments of a pause are the control group.
// Shards share disks and CPUs, so they pause at the same wall time.

const (
	pausePeriod, pauseDuration = time.Second, 125 * time.Millisecond
	// drainDuration is the time for which a bulk write may still delay new payments.
	drainDuration = 25 * time.Millisecond
	// alignInterval separates two readings of the wall time, so that a stopped wall clock cannot extend a pause.
	alignInterval = time.Minute
	// The weight of a sample falls by a factor of e in backgroundMemory.
	backgroundMemory = 8 * time.Second
	// An entry that is late by more than maxBackgroundExcess shows a saturated resource, whatever has saturated it.
	maxBackgroundExcess = 50 * time.Millisecond
	// A load is light near the least rate, unless a quantum exceeds maxLightSize. The disk works on larger ones for seconds.
	maxLightSize = 48 << 10
)

// pauseSchedule places the pauses on the monotonic clock.
type pauseSchedule struct {
	wallOffset    time.Duration
	nextAlignTime clock.Instant
}

// AlignPauses takes the time since the Unix epoch. Without it, pauses follow the monotonic clock.
func (s *pauseSchedule) AlignPauses(now clock.Instant, wallTime time.Duration) {
	if now >= s.nextAlignTime {
		s.wallOffset, s.nextAlignTime = wallTime-time.Duration(now), now.Add(alignInterval)
	}
}

// getPauseRemainder returns the time from instant until the end of its pause, or 0 outside a pause.
func (s *pauseSchedule) getPauseRemainder(instant clock.Instant) time.Duration {
	phase := ((time.Duration(instant)+s.wallOffset)%pausePeriod + pausePeriod) % pausePeriod
	if remainder := pausePeriod - phase; remainder <= pauseDuration {
		return remainder
	}
	return 0
}

// backgroundMeter estimates the fraction of the entries of payments that are late without bulk work.
type backgroundMeter struct {
	lateWeight, totalWeight float64
	sampleTime              clock.Instant
	// maxLateFraction is the last estimate beside a light load or none. Some effects of a heavier one, such as
	// snapshots, outlast a pause, and must not justify a still higher rate.
	maxLateFraction float64
}

func (m *backgroundMeter) addSample(now clock.Instant, isLate, isLoadLight bool) {
	decay := math.Exp(-max(now.Sub(m.sampleTime), 0).Seconds() / backgroundMemory.Seconds())
	m.lateWeight, m.totalWeight, m.sampleTime = m.lateWeight*decay, m.totalWeight*decay+1, now
	if isLate {
		m.lateWeight++
	}
	if isLoadLight {
		m.maxLateFraction = m.lateWeight / m.totalWeight
	}
}

func (m *backgroundMeter) getLateFraction() float64 {
	return min(m.lateWeight/max(m.totalWeight, 1), m.maxLateFraction)
}
