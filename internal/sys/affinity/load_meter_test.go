package affinity

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScarcityFollowsALastingLoad(t *testing.T) {
	var meter LoadMeter
	sample := idleSample{time.Unix(1, 0), 1000, 8}
	meter.addInterval(idleSample{}, sample)
	require.Zero(t, meter.getLoad(), "the first sample ends no interval")
	for _, step := range []struct {
		intervalCount          int
		busyCPUCount, expected float64
	}{{30, 4, 0}, {1, 8, 0}, {30, 6.2, 0.5}, {30, 8, 1}, {2, 0, 0}} {
		for range step.intervalCount {
			previous := sample
			sample.time, sample.idleSeconds = sample.time.Add(time.Second), sample.idleSeconds+8-step.busyCPUCount
			meter.addInterval(previous, sample)
		}
		require.InDelta(t, step.expected, meter.GetScarcity(), 0.001, "%+v", step)
	}
}

func TestIdleTimeOfTheAllowedCPUsIsParsedWithoutAllocations(t *testing.T) {
	text := []byte("cpu  9 9 9 9 9 9 9\ncpu0 1 2 3 400 50 6 7\ncpu1 1 2 3 900 90 6 7\ncpu12 1 2 3 100 25 6 7\nintr 5 0 0\n")
	cpus, err := ParseList("0,12")
	require.NoError(t, err)
	var actual idleSample
	require.Zero(t, testing.AllocsPerRun(10, func() { actual, err = parseIdleTime(text, cpus) }))
	require.NoError(t, err)
	require.Equal(t, idleSample{idleSeconds: 5.75, cpuCount: 2}, actual)
	_, err = parseIdleTime([]byte("cpu0 1 2 3\n"), cpus)
	require.ErrorContains(t, err, "/proc/stat")
}

func TestLoadMeterSeesItsBusyCPU(t *testing.T) {
	cpus, err := GetAllowed()
	require.NoError(t, err)
	var meter LoadMeter
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	result := make(chan error)
	go func() { result <- meter.Run(ctx) }()
	expected := 0.5 / float64(cpus.Count())
	for meter.getLoad() < expected && ctx.Err() == nil { //nolint:revive // The loop is the load.
	}
	require.NoError(t, ctx.Err())
	cancel()
	require.NoError(t, <-result)
}
