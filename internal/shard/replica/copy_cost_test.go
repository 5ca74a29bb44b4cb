package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

var expireCommand = kv.AppendCommand(nil, &kv.Command{Op: kv.OpExpire, Keys: [][]byte{[]byte("key")}, TTL: time.Hour})

func TestWindowCountsTheValuesThatCommandsCopy(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	outcomes := proposeValue(leader, kv.MaxValueSize)
	require.Equal(t, kv.MaxValueSize, leader.EstimateCopySize(expireCommand), "behind an unapplied write")
	runShard(shard, 3*time.Second)
	for range minWindowSize / kv.ComputeCopyCost(kv.MaxValueSize) {
		require.NoError(t, leader.ProposeCommand(expireCommand, outcomes))
	}
	require.ErrorIs(t, leader.ProposeCommand(expireCommand, outcomes), ErrThrottled)
	runShard(shard, time.Second)
	require.NoError(t, leader.ProposeCommand(expireCommand, outcomes))
}
