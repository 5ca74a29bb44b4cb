package mover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// measureCopy returns the time for size bytes, if each round takes roundTrip besides the pace of its run.
func measureCopy(size int64, roundTrip time.Duration, isCongested bool) (elapsed time.Duration) {
	for p := (pacer{expectedSize: size, maxDuration: defaultCopyDuration}); p.sentSize < size; {
		runSize := p.beginRound(clock.Instant(elapsed), 0)
		elapsed += roundTrip + time.Duration(runSize)*time.Second/time.Duration(p.rate)
		p.endRound(runSize, false, isCongested, false)
	}
	return elapsed
}

func TestCopyReachesItsRateDespiteRoundTrips(t *testing.T) {
	const size = 160 << 20
	require.Less(t, measureCopy(size, 10*time.Millisecond, false), size/(40<<20)*time.Second)
	require.Less(t, measureCopy(size, 800*time.Millisecond, false), size/(3<<20)*time.Second)
}

func TestLastingCongestionSlowsACopyToABoundedDuration(t *testing.T) {
	for _, size := range []int64{16 << 20, 300 << 20} {
		require.InDelta(t, defaultCopyDuration*5/4, measureCopy(size, 10*time.Millisecond, true), float64(defaultCopyDuration/4))
	}
}

func TestFailedOrSlowRoundHalvesTheNextRun(t *testing.T) {
	p := pacer{rate: maxRate, maxDuration: defaultCopyDuration}
	p.endRound(MaxRunSize, true, false, false)
	require.Equal(t, MaxRunSize/2, p.beginRound(0, 0))
	p.endRound(MaxRunSize/2, false, false, false)
	require.Equal(t, MaxRunSize/4, p.beginRound(clock.Instant(maxRoundDuration+1), 0))
}

func TestRunOnANarrowLinkEndsBeforeItsTimeout(t *testing.T) {
	const linkRate = 50_000
	p := pacer{maxDuration: defaultCopyDuration}
	for now := clock.Instant(0); p.sentSize < 100*linkRate; {
		runSize := p.beginRound(now, 0)
		duration := time.Duration(runSize) * time.Second / linkRate
		require.LessOrEqual(t, duration, 2*maxRoundDuration)
		now = now.Add(duration)
		p.endRound(runSize, false, false, false)
	}
}

func TestCopyOutrunsTheWritesToItsSlotsDespiteCongestion(t *testing.T) {
	const writeRate = 5 << 20
	p := pacer{maxDuration: defaultCopyDuration}
	p.endRound(p.beginRound(0, 0), false, true, false)
	p.beginRound(clock.Instant(2*time.Second), 2*writeRate)
	require.Greater(t, p.rate, int64(writeRate))
}
