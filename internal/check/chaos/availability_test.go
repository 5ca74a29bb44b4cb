package chaos

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func newStatistics(counts map[time.Duration]int) *bench.Statistics {
	var statistics bench.Statistics
	for latency, count := range counts {
		for range count {
			statistics.Latency.Record(latency)
		}
	}
	return &statistics
}

func TestLateAnswersCountAsFailed(t *testing.T) {
	require.EqualValues(t, 3, countLateRequests(newStatistics(map[time.Duration]int{1990 * time.Millisecond: 4, requestDeadline: 2, time.Hour: 1})))
}

// At 100 reads a second, the p99 of a minute is slow if more than 60 reads are.
func TestMinuteP99WeighsTheTrialAndTheSteadyPeriods(t *testing.T) {
	for _, test := range []struct {
		slowCount, slowCountAfter int
		isSlow                    bool
	}{{60, 0, false}, {61, 0, true}, {4, 4, false}, {5, 5, true}} {
		trial := availabilityTrial{
			duration:    12 * time.Second,
			reads:       newStatistics(map[time.Duration]int{time.Millisecond: 1200 - test.slowCount, time.Second: test.slowCount}),
			readsBefore: newStatistics(map[time.Duration]int{time.Millisecond: 200}),
			readsAfter:  newStatistics(map[time.Duration]int{time.Millisecond: 200 - test.slowCountAfter, time.Second: test.slowCountAfter}),
		}
		actual := availabilityRow{trials: []availabilityTrial{trial}}.computeMinuteP99(trial)
		require.Equal(t, test.isSlow, actual == time.Second, "%+v: p99 %v", test, actual)
	}
}

func TestAvailabilityCommandReportsTheElection(t *testing.T) {
	output := testcluster.RequireSuccess(t, "chaos", "availability", "--events", "machine-cut", "--trials", "1", "--shards", "1", "--profile", "fast",
		"--keys", "500", "--read-rate", "1000", "--threads", "1", "--output", t.TempDir(), "--temp-dir", t.TempDir())
	// The cells are the trial count, two counts, four durations, the elections and the time until they ended.
	require.Regexp(t, `machine-cut 1 (\S+ / \S+ ){2}((-|\S+ m?s) / (-|\S+ m?s) ){4}[1-9] / [1-9] \S+ m?s /`, strings.Join(strings.Fields(output), " "))
	require.Contains(t, output, "verdict:   no violation")
}
