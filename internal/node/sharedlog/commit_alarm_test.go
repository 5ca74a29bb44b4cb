package sharedlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

func TestEachExpiryOfTheAlarmWakesAllLoopsWithoutARead(t *testing.T) {
	// Linux refuses the 101st loop that watches one timerfd.
	const loopCount = 101
	alarm := newCommitAlarm()
	defer func() { require.NoError(t, alarm.closeTimers()) }()
	expiries := make(chan raft.NodeID, loopCount)
	var expected []raft.NodeID
	for node := range raft.NodeID(loopCount) {
		loop, err := eventloop.New()
		require.NoError(t, err)
		timer, err := alarm.assignTimer(node, 0)
		require.NoError(t, err)
		require.NoError(t, loop.WatchSignals(int(timer.Fd()), func() { expiries <- node }))
		go func() { _ = loop.Run(func() time.Duration { return eventloop.Forever }) }()
		defer loop.Stop()
		expected = append(expected, node)
	}
	for now := range clock.Instant(2) {
		alarm.setDeadline(now.Add(time.Millisecond), now)
		var actual []raft.NodeID
		for range loopCount {
			actual = append(actual, <-expiries)
		}
		require.ElementsMatch(t, expected, actual)
	}
}
