package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockCountsASuspendButNoStepOfTheWallClock(t *testing.T) {
	var suspendDuration time.Duration
	c := NewSuspendClock(func() Instant { return System{}.ReadBoot().Add(suspendDuration) })
	require.Zero(t, c.measureSuspend(time.Hour).Round(time.Minute))
	suspendDuration = 2 * time.Hour
	for _, wallOffset := range []time.Duration{3 * time.Hour, 3 * time.Hour, -time.Hour} {
		require.Equal(t, suspendDuration, c.measureSuspend(wallOffset).Round(time.Minute))
	}
	require.Equal(t, suspendDuration, c.ReadElapsed().Round(time.Minute))
}
