package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedAppendsDoNotCountAsLeadership(t *testing.T) {
	const interval = 250 * time.Millisecond
	var timer leadershipTimer
	start := time.Now()
	require.Zero(t, timer.recordAppend(1, start, interval))
	require.Equal(t, interval, timer.recordAppend(1, start.Add(interval), interval))
	for range 100 {
		require.Equal(t, 2*interval, timer.recordAppend(1, start.Add(time.Hour), interval))
	}
	require.Zero(t, timer.recordAppend(2, start.Add(2*time.Hour), interval))
}
