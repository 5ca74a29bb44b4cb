package sharedlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testNodeCount    = 64
	testSyncDuration = 300 * time.Microsecond
)

// simulateWrites writes for two minutes to a disk that delays a write at elapsed by getStall(elapsed).
func simulateWrites(getStall func(elapsed time.Duration) time.Duration) (stalledShare float64, quotaCount int, lastInterval time.Duration) {
	const duration = 2 * time.Minute
	var p pacer
	for elapsed, origin := time.Duration(0), time.Unix(0, 0); elapsed < duration; {
		stall := getStall(elapsed)
		if p.recordWrite(origin.Add(elapsed), origin.Add(elapsed+stall+testSyncDuration)) {
			quotaCount++
		}
		stalledShare += float64(stall) / float64(duration)
		lastInterval = p.getInterval(origin.Add(elapsed), testNodeCount)
		elapsed += max(stall+testSyncDuration, lastInterval)
	}
	return stalledShare, quotaCount, lastInterval
}

// newQuotaDisk grants writeLimit writes in each 100 ms before end.
func newQuotaDisk(writeLimit int, end time.Duration) func(time.Duration) time.Duration {
	const period = 100 * time.Millisecond
	writeCounts := map[time.Duration]int{}
	return func(elapsed time.Duration) time.Duration {
		if writeCounts[elapsed/period]++; writeCounts[elapsed/period] <= writeLimit || elapsed >= end {
			return 0
		}
		writeCounts[elapsed/period+1]++
		return period - elapsed%period
	}
}

func TestPacerStaysBelowAQuota(t *testing.T) {
	for _, writeLimit := range []int{15, 30, 80} {
		stalledShare, _, interval := simulateWrites(newQuotaDisk(writeLimit, time.Hour))
		t.Log(writeLimit, stalledShare, interval)
		require.Less(t, stalledShare, 0.01)
		require.Less(t, time.Duration(writeLimit)*interval, 130*time.Millisecond)
	}
}

func TestPacerLeavesAQuotaThatHasEnded(t *testing.T) {
	_, quotaCount, interval := simulateWrites(newQuotaDisk(30, time.Second))
	require.Equal(t, 1, quotaCount)
	require.Equal(t, testNodeCount*intervalPerNode, interval)
}

func TestSlowDisksAndRandomStallsAreNoQuota(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, stallProbability := range []float64{0.001, 0.01, 0.3, 1} {
		_, quotaCount, _ := simulateWrites(func(time.Duration) time.Duration {
			if random.Float64() < stallProbability {
				return 2 * minStallDuration
			}
			return 0
		})
		require.Zero(t, quotaCount, "stall probability %v", stallProbability)
	}
}
