package bench

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newPoolOptions uses the only leader of mock as the gateway.
func newPoolOptions(mock *mockCluster) Options {
	options := newTestOptions(mock, DriverLoop)
	options.Gateways, options.ConnectionCount, options.PoolCount = mock.addresses[:1], 8, 2
	return options
}

func TestPoolOrderSelectsTheConnection(t *testing.T) {
	for order, expected := range map[PoolOrder]int{PoolFIFO: 0, PoolLIFO: 3} {
		options := newPoolOptions(startMockCluster(t, 1, true, nil))
		options.ThreadCount, options.PoolCount, options.ConnectionCount, options.PoolOrder = 1, 1, 4, order
		load, err := PrepareLoad(t.Context(), options)
		require.NoError(t, err)
		d := load.drivers[0].(*loopDriver)
		var actual []int
		require.NoError(t, d.loop.Call(t.Context(), func() {
			idle := append([]*pooledConnection(nil), d.pools.pools[0].idle...)
			d.pools.submitRequest(&request{}, 0)
			for index, c := range idle {
				if c.isBusy {
					actual = append(actual, index)
				}
			}
		}))
		load.Close()
		require.Equal(t, []int{expected}, actual, order)
	}
}

func TestPoolsDoNotPipeline(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 1, true, nil)
	options := newPoolOptions(mock)
	options.PoolOrder, options.BurstSize, options.BurstInterval = PoolFIFO, 100, options.Duration/2
	runCleanLoad(t, options)
	mock.inspectState(func() {
		require.Equal(t, 1, mock.maxPipelineDepth)
		require.Equal(t, options.ConnectionCount, mock.readerCount)
	})
}

func TestPoolsRetryDebits(t *testing.T) {
	for name, intercept := range map[string]interceptor{
		"refusal": replyWith("-TRYAGAIN overloaded\r\n"), "uncertain": executeAndReply([]byte("-UNCERTAIN leader changed\r\n")), "close": executeAndReply(closeReply),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.EqualValues(t, 1, runCleanLoad(t, newPoolOptions(startMockCluster(t, 1, true, interceptOnce("DEBIT", 5, intercept)))).RetryCount)
		})
	}
}

func TestPoolsDoNotResendUncertainWritesWithoutRequestIDs(t *testing.T) {
	t.Parallel()
	result := runTestLoad(t, newPoolOptions(startMockCluster(t, 1, false, interceptOnce("DECRBY", 5, executeAndReply(closeReply)))))
	require.Equal(t, map[FailureCause]int64{FailureNotResent: 1}, result.FailureCounts)
	require.NoError(t, result.Check(true))
}

func TestPoolsEndRequestsOfASilentGateway(t *testing.T) {
	t.Parallel()
	options := newPoolOptions(startMockCluster(t, 1, true, func(_ *mockCluster, request mockRequest) []byte {
		if request.arguments[0] == "GET" {
			return silentReply
		}
		return nil
	}))
	options.WriteRate, options.ReadTimeout = 0, 300*time.Millisecond
	result := runTestLoad(t, options)
	require.Positive(t, result.Reads.Count)
	require.Equal(t, map[FailureCause]int64{FailureTimeout: result.Reads.Count}, result.FailureCounts)
}

func TestPoolsDetectStaleReads(t *testing.T) {
	t.Parallel()
	require.Positive(t, runTestLoad(t, newPoolOptions(startMockCluster(t, 1, true, readPreviousValue))).ViolationCounts[StaleRead])
}

func TestWarmUpFactorAndHotSlot(t *testing.T) {
	t.Parallel()
	options := newTestOptions(startMockCluster(t, 4, true, nil), DriverLoop)
	options.WriteRate, options.WarmUp, options.WarmUpFactor = 0, 200*time.Millisecond, 4
	options.ZipfExponent, options.HotKeyCount, options.HotSlotFraction = 0, 0, 0.6
	result := runCleanLoad(t, options)
	hotReads, _ := result.Timeline.GetStatistics([]int{0}, 0, time.Hour)
	for expected, actual := range map[float64]int64{2000: result.Reads.Count, 6000: result.CheckedAnswerCount, 6000 * (0.6 + 0.4/4): hotReads.CountSuccesses()} {
		require.InDelta(t, expected, actual, 5*math.Sqrt(expected))
	}
}

func TestLargestValues(t *testing.T) {
	t.Parallel()
	options := newPoolOptions(startMockCluster(t, 1, true, nil))
	options.ValueSize, options.KeyCount, options.ReadRate, options.WriteRate = MaxValueSize, 20, 25, 0
	options.BurstSize, options.BurstInterval = 2, options.Duration*3/4
	require.EqualValues(t, 2, runCleanLoad(t, options).Writes.Count)
}
