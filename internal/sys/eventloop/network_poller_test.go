package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without that thread, the admin server of a node would answer no request.
func TestLoopThatAlreadyWaitsRawStartsTheNetworkPoller(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	missingCount := 1 - runningLoopCount.Load()
	runningLoopCount.Add(missingCount)
	defer runningLoopCount.Add(-missingCount)
	startCount := 0
	p.canBlock, p.parkEnd, p.startNetworkPoller = true, time.Millisecond, func() { startCount++ }
	updateMode := func(now time.Duration) {
		p.goroutineCount = 0 // Unrelated goroutines must not extend parkEnd.
		require.NoError(t, p.updateMode(now))
	}
	for range busyWaitCount {
		updateMode(0)
	}
	require.True(t, p.isRaw)
	require.Zero(t, startCount)
	updateMode(p.parkEnd)
	updateMode(p.parkEnd)
	require.Equal(t, 1, startCount)
}
