package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func (n *testNode) proposeUntilAccepted(command *kv.Command) {
	for encoded := kv.AppendCommand(nil, command); n.ProposeCommand(encoded, n) != nil; {
		n.runFor(5 * time.Millisecond)
	}
}

// runDebits applies count debits, and returns the longest replay that a restart would have needed meanwhile.
func (n *testNode) runDebits(count int) (maxReplayTime time.Duration) {
	for index := range count {
		n.writeCount++
		n.proposeUntilAccepted(&kv.Command{Op: kv.OpDebit, Keys: [][]byte{{'k'}}, RequestID: fmt.Append(nil, n.writeCount), Amount: 1, Retention: time.Hour})
		if index%1000 == 999 {
			n.runFor(5 * time.Millisecond)
			maxReplayTime = max(maxReplayTime, n.estimateReplayTime())
		}
	}
	return maxReplayTime
}

// startNodeWithoutSizeLimit returns a leader whose log is never too large, and the number of debits that take minReplayBound to replay.
func startNodeWithoutSizeLimit(t *testing.T) (n *testNode, debitCount int) {
	n = startTestNodes(t, 1)[0]
	n.options.SnapshotLogSize = 1 << 30
	n.runFor(time.Minute)
	const sampleCount = 10_000
	return n, int(sampleCount * minReplayBound / n.runDebits(sampleCount))
}

func TestReplayTimeStaysWithinItsBound(t *testing.T) {
	t.Parallel()
	n, debitCount := startNodeWithoutSizeLimit(t)
	require.InDelta(t, minReplayBound*85/100, n.runDebits(2*debitCount), float64(minReplayBound*15/100))
}

func TestRestartedNodeCompletesAnOverdueSnapshotAtOnce(t *testing.T) {
	t.Parallel()
	n, debitCount := startNodeWithoutSizeLimit(t)
	n.snapshots.thresholdFactor = 100
	expected := n.runDebits(debitCount)
	n.runFor(time.Second)
	n.memory.Kill()
	n.Close()
	n.startProcess()
	n.options.SnapshotLogSize = 1 << 30
	n.runUntil(time.Second, n.IsLoaded)
	require.InEpsilon(t, expected, n.estimateReplayTime(), 0.01)
	n.runFor(time.Second)
	require.Less(t, n.estimateReplayTime(), minReplayBound/100)
}

func TestCopiedValuesMakeASnapshotDue(t *testing.T) {
	t.Parallel()
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	n.proposeUntilAccepted(&kv.Command{Op: kv.OpSet, Keys: [][]byte{{'k'}}, Values: [][]byte{make([]byte, kv.MaxValueSize)}})
	for n.hasNoSnapshotTask() {
		require.Less(t, n.state.GetCopiedSize(), 2<<30)
		n.proposeUntilAccepted(&kv.Command{Op: kv.OpExpire, Keys: [][]byte{{'k'}}, TTL: time.Hour})
	}
	require.Less(t, n.getLogSize(), int64(defaultSnapshotLogSize))
}

func TestSlowDiskPostponesTheNextSnapshotForTheReplayTime(t *testing.T) {
	t.Parallel()
	n := newSnapshottingNode(t)
	n.jobDuration, n.snapshots.isRequested = 100*time.Millisecond, true
	startTime := n.time
	for !n.hasNoSnapshotTask() {
		runShard(n.shard, n.jobDuration)
	}
	duration := n.time.Sub(startTime)
	runShard(n.shard, duration)
	n.snapshots.earlierApplyCost = time.Hour
	require.False(t, n.isReplayLong())
	n.now = startTime.Add(diskTimeDivisor * duration)
	require.True(t, n.isReplayLong())
}

func TestRequestedSnapshotReplacesAnOlderOneInProgress(t *testing.T) {
	t.Parallel()
	n := newSnapshottingNode(t)
	n.runDebits(1)
	n.runFor(10 * time.Millisecond)
	require.False(t, n.hasNoSnapshotTask())
	minIndex, previousIndex := n.GetStatus().AppliedIndex, n.snapshots.adoptedIndex
	n.runUntil(time.Minute, func() bool { return n.RequestSnapshot(minIndex) != previousIndex })
	require.GreaterOrEqual(t, n.snapshots.adoptedIndex, minIndex)
}
