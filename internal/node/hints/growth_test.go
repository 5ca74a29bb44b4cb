package hints

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestHintsOfAddedShardsReplaceNoOthers(t *testing.T) {
	const shardCount = 7
	receiver := NewGossip(Options{ShardCount: 3})
	sender := NewGossip(Options{ShardCount: 3, Send: func(_ raft.NodeID, payload []byte) { require.NoError(t, receiver.ReceiveMessage(1, payload)) }})
	for shard := range shardCount {
		sender.PublishLeader(shard, raft.NodeID(10+shard), 1)
		sender.PublishSubstitution(shard, Substitution{Substitute: raft.NodeID(20 + shard)})
	}
	sender.HandleConnected(2)
	sender.Process()
	for shard := range shardCount {
		require.Equal(t, raft.NodeID(10+shard), receiver.GetTable().GetHint(shard).Leader)
		require.Equal(t, raft.NodeID(20+shard), receiver.GetTable().GetSubstitution(shard).Substitute)
	}
	require.Zero(t, receiver.GetTable().GetHint(shardCount))
}

func TestSingleEncodedHintReachesOnlyItsShard(t *testing.T) {
	const initialShardCount, shardCount = 2, 9
	for shard := range shardCount {
		sender, receiver := NewGossip(Options{ShardCount: initialShardCount}), NewGossip(Options{ShardCount: initialShardCount})
		sender.PublishLeader(shard, 5, 7)
		payload := sender.GetTable().EncodeHint(shard)
		require.NoError(t, receiver.ReceiveMessage(1, payload))
		require.Equal(t, sender.GetTable(), receiver.GetTable())
		decoded, err := DecodeHints(payload, initialShardCount)
		require.NoError(t, err)
		require.Equal(t, map[int]Hint{shard: {Leader: 5, Version: 7}}, decoded)
	}
}
