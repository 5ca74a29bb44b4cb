package reshard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

const (
	// A slot is heavy from heavyFraction of the mean size or load of a shard.
	heavyFraction = 1.0 / 64
	// minImprovement is the fraction by which a rebalance must reduce the highest size or load.
	minImprovement = 0.1
)

// balanceGoal describes the shards after a resize or a rebalance.
type balanceGoal struct {
	shardCount int
	// keptShards neither gain nor lose any slot.
	keptShards []int
	// isolatedShards keep their slots together and get no others, if necessary under a lower number.
	isolatedShards []int
	// needsImprovement drops all moves unless they achieve minImprovement.
	needsImprovement bool
}

// balancer assigns slots to the receivers so that the sum of the squares of their shares is low, and few slots move.
type balancer struct {
	// These are indexed by slot.
	sources, targets []int
	shares           []share
	ordinary         share
	receivers        []int
	// ownerCount includes the shards that are emptied.
	ownerCount int
}

// planMoves returns the moves after which the first goal.shardCount shards have all slots. owned is indexed by shard,
// and includes the new ones. If all slots are ordinary, their numbers then differ by at most one, and the fewest move.
func planMoves(owned []slot.Set, usages *adminclient.SlotUsages, goal balanceGoal) ([]configuration.Move, error) {
	if index := slices.IndexFunc(goal.keptShards, func(shard int) bool { return shard < 0 || shard >= goal.shardCount }); index >= 0 {
		return nil, fmt.Errorf("the kept shard %d must be between 0 and %d", goal.keptShards[index], goal.shardCount-1)
	}
	reserved := slices.Concat(goal.keptShards, goal.isolatedShards)
	b := balancer{sources: make([]int, slot.Count), ownerCount: len(owned)}
	b.receivers = slices.DeleteFunc(slot.ListShards(goal.shardCount), func(shard int) bool { return slices.Contains(reserved, shard) })
	renumbered := map[int]int{}
	for _, shard := range goal.isolatedShards {
		if last := len(b.receivers) - 1; shard >= goal.shardCount && last >= 0 {
			renumbered[shard], b.receivers = b.receivers[last], b.receivers[:last]
		}
	}
	if len(b.receivers) == 0 {
		return nil, fmt.Errorf("all %d shards are kept or needed for isolated slots, so none can take another slot", goal.shardCount)
	}
	for shard, slots := range owned {
		for _, current := range slots {
			for number := current.First; number <= current.Last; number++ {
				b.sources[number] = shard
			}
		}
	}
	b.targets = slices.Clone(b.sources)
	var movable []int
	for number, source := range b.sources {
		if target, isRenumbered := renumbered[source]; isRenumbered {
			b.targets[number] = target
		} else if !slices.Contains(reserved, source) {
			movable = append(movable, number)
		}
	}
	b.shares, b.ordinary = computeShares(usages, movable, len(b.receivers))
	heavy := slices.DeleteFunc(slices.Clone(movable), func(number int) bool { return !b.isHeavy(number) })
	hasOutliers := slices.ContainsFunc(movable, func(number int) bool { return b.shares[number] != b.ordinary })
	if b.spreadLightSlots(slices.DeleteFunc(movable, b.isHeavy), b.placeHeavySlots(heavy)); hasOutliers {
		b.dropSmallMoves()
	}
	if before, after := b.findPeak(b.sources), b.findPeak(b.targets); goal.needsImprovement && after[0] > (1-minImprovement)*before[0] && after[1] > (1-minImprovement)*before[1] {
		return nil, nil
	}
	return b.listMoves(), nil
}

func (b *balancer) isHeavy(number int) bool {
	return b.shares[number] != b.ordinary && b.shares[number].getMaximum() >= heavyFraction/float64(len(b.receivers))
}

// placeHeavySlots takes them from the heaviest on. Each stays unless that gives its shard clearly more than its part of
// them, and another shard has less of the same resource. It returns their sum for each shard.
func (b *balancer) placeHeavySlots(heavy []int) []share {
	slices.SortStableFunc(heavy, func(left, right int) int {
		return cmp.Compare(b.shares[right].getMaximum(), b.shares[left].getMaximum())
	})
	placed, unplaced := make([]share, b.ownerCount), make([]float64, b.ownerCount)
	var total share
	for _, number := range heavy {
		unplaced[b.sources[number]] += b.shares[number].getMaximum()
		total = total.addShare(b.shares[number])
	}
	for _, number := range heavy {
		own, source := b.shares[number], b.sources[number]
		unplaced[source] -= own.getMaximum()
		computeCost := func(shard int) float64 { return own.computeDotProduct(placed[shard]) }
		target := slices.MinFunc(b.receivers, func(left, right int) int {
			return cmp.Or(cmp.Compare(computeCost(left), computeCost(right)), cmp.Compare(unplaced[left], unplaced[right]), right-left)
		})
		kept, count := placed[source].addShare(own), float64(len(b.receivers))
		fits := kept[0]*count <= total[0]+minImprovement && kept[1]*count <= total[1]+minImprovement
		if slices.Contains(b.receivers, source) && (fits || computeCost(source) <= (1+minImprovement)*computeCost(target)) {
			target = source
		}
		b.targets[number], placed[target] = target, placed[target].addShare(own)
	}
	return placed
}

