package node

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/server"
)

func TestCoalescingNeedsHeavyLoadAndScarceCPUs(t *testing.T) {
	const minRunnableCount = 12
	var runnableCount int
	var readErr error
	var actual time.Duration
	var counters server.Counters
	now := time.Now()
	c := &coalescer{
		minRunnableCount: minRunnableCount, windowStart: now,
		countRunnableThreads: func() (int, error) { return runnableCount, readErr },
		setPeriod:            func(period time.Duration) { actual = period },
	}
	for _, step := range []struct {
		name                           string
		rate                           uint64
		connectionCount, runnableCount int
		readErr                        error
		expected                       time.Duration
	}{
		{"heavy", minHeavyRate, 2, minRunnableCount, nil, coalescingPeriod},
		{"spare CPUs", 10 * minHeavyRate, 1000, minRunnableCount - 1, nil, 0},
		{"many connections", minHeavyFanInRate, minFanInConnectionCount, minRunnableCount, nil, coalescingPeriod},
		{"few connections", minHeavyRate - 1, minFanInConnectionCount - 1, minRunnableCount, nil, 0},
		{"many idle connections", minHeavyFanInRate - 1, 1000, minRunnableCount, nil, 0},
		{"heavy again", minHeavyRate, 2, minRunnableCount, nil, coalescingPeriod},
		{"unknown host load", minHeavyRate, 2, minRunnableCount, os.ErrPermission, 0},
	} {
		now, runnableCount, readErr = now.Add(time.Second), step.runnableCount, step.readErr
		counters.LeaseReads += step.rate
		counters.ConnectedClients = step.connectionCount
		require.ErrorIs(t, c.updatePeriod(now, counters), step.readErr, step.name)
		require.NoError(t, c.updatePeriod(now.Add(loadWindow/2), counters), step.name)
		require.Equal(t, step.expected, actual, step.name)
	}
}

func TestRunnableThreadsIncludeTheCaller(t *testing.T) {
	count, err := countRunnableThreads()
	require.NoError(t, err)
	require.Positive(t, count)
}
