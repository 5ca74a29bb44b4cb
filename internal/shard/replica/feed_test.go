package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// writeToNewShard proposes a write every millisecond for a second from the first election, beside a member that is silent for silenceDuration.
func writeToNewShard(t *testing.T, silenceDuration time.Duration) (admittedCount, recordCount uint64) {
	shard := startTestNodes(t, 3)
	leader := shard[0]
	leader.options.FeedCapacity = kv.MinFeedCapacity
	for !leader.core.IsLeader() {
		require.Less(t, time.Duration(leader.time), time.Minute)
		runShard(shard, time.Millisecond)
	}
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		if leader.proposeValue() == nil {
			admittedCount++
		}
		if runShard(shard[:2], time.Millisecond); elapsed >= silenceDuration {
			runShard(shard[2:], time.Millisecond)
		}
	}
	runShard(shard, time.Second)
	return admittedCount, leader.state.GetFeedStatus().RecordCount
}

func TestFeedOfANewShardHasItsFirstWrites(t *testing.T) {
	admittedCount, recordCount := writeToNewShard(t, 200*time.Millisecond)
	require.NotZero(t, admittedCount)
	require.Equal(t, admittedCount, recordCount)
}

func TestSilentMemberDelaysTheFirstWriteByLessThanTheRequestTimeout(t *testing.T) {
	admittedCount, _ := writeToNewShard(t, time.Hour)
	require.NotZero(t, admittedCount)
}

func TestNewEpochBeginsItsHistoryWithoutAWrite(t *testing.T) {
	shard := startTestNodes(t, 1)
	n := shard[0]
	n.options.FeedCapacity = 2 * kv.MinFeedCapacity
	runShard(shard, 3*time.Second)
	require.NoError(t, n.proposeValue())
	runShard(shard, time.Second)
	previous := n.state.GetFeedEnd()
	n.options.FeedCapacity = kv.MinFeedCapacity
	require.NoError(t, n.requestFence(Leadership{}))
	require.NoError(t, n.StartEpoch(1, raft.Membership{{ID: 1}}, nil, 0, nil))
	runShard(shard, 30*time.Second)
	require.Equal(t, previous.Number+1, n.state.GetFeedEnd().Number)
	require.Greater(t, n.state.GetFeedEnd().History, previous.History)
	require.Equal(t, previous, n.state.GetLastChangeID())
	require.EqualValues(t, 2, n.state.GetFeedStatus().RetainedCount)
}
