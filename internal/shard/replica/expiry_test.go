package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// writeDebits remembers debitCount new request IDs.
func (n *testNode) writeDebits(debitCount int, retention time.Duration) {
	for index := range debitCount {
		command := kv.Command{Op: kv.OpDebit, Keys: [][]byte{[]byte("card")}, Amount: 1, RequestID: fmt.Append(nil, n.time, index), Retention: retention}
		require.NoError(n.t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
		if index%100 == 0 {
			n.runFor(time.Millisecond)
		}
	}
	n.runFor(50 * time.Millisecond)
}

func TestIdleLeaderExpiresRequestIDsWhenDue(t *testing.T) {
	const retention = 70 * time.Second
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.writeDebits(10, retention)
	startIndex := n.core.GetStatus().LastIndex
	elapsed := n.runUntil(time.Hour, func() bool { return n.state.CountRequestIDs() == 0 })
	require.InDelta(t, retention.Seconds(), elapsed.Seconds(), 1)
	n.runFor(time.Hour)
	require.LessOrEqual(t, int(n.core.GetStatus().LastIndex-startIndex), 6, "tick count")
}

func TestPacedSnapshotDoesNotPinExpiredRequestIDs(t *testing.T) {
	const debitCount, minRequestSize, retention = 10_000, 20, 5 * time.Second
	n := newSnapshottingNode(t)
	n.writeDebits(debitCount, retention)
	// The next snapshot is due at once, and includes the request IDs.
	n.endSnapshot()
	expectedUsage := n.state.GetMemoryUsage() - debitCount*minRequestSize
	n.runFor(retention + time.Second)
	n.writeValue()
	n.runFor(100 * time.Millisecond)
	require.LessOrEqual(t, n.state.GetMemoryUsage(), expectedUsage)
	require.Greater(t, n.runUntil(time.Hour, n.hasNoSnapshotTask), 10*time.Second, "the keys must still be paced")
}

func TestPacedSnapshotDoesNotRetainDeletedValues(t *testing.T) {
	n := newSnapshottingNode(t)
	command := kv.Command{Op: kv.OpDel}
	for index := range testKeyCount {
		command.Keys = append(command.Keys, fmt.Append(nil, index))
	}
	task := n.snapshots.current
	require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
	n.runFor(time.Second)
	require.Greater(t, task.writtenSize, int64(testStateSize-2*defaultSnapshotChunkSize))
}

func TestLeaderSleepsWhileAnExpiryIsImminent(t *testing.T) {
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.writeDebits(1, time.Hour)
	now := n.Now()
	logTime := n.core.GetLogTime(now)
	require.Equal(t, now.Raw, n.computeTickTime(now, logTime, maxTickInterval))
	require.Equal(t, time.Millisecond, n.computeTickTime(now, logTime+1, maxTickInterval).Sub(now.Raw))
}
