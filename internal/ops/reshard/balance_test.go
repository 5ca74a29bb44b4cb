package reshard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// resizeMap returns the map after planMoves for an idle and empty cluster, and the numbers of moves and of moved slots.
func resizeMap(t *testing.T, before *slot.Map, shardCount int, keptShards ...int) (after *slot.Map, moveCount, slotCount int) {
	return balanceMap(t, before, &adminclient.SlotUsages{}, balanceGoal{shardCount: shardCount, keptShards: keptShards})
}

func balanceMap(t *testing.T, before *slot.Map, usages *adminclient.SlotUsages, goal balanceGoal) (after *slot.Map, moveCount, slotCount int) {
	shardCount := goal.shardCount
	owned := make([]slot.Set, max(shardCount, before.CountShards()))
	for shard := range before.CountShards() {
		owned[shard] = before.GetSlots(shard)
	}
	moves, err := planMoves(owned, usages, goal)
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

	_, err := planMoves(make([]slot.Set, 3), nil, balanceGoal{shardCount: 2, keptShards: []int{2}})
	require.ErrorContains(t, err, "the kept shard 2 must be between 0 and 1")
	_, err = planMoves(make([]slot.Set, 3), nil, balanceGoal{shardCount: 1, keptShards: []int{0}})
	require.ErrorContains(t, err, "all 1 shards are kept")
}

// newOrdinaryUsages returns the target's size and peak load, with the errors of sampling.
func newOrdinaryUsages(random *rand.Rand) *adminclient.SlotUsages {
	var usages adminclient.SlotUsages
	for number := range usages {
		usages[number] = adminapi.Usage{Size: 3*mebibyte + random.Int64N(mebibyte), ReadRate: 20 + 8*random.Float64(), WriteRate: 1.5}
	}
	return &usages
}

// computePeakRatios returns the highest size and load of a shard, divided by their lower bounds: the mean, or the highest of a slot.
func computePeakRatios(slots *slot.Map, usages *adminclient.SlotUsages) (sizeRatio, loadRatio float64) {
	total := usages.SumUsage(slot.NewFullSet())
	sizeBound, loadBound := float64(total.Size)/float64(slots.CountShards()), total.ComputeLoad()/float64(slots.CountShards())
	for _, usage := range usages {
		sizeBound, loadBound = max(sizeBound, float64(usage.Size)), max(loadBound, usage.ComputeLoad())
	}
	for shard := range slots.CountShards() {
		usage := usages.SumUsage(slots.GetSlots(shard))
		sizeRatio, loadRatio = max(sizeRatio, float64(usage.Size)/sizeBound), max(loadRatio, usage.ComputeLoad()/loadBound)
	}
	return sizeRatio, loadRatio
}

func TestSamplingErrorsCauseNoMove(t *testing.T) {
	_, moveCount, _ := balanceMap(t, slot.NewEvenMap(64), newOrdinaryUsages(rand.New(rand.NewPCG(1, 2))), balanceGoal{shardCount: 64})
	require.Zero(t, moveCount)
}

func TestResizeSeparatesTwoLargeAndTwoBusySlots(t *testing.T) {
	usages := adminclient.SlotUsages{16000: {Size: 50 * mebibyte}, 16001: {Size: 50 * mebibyte}, 16002: {ReadRate: 9e4}, 16003: {WriteRate: 4e3}}
	after, _, _ := balanceMap(t, slot.NewEvenMap(1), &usages, balanceGoal{shardCount: 2})
	require.NotEqual(t, after.FindShard(16000), after.FindShard(16001))
	require.NotEqual(t, after.FindShard(16002), after.FindShard(16003))
}

func TestBusySlotsDoNotMakeTheSizesUneven(t *testing.T) {
	usages := newOrdinaryUsages(rand.New(rand.NewPCG(1, 2)))
	for number := range usages {
		if usages[number].ReadRate, usages[number].WriteRate = 0, 0; number < 32 {
			usages[number].ReadRate = 1e5
		}
	}
	after, _, _ := balanceMap(t, slot.NewEvenMap(64), usages, balanceGoal{shardCount: 64})
	sizeRatio, loadRatio := computePeakRatios(after, usages)
	require.Less(t, sizeRatio, 1.1)
	require.InDelta(t, 1, loadRatio, 0.01)
}

func TestSkewedSlotsEndNearTheLowerBoundAndStayThere(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 40 {
		usages, before := newOrdinaryUsages(random), slot.NewEvenMap(1+random.IntN(100))
		sizeScale, loadScale, spread := random.Int64N(4<<30), 1e5*random.Float64(), 1+random.IntN(slot.Count)
		for rank := range 1 + random.IntN(500) {
			usages[random.IntN(spread)].Size += sizeScale / int64(1+rank)
			usages[random.IntN(spread)].ReadRate += loadScale / float64(1+rank)
		}
		goal := balanceGoal{shardCount: 1 + random.IntN(100)}
		after, _, _ := balanceMap(t, before, usages, goal)
		sizeRatio, loadRatio := computePeakRatios(after, usages)
		require.Less(t, max(sizeRatio, loadRatio), 1.6)
		goal.needsImprovement = true
		_, moveCount, _ := balanceMap(t, after, usages, goal)
		require.Zero(t, moveCount)
	}
}

func TestIsolatedSlotStaysAloneThroughGrowthAndShrinking(t *testing.T) {
	isolated := slot.Set{{First: 77, Last: 77}}
	slots, owner := slot.NewClaimedMap(5, append(slot.NewEvenMap(4).ListClaims(), slot.Claim{Shard: 4, Slots: isolated})), 4
	for _, shardCount := range []int{8, 3, 2} {
		slots, _, _ = balanceMap(t, slots, &adminclient.SlotUsages{}, balanceGoal{shardCount: shardCount, isolatedShards: []int{owner}})
		owner = slots.FindShard(77)
		require.Equal(t, isolated, slots.GetSlots(owner))
	}
	_, err := planMoves(make([]slot.Set, 2), nil, balanceGoal{shardCount: 1, isolatedShards: []int{1}})
	require.ErrorContains(t, err, "needed for isolated slots")
}

func TestResizeUnderZipfLoadNeedsFewMoves(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	usages := newOrdinaryUsages(random)
	for rank := range 2000 {
		usage := &usages[random.IntN(slot.Count)]
		usage.ReadRate, usage.WriteRate = usage.ReadRate+45_000/float64(1+rank), usage.WriteRate+2800/float64(1+rank)
	}
	slots := slot.NewEvenMap(64)
	for _, shardCount := range []int{80, 64} {
		var moveCount int
		slots, moveCount, _ = balanceMap(t, slots, usages, balanceGoal{shardCount: shardCount})
		sizeRatio, loadRatio := computePeakRatios(slots, usages)
		require.Less(t, moveCount, 110)
		require.Less(t, max(sizeRatio, loadRatio), 1.2)
	}
}
