package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

func TestDirectReadsReleaseTheHomeCPUs(t *testing.T) {
	previous, balancer := usageSample{time: time.Now(), shardTimes: []time.Duration{0}}, affinity.NewBalancer([]int{3}, 1)
	current := usageSample{time: previous.time.Add(time.Second), shardTimes: []time.Duration{time.Second / 4}, readCount: 100, directReadCount: 50}
	updateBalancer(balancer, previous, current)
	require.Equal(t, []int{3}, balancer.HomeCPUs)
	current.directReadCount++
	updateBalancer(balancer, previous, current)
	require.Equal(t, []int{affinity.NoCPU}, balancer.HomeCPUs)
}

func TestMinBatchIntervalFollowsTheReads(t *testing.T) {
	const cpuCount, shardCount = 2, 6
	const fullInterval = shardCount * time.Second / (cpuCount * minEntryRate)
	previous := usageSample{time: time.Now()}
	for load, expected := range map[uint64]time.Duration{0: 0, (minRequestLoad + fullRequestLoad) / 2: fullInterval / 2, 2 * fullRequestLoad: fullInterval} {
		current := usageSample{time: previous.time.Add(time.Second), shardTimes: make([]time.Duration, shardCount), readCount: load * cpuCount}
		require.Equal(t, expected, computeMinBatchInterval(previous, current, cpuCount), "%d reads a second for each CPU", load)
	}
}
