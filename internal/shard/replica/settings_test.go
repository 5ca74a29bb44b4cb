package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestKeySlotsRevealOtherShardCounts(t *testing.T) {
	const originalCount, shardKeyCount = 4, 500
	slotMap := slot.NewEvenMap(originalCount)
	for shard := range originalCount {
		state := kv.NewSeededState(1)
		defer state.Close()
		for number := 0; state.CountKeys() < shardKeyCount; number++ {
			if key := fmt.Appendf(nil, "card:%d", number); slotMap.FindKeyShard(key) == shard {
				require.NoError(t, checkKeySlots(state, shard, originalCount))
				command := kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{key}}
				require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
			}
		}
		for shardCount := shard + 1; shardCount <= 2*originalCount; shardCount++ {
			require.Equal(t, shardCount == originalCount, checkKeySlots(state, shard, shardCount) == nil, "shard %d of %d", shard, shardCount)
		}
		require.NotErrorIs(t, checkKeySlots(state, shard, 2*originalCount), errShardCountUnconfirmed)
		if shard == 0 {
			require.ErrorIs(t, checkKeySlots(state, shard, 1), errShardCountUnconfirmed)
		}
	}
}

// The highest bit of the slot is the same for all of these keys, because CRC-16 is linear.
func TestKeyPatternWithNarrowSlotsIsAccepted(t *testing.T) {
	state := kv.NewSeededState(1)
	defer state.Close()
	for number := range 100 {
		key := fmt.Appendf(nil, "card:%02d:limit:cash", number)
		require.Less(t, slot.ComputeSlot(key), slot.Count/2)
		command := kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{key}}
		require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	}
	require.NoError(t, checkKeySlots(state, 0, 1))
}
