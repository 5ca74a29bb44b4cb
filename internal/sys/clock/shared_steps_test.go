package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetectorsThatShareStepsReportEachOnce(t *testing.T) {
	var offset time.Duration
	now, handledCount := time.Now(), 0
	steps := &SharedSteps{HandleStep: func() { handledCount++ }}
	newDetector := func() *StopDetector {
		d := steps.NewStopDetector(false)
		d.lastTime, d.steps = now, WallStepDetector{readOffset: func() time.Duration {
			now = now.Add(time.Second)
			d.lastTime = now
			return offset
		}}
		return d
	}
	busy, idle := newDetector(), newDetector()
	expectedCount := 0
	for _, step := range []struct {
		name       string
		detector   *StopDetector
		offset     time.Duration
		isReported bool
	}{
		{"first step", busy, time.Hour, true},
		{"the same step", idle, time.Hour, false},
		{"second step", busy, 2 * time.Hour, true},
		{"third step, before the second was seen", idle, 3 * time.Hour, true},
		{"the third step again", busy, 3 * time.Hour, false},
		{"backward step", busy, 0, false},
		{"forward step to a former offset", busy, 3 * time.Hour, true},
	} {
		if offset = step.offset; step.isReported {
			expectedCount++
		}
		require.Equal(t, !step.isReported, step.detector.IsRunning(), step.name)
		require.Equal(t, expectedCount, handledCount, step.name)
	}
}
