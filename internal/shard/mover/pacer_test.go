package mover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestPacerReachesItsRateAtAnyRoundTrip(t *testing.T) {
	const warmUpRoundCount, roundCount = 200, 200
	for name, test := range map[string]struct {
		latency                time.Duration
		linkRate, expectedRate float64
		isCongested            bool
	}{
		"one host":        {200 * time.Microsecond, 1e12, maxRate, false},
		"zones":           {8 * time.Millisecond, 1e12, maxRate, false},
		"congested":       {200 * time.Microsecond, 1e12, minRate, true},
		"congested, slow": {400 * time.Millisecond, 1e12, minRate, true},
		"narrow":          {time.Millisecond, 50_000, 50_000, false},
	} {
		var p pacer
		var now, startTime clock.Instant
		totalSize := 0
		for round := range warmUpRoundCount + roundCount {
			if round == warmUpRoundCount {
				startTime, totalSize = now, 0
			}
			stepCount := p.beginRound(now, defaultStepSize)
			size := stepCount * defaultStepSize
			roundTrip := test.latency + time.Duration(float64(size)/test.linkRate*float64(time.Second))
			require.LessOrEqual(t, roundTrip, 2*maxRoundTrip, name)
			now, totalSize = now.Add(roundTrip+p.endRound(now, stepCount, size, false, test.isCongested)), totalSize+size
		}
		require.InEpsilon(t, test.expectedRate, float64(totalSize)/now.Sub(startTime).Seconds(), 0.01, name)
	}
}

func TestPacerHalvesItsRateAndItsRoundAfterAFailure(t *testing.T) {
	p := pacer{rate: maxRate}
	require.Equal(t, 2*time.Second, p.endRound(0, 8, maxRate, true, false))
	require.Equal(t, 4, p.beginRound(p.dueTime.Add(maxRoundTrip), defaultStepSize))
}
