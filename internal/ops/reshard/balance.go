package reshard

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// planEvenMoves moves the fewest slots after which the first shardCount shards have all of them, in numbers that differ by
// at most one. owned is indexed by shard, and includes the new ones. keptShards neither gain nor lose any slot.
func planEvenMoves(owned []slot.Set, shardCount int, keptShards []int) (moves []configuration.Move, err error) {
	surpluses, err := computeSurpluses(owned, shardCount, keptShards)
	target := 0
	for source, surplus := range surpluses {
		// A source gives its highest slots, so that the reverse resize restores its ranges.
		_, leaving := splitSlots(owned[source], owned[source].CountSlots()-surplus)
		for len(leaving) > 0 {
			for surpluses[target] >= 0 {
				target++
			}
			var moved slot.Set
			moved, leaving = splitSlots(leaving, -surpluses[target])
			surpluses[target] += moved.CountSlots()
			moves = appendMoves(moves, source, target, moved)
		}
	}
	return moves, err
}

// computeSurpluses returns the number of slots that each shard must lose, which is negative if it must gain some.
func computeSurpluses(owned []slot.Set, shardCount int, keptShards []int) ([]int, error) {
	if index := slices.IndexFunc(keptShards, func(shard int) bool { return shard < 0 || shard >= shardCount }); index >= 0 {
		return nil, fmt.Errorf("the kept shard %d must be between 0 and %d", keptShards[index], shardCount-1)
	}
	var receivers []int
	surpluses, sharedCount := make([]int, len(owned)), 0
	for shard, slots := range owned {
		if slices.Contains(keptShards, shard) {
			continue
		}
		if surpluses[shard] = slots.CountSlots(); shard < shardCount {
			receivers = append(receivers, shard)
		}
		sharedCount += surpluses[shard]
	}
	if len(receivers) == 0 {
		return nil, fmt.Errorf("all %d shards are kept, so none can take a slot", shardCount)
	}
	slices.SortStableFunc(receivers, func(a, b int) int { return surpluses[b] - surpluses[a] })
	for rank, shard := range receivers {
		surpluses[shard] -= (sharedCount + len(receivers) - 1 - rank) / len(receivers)
	}
	return surpluses, nil
}

// splitSlots returns the lowest count slots, and the others.
func splitSlots(slots slot.Set, count int) (low, high slot.Set) {
	for _, current := range slots {
		boundary := min(current.First+count, current.Last+1)
		if boundary > current.First {
			low, count = append(low, slot.Range{First: current.First, Last: boundary - 1}), count-(boundary-current.First)
		}
		if boundary <= current.Last {
			high = append(high, slot.Range{First: boundary, Last: current.Last})
		}
	}
	return low, high
}
