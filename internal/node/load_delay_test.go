package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestLoadsReserveConsecutiveIntervals(t *testing.T) {
	const maxDelay = 10 * time.Second
	var nextLoadTime atomic.Int64
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		name                        string
		elapsed, interval, expected time.Duration
	}{
		{"first node", 0, 3 * time.Second, 0},
		{"simultaneous node", 0, 4 * time.Second, 3 * time.Second},
		{"later node", time.Second, time.Minute, 6 * time.Second},
		{"beyond maxDelay", 0, time.Second, maxDelay},
		{"after the last interval", maxDelay + time.Second, time.Second, 0},
		{"after an idle period", time.Hour, time.Second, 0},
	} {
		now = now.Add(step.elapsed)
		require.Equal(t, step.expected, reserveLoadInterval(&nextLoadTime, now, step.interval, maxDelay), step.name)
	}
}
