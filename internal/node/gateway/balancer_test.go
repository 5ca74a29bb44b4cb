package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// listLoads describes workers whose connections have the given request rates.
func listLoads(workers [][]int) (loads []workerLoad) {
	for _, rates := range workers {
		load := workerLoad{connectionCount: len(rates)}
		for _, rate := range rates {
			load.requestRate += float64(rate)
		}
		load.load = min(load.requestRate/fullRequestRate, maxLoadSample)
		loads = append(loads, load)
	}
	return loads
}

func TestOverloadedWorkerSpreadsItsConnectionsInOneStep(t *testing.T) {
	const unit = fullRequestRate / 100
	for name, scenario := range map[string]struct{ percentages, expected []int }{
		"heavy":         {[]int{20, 20, 20, 20, 20, 20}, []int{3, 3, 0, 0}},
		"saturated":     {slices.Repeat([]int{50}, 9), []int{3, 3, 3, 0}},
		"one client":    {[]int{200}, []int{1, 0, 0, 0}},
		"uneven client": {[]int{120, 2, 2, 2}, []int{1, 3, 0, 0}},
	} {
		var rates []int
		var activities []server.Activity
		for _, percentage := range scenario.percentages {
			rates, activities = append(rates, percentage*unit), append(activities, server.Activity{RequestCount: percentage})
		}
		actual := make([]int, len(scenario.expected))
		for _, target := range planSpread(listLoads([][]int{rates, nil, nil, nil}), 0, activities) {
			actual[target]++
		}
		require.Equal(t, scenario.expected, actual, name)
	}
}

func TestEquallyOverloadedWorkersExchangeNoConnection(t *testing.T) {
	rates := slices.Repeat([]int{fullRequestRate / 50}, 60)
	activities := slices.Repeat([]server.Activity{{RequestCount: 1}}, len(rates))
	require.Equal(t, slices.Repeat([]int{1}, len(rates)), planSpread(listLoads([][]int{rates[:55], rates, rates[:52]}), 1, activities))
}

func TestConnectionsGatherOnlyIfTheyAreFewAndLight(t *testing.T) {
	for name, scenario := range map[string]struct {
		connectionRate    int
		initial, expected []int
	}{
		"light":        {fullRequestRate / 40, []int{4, 4, 4, 4}, []int{16, 0, 0, 0}},
		"heavy":        {fullRequestRate / 10, []int{4, 4, 4, 0}, []int{4, 4, 4, 0}},
		"many clients": {10, []int{200, 200, 200, 200}, []int{200, 200, 200, 200}},
	} {
		actual := scenario.initial
		for step := range 400 {
			var workers [][]int
			for _, count := range actual {
				workers = append(workers, slices.Repeat([]int{scenario.connectionRate}, count))
			}
			if target := selectPackTarget(listLoads(workers), step%len(actual), maxPackedConnectionCount); target >= 0 {
				actual[step%len(actual)]--
				actual[target]++
			}
		}
		require.Equal(t, scenario.expected, actual, name)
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
				loads = append(loads, workerLoad{
					load: float64(count+30*actual[index]) / 1000, busyFraction: min(float64(count), 1), connectionCount: count + actual[index], linkCount: actual[index],
				})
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
