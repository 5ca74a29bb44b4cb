package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWallStepIsReportedOnce(t *testing.T) {
	var offsets []time.Duration
	detector := WallStepDetector{readOffset: func() time.Duration {
		offset := offsets[0]
		offsets = offsets[min(1, len(offsets)-1):]
		return offset
	}}
	for _, step := range []struct {
		name     string
		offsets  []time.Duration
		expected bool
	}{
		{"preemption", []time.Duration{-time.Second, 0}, false},
		{"after the preemption", []time.Duration{0}, false},
		{"forward step", []time.Duration{10 * time.Second}, true},
		{"after the step", []time.Duration{10 * time.Second}, false},
		{"backward step", []time.Duration{-time.Hour}, false},
	} {
		offsets = step.offsets
		require.Equal(t, step.expected, detector.DetectStep(), step.name)
	}
}

func TestPreemptionInTheFirstReadingIsNoStep(t *testing.T) {
	offset := -time.Second
	detector := newWallStepDetector(func() time.Duration {
		defer func() { offset = 0 }()
		return offset
	})
	require.False(t, detector.DetectStep())
}
