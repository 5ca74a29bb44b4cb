package node

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func TestCoalescingPeriodFollowsTheHostLoad(t *testing.T) {
	const (
		cpuCount = 24
		minLoad  = minLoadPerCPU * cpuCount
		// minRate gives minRequestsPerPeriod in maxCoalescingPeriod.
		minRate = 2500
	)
	var runnableCount int
	var readErr error
	var actual time.Duration
	var counters server.Counters
	now := time.Now()
	c := &coalescer{
		hostLoad: new(atomic.Uint64), cpuCount: cpuCount, windowStart: loadSample{time: now},
		countRunnableThreads: func() (int, error) { return runnableCount, readErr },
		setPeriod:            func(period time.Duration) { actual = period },
	}
	for _, step := range []struct {
		name                           string
		rate, otherNodesLoad           uint64
		connectionCount, runnableCount int
		readErr                        error
		expected                       time.Duration
	}{
		{"at the threshold", 10_000, minLoad - 10_000, 2, cpuCount / 2, nil, minCoalescingPeriod},
		{"busiest leader below the threshold", minLoad - 1, 0, 2, cpuCount, nil, 0},
		{"above the threshold", 10_000, minLoad*3/2 - 10_000, 2, cpuCount, nil, minCoalescingPeriod * 3 / 2},
		{"far above the threshold", minRate + 1, 10 * minLoad, 2, cpuCount, nil, maxCoalescingPeriod},
		{"too few own requests", minRate - 1, 10 * minLoad, 2, cpuCount, nil, 0},
		{"many connections", minLoad / fanInWeight, 0, minFanInConnectionCount, cpuCount, nil, minCoalescingPeriod},
		{"few connections", minLoad / fanInWeight, 0, minFanInConnectionCount - 1, cpuCount, nil, 0},
		{"spare CPUs", minLoad, minLoad, 2, cpuCount/2 - 1, nil, 0},
		{"scarce CPUs", minLoad, minLoad, 2, cpuCount / 2, nil, maxCoalescingPeriod},
		{"unknown runnable count", minLoad, minLoad, 2, cpuCount, os.ErrPermission, 0},
	} {
		now, runnableCount, readErr = now.Add(time.Second), step.runnableCount, step.readErr
		counters.LeaseReads += step.rate
		counters.ConnectedClients = step.connectionCount
		c.hostLoad.Add(step.otherNodesLoad)
		require.ErrorIs(t, c.updatePeriod(now, counters), step.readErr, step.name)
		require.NoError(t, c.updatePeriod(now.Add(loadWindow/2), counters), step.name)
		require.Equal(t, step.expected, actual, step.name)
	}
}

func TestCoalescerPublishesEachRequestOnceWithinAWindow(t *testing.T) {
	now := time.Now()
	c := &coalescer{hostLoad: new(atomic.Uint64), windowStart: loadSample{time: now}}
	for range 2 {
		require.NoError(t, c.updatePeriod(now, server.Counters{Counters: session.Counters{LeaseReads: 3, AppliedWrites: 2}}))
		require.EqualValues(t, 5, c.hostLoad.Load())
	}
}

func TestRunnableThreadsIncludeTheCaller(t *testing.T) {
	count, err := countRunnableThreads()
	require.NoError(t, err)
	require.Positive(t, count)
}
