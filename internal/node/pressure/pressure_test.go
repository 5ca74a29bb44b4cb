package pressure

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodFollowsTheDelaysOfOtherProcesses(t *testing.T) {
	var averageDelay atomic.Int64
	var readCount uint64
	now := time.Now()
	node, reader := Gauge{AverageDelay: &averageDelay}, Gauge{AverageDelay: &averageDelay, CountReads: func() uint64 { return readCount }}
	for _, step := range []struct {
		name        string
		sampleCount int
		delay       time.Duration
		readRate    float64
		expected    time.Duration
	}{
		{"spare CPUs", 4000, minPeriod / 2, 1e6, 0},
		{"one paused node", 1, time.Minute, 1e6, 0},
		{"scarce CPUs", 4000, minPeriod * 3 / 2, 1e6, minPeriod * 3 / 2},
		{"overload", 4000, time.Second, 1e6, maxPeriod},
		{"one read in a period", 1, time.Second, 1 / maxPeriod.Seconds(), 0},
		{"end of the overload", 4000, minPeriod / 2, 1e6, 0},
	} {
		for range step.sampleCount {
			now, readCount = now.Add(updateInterval), readCount+uint64(step.readRate*updateInterval.Seconds())
			node.AddSample(now, step.delay)
			node.AddSample(now, 0) // A busy node has no more weight than others.
			reader.ComputePeriod(now)
		}
		require.InDelta(t, step.expected, reader.ComputePeriod(now), float64(time.Microsecond), step.name)
	}
}

func TestIntervalStretchesOnlyUnderPressure(t *testing.T) {
	for delay, expected := range map[int64]time.Duration{0: 10, 5: 10, 8: 16, 1000: 30} {
		var averageDelay atomic.Int64
		averageDelay.Store(delay)
		require.Equal(t, expected, StretchInterval(10, &averageDelay))
	}
}
