package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMajorityThatAppliesSlowlyIsProgress(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	runBulkLoad(leader, 500*time.Millisecond)
	shard[1].iterationDuration, shard[2].iterationDuration = 10*writeInterval, 10*writeInterval
	var closedDuration, maxClosedDuration time.Duration
	for range 20 * time.Second / writeInterval {
		if size, _ := proposeUntilError(leader, smallSenderSize, leader); size > 0 {
			closedDuration = 0
		}
		runShard(shard, writeInterval)
		closedDuration += writeInterval
		maxClosedDuration = max(maxClosedDuration, closedDuration)
		require.Less(t, leader.GetTimeSinceProgress(), leader.options.RequestTimeout)
	}
	require.Greater(t, maxClosedDuration, leader.options.RequestTimeout)
}

func TestOverdueSnapshotIsProgressOnlyWhileItIsWritten(t *testing.T) {
	n := newSnapshottingNode(t)
	task := n.snapshots.current
	task.isBusy = true
	for n.proposeValue() == nil {
		n.runFor(5 * time.Millisecond)
	}
	for range 4 {
		task.writtenSize++
		n.runFor(n.options.RequestTimeout / 2)
		require.Less(t, n.GetTimeSinceProgress(), n.options.RequestTimeout)
	}
	n.runFor(n.options.RequestTimeout)
	require.GreaterOrEqual(t, n.GetTimeSinceProgress(), n.options.RequestTimeout)
	task.isBusy = false
}