// spreadLightSlots fills the receivers to one level. light is in ascending order.
func (b *balancer) spreadLightSlots(light []int, heavyTotals []share) {
	// A weight counts ordinary slots, in the resources that the light slots use: they cannot make up for any other.
	direction := b.ordinary
	for _, number := range light {
		direction = direction.addShare(b.shares[number])
	}
	computeWeight := func(s share) int {
		return int(math.Round(s.computeDotProduct(direction) / b.ordinary.computeDotProduct(direction)))
	}
	heavyWeights, surpluses := make([]int, b.ownerCount), make([]int, b.ownerCount)
	for shard, total := range heavyTotals {
		heavyWeights[shard] = computeWeight(total)
	}
	for _, number := range light {
		surpluses[b.sources[number]] += computeWeight(b.shares[number])
	}
	subtractQuotas(surpluses, heavyWeights, slices.Clone(b.receivers))

	// A source gives its highest slots, so that the reverse resize restores its ranges.
	leaving := make([][]int, b.ownerCount)
	for _, number := range slices.Backward(light) {
		if source, weight := b.sources[number], computeWeight(b.shares[number]); 2*surpluses[source] > weight || !slices.Contains(b.receivers, source) {
			leaving[source], surpluses[source] = append(leaving[source], number), surpluses[source]-weight
		}
	}
	target := b.receivers[0]
	for _, numbers := range leaving {
		for _, number := range slices.Backward(numbers) {
			weight := computeWeight(b.shares[number])
			if -2*surpluses[target] < weight {
				target = slices.MinFunc(b.receivers, func(left, right int) int { return surpluses[left] - surpluses[right] })
			}
			b.targets[number], surpluses[target] = target, surpluses[target]+weight
		}
	}
}

// subtractQuotas turns the light weight of each shard into what it must lose, which is negative if it must gain some.
func subtractQuotas(lightWeights, heavyWeights, receivers []int) {
	total := 0
	for shard, weight := range lightWeights {
		total += weight + heavyWeights[shard]
	}
	slices.SortStableFunc(receivers, func(left, right int) int { return heavyWeights[right] - heavyWeights[left] })
	for heavyWeights[receivers[0]] > total/len(receivers) {
		total, receivers = total-heavyWeights[receivers[0]], receivers[1:]
	}
	slices.SortStableFunc(receivers, func(left, right int) int { return lightWeights[right] - lightWeights[left] })
	for rank, shard := range receivers {
		lightWeights[shard] -= (total+len(receivers)-1-rank)/len(receivers) - heavyWeights[shard]
	}
}

// dropSmallMoves undoes moves, from the smallest on, while that takes no shard further than minImprovement of the mean from its
// plan. Each move has a fixed cost: passes over its source, a pause, and a new slot map on every node.
func (b *balancer) dropSmallMoves() {
	totals := map[[2]int]share{}
	for number, source := range b.sources {
		if route := [2]int{source, b.targets[number]}; route[0] != route[1] && slices.Contains(b.receivers, source) {
			totals[route] = totals[route].addShare(b.shares[number])
		}
	}
	routes := slices.SortedFunc(maps.Keys(totals), func(left, right [2]int) int {
		return cmp.Or(cmp.Compare(totals[left].getMaximum(), totals[right].getMaximum()), slices.Compare(left[:], right[:]))
	})
	deviations, isDropped, limit := make([]share, b.ownerCount), map[[2]int]bool{}, minImprovement/float64(len(b.receivers))
	for _, route := range routes {
		total := totals[route]
		source, target := deviations[route[0]].addShare(total), deviations[route[1]].addShare(share{-total[0], -total[1]})
		if isDropped[route] = source.getMaximum() <= limit && min(target[0], target[1]) >= -limit; isDropped[route] {
			deviations[route[0]], deviations[route[1]] = source, target
		}
	}
	for number, source := range b.sources {
		if isDropped[[2]int{source, b.targets[number]}] {
			b.targets[number] = source
		}
	}
}

// findPeak returns the highest size and the highest load of any shard. owners is indexed by slot.
func (b *balancer) findPeak(owners []int) (peak share) {
	totals := make([]share, b.ownerCount)
	for number, owner := range owners {
		totals[owner] = totals[owner].addShare(b.shares[number])
		peak = share{max(peak[0], totals[owner][0]), max(peak[1], totals[owner][1])}
	}
	return peak
}

func (b *balancer) listMoves() (moves []configuration.Move) {
	moved := map[[2]int]slot.Set{}
	for number, source := range b.sources {
		if route := [2]int{source, b.targets[number]}; route[0] != route[1] {
			moved[route] = moved[route].AppendRange(slot.Range{First: number, Last: number})
		}
	}
	for _, route := range slices.SortedFunc(maps.Keys(moved), func(left, right [2]int) int { return slices.Compare(left[:], right[:]) }) {
		moves = appendMoves(moves, route[0], route[1], moved[route])
	}
	return moves
}
