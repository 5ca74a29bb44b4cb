package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testStateSize = testKeyCount * testValueSize

func (n *testNode) hasNoSnapshotTask() bool { return n.snapshots.current == nil }

func (n *testNode) writeValue() {
	require.NoError(n.t, n.proposeValue())
	n.runFor(5 * time.Millisecond)
}

// newSnapshottingNode returns a node that has just begun a snapshot of testStateSize bytes.
func newSnapshottingNode(t *testing.T) *testNode {
	n := startTestNodes(t, 1)[0]
	n.runFor(time.Minute)
	for n.options.Store.GetSnapshotSize() < testStateSize || n.hasNoSnapshotTask() {
		n.writeValue()
	}
	return n
}

func TestSnapshotKeepsPaceWithLog(t *testing.T) {
	n := newSnapshottingNode(t)
	startCount := n.writeCount
	for !n.hasNoSnapshotTask() {
		n.writeValue()
	}
	require.InEpsilon(t, testStateSize/snapshotPaceFactor, (n.writeCount-startCount)*testValueSize, 0.35)
}

func TestSnapshotOfIdleNodeHasMinimumRate(t *testing.T) {
	n := newSnapshottingNode(t)
	require.InEpsilon(t, testStateSize/minSnapshotRate, n.runUntil(time.Hour, n.hasNoSnapshotTask).Seconds(), 0.1)
}

func TestRequestedSnapshotIsNotPaced(t *testing.T) {
	n := newSnapshottingNode(t)
	n.writeValue()
	index := n.core.GetStatus().AppliedIndex
	require.Less(t, n.runUntil(time.Hour, func() bool { return n.RequestSnapshot(index) >= index }), time.Second)
}

func TestRestartsDoNotPreventCompaction(t *testing.T) {
	n := newSnapshottingNode(t)
	previousIndex := n.snapshots.adoptedIndex
	for n.snapshots.adoptedIndex == previousIndex {
		require.Less(t, n.options.Store.GetLogSize(), int64(2*testStateSize))
		n.memory.Kill()
		n.Close()
		n.startProcess()
		n.runUntil(time.Minute, n.core.IsAcceptingWrites)
		n.runFor(minSnapshotInterval)
		for range testKeyCount / 16 {
			n.writeValue()
		}
	}
}

func TestSnapshotKeepsPaceWithBulkOverwrite(t *testing.T) {
	shard := startTestNodes(t, 3)
	runShard(shard, 30*time.Second)
	for _, n := range shard {
		n.jobDuration, n.options.SnapshotLogSize = 10*time.Millisecond, 64<<10
	}
	var maxLogSize int64
	for leader := shard[0]; leader.writeCount < 12*testKeyCount; {
		if leader.proposeValue() != nil {
			runShard(shard, time.Millisecond)
		}
		for _, n := range shard {
			maxLogSize = max(maxLogSize, n.getLogSize())
		}
	}
	require.Less(t, maxLogSize, int64(2*testStateSize))
}

func TestOverdueSnapshotThrottlesWrites(t *testing.T) {
	n := newSnapshottingNode(t)
	task := n.snapshots.current
	task.isBusy = true
	for n.proposeValue() == nil {
		n.runFor(5 * time.Millisecond)
		require.Less(t, n.getLogSize(), int64(frequentSnapshotFactor*defaultSnapshotLogSize+2*maxWindowSize))
	}
	require.ErrorIs(t, n.proposeValue(), ErrThrottled)
	task.isBusy = false
	n.runFor(100 * time.Millisecond)
	n.writeValue()
}
