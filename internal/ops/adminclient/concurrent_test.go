package adminclient

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentCallsStartInStepsOnlyWhileNoneReturns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const callCount = 3 * startingCallsPerCPU
		startTime := time.Now()
		require.NoError(t, runConcurrently(callCount, func(int) error { return nil }))
		require.Zero(t, time.Since(startTime))

		var startCounts [3]atomic.Int64
		require.NoError(t, runConcurrently(callCount, func(int) error {
			startCounts[time.Since(startTime)/startDuration].Add(1)
			time.Sleep(queryTimeout)
			return nil
		}))
		for step := range startCounts {
			require.EqualValues(t, startingCallsPerCPU, startCounts[step].Load())
		}
	})
}
