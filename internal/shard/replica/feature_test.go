package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLeaderRefusesCommandAboveFeatureVersion(t *testing.T) {
	const laterOp = 254
	shard := startTestNodes(t, 3)
	runShard(shard, time.Second)
	err := shard[0].ProposeCommand(kv.AppendCommand(nil, &kv.Command{Op: laterOp, Keys: [][]byte{[]byte("key")}}), shard[0])
	runShard(shard, time.Second)
	require.ErrorContains(t, err, "the command needs feature version")
	require.NoError(t, shard[0].proposeValue())
	runShard(shard, time.Second)
	for _, n := range shard {
		require.Equal(t, 1, n.GetStatus().KeyCount)
	}
}

func TestFeatureVersionSurvivesSnapshotAndRestart(t *testing.T) {
	shard := startTestNodes(t, 3)
	runShard(shard, time.Second)
	follower := shard[1]
	lastIndex := follower.GetStatus().LastIndex
	follower.RequestSnapshot(lastIndex)
	runShard(shard, time.Second)
	follower.Close()
	follower.memory.Kill()
	follower.startProcess()
	follower.runFor(time.Second)
	require.Equal(t, lastIndex, follower.GetStatus().SnapshotIndex)
	require.Equal(t, raft.NewestFeatureVersion, follower.GetStatus().FeatureVersion)
}
