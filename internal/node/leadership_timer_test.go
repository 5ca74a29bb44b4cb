package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDelayedAppendsDoNotCountAsLeadership(t *testing.T) {
	const interval = 250 * time.Millisecond
	var timer leadershipTimer
	start := time.Now()
	require.Zero(t, timer.recordAppend(&raft.Message{Term: 1}, start, interval))
	require.Equal(t, interval, timer.recordAppend(&raft.Message{Term: 1}, start.Add(interval), interval))
	for range 100 {
		require.Equal(t, 2*interval, timer.recordAppend(&raft.Message{Term: 1}, start.Add(time.Hour), interval))
	}
	require.Zero(t, timer.recordAppend(&raft.Message{Term: 2}, start.Add(2*time.Hour), interval))
}

func TestOnlyHeartbeatsCountAsLeadership(t *testing.T) {
	const interval = 250 * time.Millisecond
	var timer leadershipTimer
	now := time.Now()
	for range 100 {
		now = now.Add(interval)
		require.Zero(t, timer.recordAppend(&raft.Message{Term: 1, Entries: make([]raft.Entry, 1)}, now, interval))
	}
	require.Equal(t, interval, timer.recordAppend(&raft.Message{Term: 1}, now, interval))
}

func TestLeadershipIsConfirmedOnlyOnANewConnectionAfterTheLongerTimeout(t *testing.T) {
	timing, start := raft.NewDefaultTiming(), time.Now()
	for leaderTimeout, expectedDuration := range map[time.Duration]time.Duration{time.Second: 20 * time.Second, 40 * time.Second: 80 * time.Second} {
		var timer leadershipTimer
		now := start
		requireResult := func(term raft.Term, connectionTime time.Time, expectsConfirmation, expectsReconnect bool) {
			t.Helper()
			isConfirmed, needsReconnect := timer.checkLeadership(&raft.Message{Term: term, Duration: leaderTimeout}, now, connectionTime, timing)
			require.Equal(t, expectsConfirmation, isConfirmed, "isConfirmed after %v", now.Sub(start))
			require.Equal(t, expectsReconnect, needsReconnect, "needsReconnect after %v", now.Sub(start))
			now = now.Add(timing.HeartbeatInterval)
		}
		for now.Sub(start) <= expectedDuration {
			requireResult(1, start, false, false)
		}
		requireResult(1, start, false, true)
		for range 1000 {
			requireResult(1, start, false, false)
		}
		requireResult(1, now, true, false)
		requireResult(2, now, false, false)
	}
}
