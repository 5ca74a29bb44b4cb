package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopDetectorReportsAStepOnceAndAStopWhileItLasts(t *testing.T) {
	for _, isFineGrained := range []bool{false, System{}.IsFineGrained()} {
		detector := NewStopDetector(isFineGrained)
		require.True(t, detector.IsRunning())
		detector.steps.offset -= time.Hour
		require.False(t, detector.IsRunning())
		require.True(t, detector.IsRunning())

		detector.readMonotonic = func() Instant { return Instant(detector.lastTime.Sub(processStart)) }
		require.False(t, detector.IsRunning())
		require.False(t, detector.IsRunning())
	}
}

func BenchmarkStopDetector(b *testing.B) {
	detector := NewStopDetector(true)
	for b.Loop() {
		detector.IsRunning()
	}
}
