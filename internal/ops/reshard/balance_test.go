package reshard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// resizeMap returns the map after planEvenMoves, and the numbers of moves and of moved slots.
func resizeMap(t *testing.T, before *slot.Map, shardCount int, keptShards ...int) (after *slot.Map, moveCount, slotCount int) {
	owned := make([]slot.Set, max(shardCount, before.CountShards()))
	for shard := range before.CountShards() {
		owned[shard] = before.GetSlots(shard)
	}
	moves, err := planEvenMoves(owned, shardCount, keptShards)
	require.NoError(t, err)
	claims := before.ListClaims()
	for _, move := range moves {
		require.True(t, owned[move.SourceShard].ContainsAll(move.Slots))
		claims, slotCount = append(claims, slot.Claim{Shard: move.TargetShard, Slots: move.Slots}), slotCount+move.Slots.CountSlots()
	}
	return slot.NewMap(shardCount, slot.NewClaimedMap(len(owned), claims).FindShard), len(moves), slotCount
}

func TestResizeFrom64To80ShardsAndBackRestoresTheRanges(t *testing.T) {
	grown, moveCount, _ := resizeMap(t, slot.NewEvenMap(64), 80)
	require.Equal(t, 64, moveCount)
	shrunk, moveCount, _ := resizeMap(t, grown, 64)
	require.Equal(t, 64, moveCount)
	require.Equal(t, slot.NewEvenMap(64).ListRuns(), shrunk.ListRuns())
}

func TestAnySequenceOfResizesIsEvenAndMovesNoSlotNeedlessly(t *testing.T) {
	random, before := rand.New(rand.NewPCG(3, 4)), slot.NewEvenMap(7)
	for range 100 {
		shardCount := 1 + random.IntN(1<<random.IntN(11))
		after, _, movedCount := resizeMap(t, before, shardCount)
		gainedCount := 0
		for shard := range shardCount {
			count := after.GetSlots(shard).CountSlots()
			require.True(t, slices.Contains([]int{0, 1}, count-slot.Count/shardCount), "shard %d of %d has %d slots", shard, shardCount, count)
			if shard < before.CountShards() {
				count -= before.GetSlots(shard).CountSlots()
			}
			gainedCount += max(0, count)
		}
		require.Equal(t, gainedCount, movedCount)
		before = after
	}
}

func TestKeptShardNeitherGainsNorLosesSlots(t *testing.T) {
	isolated := slot.Set{{First: 77, Last: 77}}
	before := slot.NewClaimedMap(3, append(slot.NewEvenMap(2).ListClaims(), slot.Claim{Shard: 2, Slots: isolated}))
	after, _, _ := resizeMap(t, before, 4, 2)
	require.Equal(t, isolated, after.GetSlots(2))
	require.Equal(t, 5461, after.GetSlots(3).CountSlots())

	_, err := planEvenMoves(make([]slot.Set, 3), 2, []int{2})
	require.ErrorContains(t, err, "the kept shard 2 must be between 0 and 1")
	_, err = planEvenMoves(make([]slot.Set, 3), 1, []int{0})
	require.ErrorContains(t, err, "all 1 shards are kept")
}
