package slot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateOwners(random *rand.Rand, shardCount int) (owners [Count]int) {
	shard, meanRangeSize := 0, 1<<random.IntN(14)
	for slot := range owners {
		if random.IntN(meanRangeSize) == 0 {
			shard = random.IntN(shardCount)
		}
		owners[slot] = shard
	}
	return owners
}

func TestMapRepresentsAnyAssignment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		shardCount := 1 + random.IntN(8)
		owners := generateOwners(random, shardCount)
		slotMap := NewMap(shardCount, func(slot int) int { return owners[slot] })
		slotCounts, firstQuarter := make([]int, shardCount), NewEvenMap(4).GetSlots(0)
		isInFirstQuarter := make([]bool, shardCount)
		for slot, owner := range owners {
			slotCounts[owner]++
			isInFirstQuarter[owner] = isInFirstQuarter[owner] || slot < Count/4
			for shard := range shardCount {
				if slotMap.FindShard(slot) != owner || slotMap.GetSlots(shard).Contains(slot) != (shard == owner) {
					t.Fatalf("slot %d: FindShard returns %d and shard %d has the slots %v, expected the owner %d", slot, slotMap.FindShard(slot), shard, slotMap.GetSlots(shard), owner)
				}
			}
		}
		for shard, expected := range slotCounts {
			require.Equal(t, expected, slotMap.GetSlots(shard).CountSlots())
			require.Equal(t, isInFirstQuarter[shard], slotMap.GetSlots(shard).Intersects(firstQuarter))
			require.Equal(t, !slices.Contains(owners[Count/4:], shard), firstQuarter.ContainsAll(slotMap.GetSlots(shard)))
			require.Equal(t, isInFirstQuarter[shard], firstQuarter.Intersects(slotMap.GetSlots(shard)))
		}
		nextSlot, previousShard := 0, -1
		for slots, shard := range slotMap.IterateRanges() {
			require.Equal(t, nextSlot, slots.First)
			require.Equal(t, owners[slots.Last], shard)
			require.NotEqual(t, previousShard, shard)
			nextSlot, previousShard = slots.Last+1, shard
		}
		require.Equal(t, Count, nextSlot)
	}
}
