package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// sendFunction adapts a function to Network.
type sendFunction func(message *raft.Message)

func (f sendFunction) Send(message *raft.Message) { f(message) }

func TestChunksArePipelined(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	follower, isCut := shard[2], true
	var storedCount, maxInFlightCount uint64
	leader.options.Network = sendFunction(func(message *raft.Message) {
		if isCut && message.To == follower.id {
			return
		}
		if message.Type == raft.MessageSnapshot {
			maxInFlightCount = max(maxInFlightCount, message.Snapshot.Sequence+1-storedCount)
		}
		leader.Send(message)
	})
	follower.options.Network = sendFunction(func(message *raft.Message) {
		if message.Type != raft.MessageSnapshotResponse {
			follower.Send(message)
			return
		}
		storedCount = message.SnapshotResponse.Sequence + 1
		leader.ReceiveMessage(message)
	})
	offerWrites(leader, leader, 12*time.Second)
	isCut = false
	runShard(shard, 5*time.Second)
	require.Equal(t, leader.GetStatus().StateHash, follower.GetStatus().StateHash)
	require.NotZero(t, storedCount)
	require.Greater(t, maxInFlightCount, uint64(1))
}

func TestLogForStalledFollowerIsBoundedAndThenDropped(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	leader.options.RetainedLogSize = 4 * testValueSize
	measureLog := func() int { return int(leader.GetStatus().AppliedIndex-leader.core.GetLogBase()) * testValueSize }
	shard[2].jobDuration = time.Hour
	for range 30 {
		offerWrites(leader, leader, time.Second)
		require.LessOrEqual(t, measureLog(), 16*leader.options.RetainedLogSize+2*maxWindowSize)
	}
	runShard(shard, 31*time.Second)
	require.LessOrEqual(t, measureLog(), leader.options.RetainedLogSize)

	shard[2].jobDuration = 0
	offerWrites(leader, leader, 5*time.Second)
	require.True(t, leader.GetStatus().Peers[1].IsCaughtUp())
}

func TestLeaderReplacesItsDamagedSnapshot(t *testing.T) {
	for _, laterWriteCount := range []int{0, 1} {
		shard := startHalfFilledShard(t)
		leader, follower := shard[0], shard[2]
		runShard(shard[:2], time.Minute)
		writeValues(t, shard[:2], testKeyCount)
		index := leader.GetStatus().AppliedIndex
		leader.RequestSnapshot(index)
		runShard(shard[:2], time.Second)
		writeValues(t, shard[:2], laterWriteCount)
		leader.memory.FlipBit("node", fmt.Sprintf("snapshot-%020d", index), 8*testValueSize*testKeyCount/2)
		follower.inbox, follower.time = nil, leader.time
		runShard(shard, 10*time.Second)
		require.Equal(t, leader.state.GetHash(), follower.state.GetHash())

		leader.memory.Crash()
		leader.startProcess()
		leader.runFor(time.Second)
		require.False(t, leader.GetStatus().IsRecovering)
	}
}
