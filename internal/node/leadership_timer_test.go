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
