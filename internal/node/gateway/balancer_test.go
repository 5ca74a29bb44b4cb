package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestConnectionsSpreadUnderLoadAndGatherAfterIt(t *testing.T) {
	for name, scenario := range map[string]struct {
		connectionLoad    float64
		initial, expected []int
	}{
		"light":        {0.03, []int{4, 4, 4, 4}, []int{16, 0, 0, 0}},
		"many clients": {0.001, []int{200, 200, 200, 200}, []int{200, 200, 200, 200}},
		"heavy":        {0.2, []int{8, 0, 0, 0}, []int{5, 3, 0, 0}},
		"saturated":    {1, []int{8, 0, 0, 0}, []int{2, 2, 2, 2}},
		"one client":   {2, []int{1, 0, 0, 0}, []int{1, 0, 0, 0}},
	} {
		actual, moveCount := scenario.initial, 0
		for step := range 400 {
			var loads []workerLoad
			for _, count := range actual {
				loads = append(loads, workerLoad{load: float64(count) * scenario.connectionLoad, connectionCount: count})
			}
			index := step % len(loads)
			if target := selectMoveTarget(loads, index, maxPackedConnectionCount, func() int { return actual[index] }); target >= 0 {
				actual[index]--
				actual[target]++
				moveCount++
			}
		}
		require.Equal(t, scenario.expected, actual, name)
		require.LessOrEqual(t, moveCount, 12, name)
	}
}

func TestPacingCostsAClientThatAwaitsEachReplyLittleThroughput(t *testing.T) {
	countPacedIntervals := func(unpacedRate, pacedRate float64) (pacedCount int) {
		var p pacer
		for sample, rate := (loadSample{}), unpacedRate; sample.time < 1000*routing.MonitorInterval; {
			sample = loadSample{sample.time + routing.MonitorInterval, sample.requestCount + uint64(rate*routing.MonitorInterval.Seconds())}
			if rate = unpacedRate; p.selectPeriod(sample) != 0 {
				rate = pacedRate
				pacedCount++
			}
		}
		return pacedCount
	}
	require.Zero(t, countPacedIntervals(5000, 5000))
	require.Equal(t, 1000, countPacedIntervals(80_000, 80_000))
	require.Less(t, countPacedIntervals(400_000, 80_000), 30)
}

func TestLinksSpreadOverTheWorkersThatHaveManyClients(t *testing.T) {
	for name, scenario := range map[string]struct {
		clientCounts, expected []int
	}{
		"many clients":     {[]int{400, 400, 400}, []int{4, 4, 4}},
		"one idle worker":  {[]int{400, 400, 0}, []int{6, 6, 0}},
		"pipelining alone": {[]int{8, 8, 0}, []int{12, 0, 0}},
	} {
		actual := []int{12, 0, 0}
		for step := range 100 {
			var loads []workerLoad
			for index, count := range scenario.clientCounts {
				loads = append(loads, workerLoad{float64(count+30*actual[index]) / 1000, min(float64(count), 1), count + actual[index], actual[index]})
			}
			if target := selectLinkTarget(loads, step%3, maxPackedConnectionCount); target >= 0 {
				actual[step%3]--
				actual[target]++
			}
		}
		require.Equal(t, scenario.expected, actual, name)
	}
}

func TestWorkerWhoseReadsQueueIsOverloadedDespiteShortIterations(t *testing.T) {
	for _, hasWaitingReads := range []bool{false, true} {
		var b balancer
		for range 10 {
			for range 100 {
				b.recordIteration(routing.MonitorInterval/100, hasWaitingReads)
			}
			b.updateLoad(50_000)
		}
		require.Equal(t, hasWaitingReads, b.load > 1)
	}
}
