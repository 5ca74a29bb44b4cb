package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// The exactRankCount busiest keys have their exact Zipf weight. The other ranks are grouped in
	// ranges that grow by 1/rankRangeDivisor, with one weight per range.
	exactRankCount   = 16384
	rankRangeDivisor = 16
)

// rankRange is a run of ranks and the fraction of all requests that it receives.
type rankRange struct {
	first, count int
	weight       float64
}

// popularity is the distribution of requests over the keys of a keyspace.
type popularity struct {
	keys       *keyspace
	exactKeys  []keyID // by rank
	ranges     []rankRange
	tailWeight float64 // of the ranks beyond exactKeys
}

func newPopularity(keys *keyspace, options *Options) *popularity {
	p := &popularity{keys: keys}
	order := newPermutation(keys.keyCount, rand.New(rand.NewPCG(options.Seed, 0)))
	totalWeight := 0.0
	for rank := 0; rank < keys.keyCount; {
		count := 1
		if rank < exactRankCount {
			p.exactKeys = append(p.exactKeys, keys.getKeyByIndex(order.mapIndex(rank)))
		} else {
			count = min(rank/rankRangeDivisor, keys.keyCount-rank)
		}
		weight := float64(count) * math.Pow(float64(rank)+float64(count+1)/2, -options.ZipfExponent)
		p.ranges = append(p.ranges, rankRange{rank, count, weight})
		totalWeight += weight
		rank += count
	}
	hotKeyCount, hotFraction := min(options.HotKeyCount, keys.keyCount), options.HotFraction
	if hotKeyCount == 0 {
		hotFraction = 0
	}
	for index := range p.ranges {
		current := &p.ranges[index]
		current.weight *= (1 - hotFraction) / totalWeight
		if index < hotKeyCount {
			current.weight += hotFraction / float64(hotKeyCount)
		}
		if index >= len(p.exactKeys) {
			p.tailWeight += current.weight
		}
	}
	if options.HotSlotFraction > 0 {
		p.addHotSlot(options.HotSlotFraction)
	}
	return p
}

// addHotSlot gives fraction of all requests to the keys of the first column, as ranks before all others.
func (p *popularity) addHotSlot(fraction float64) {
	for index := range p.ranges {
		p.ranges[index].weight *= 1 - fraction
	}
	p.tailWeight *= 1 - fraction
	keys := make([]keyID, min(p.keys.countRows(0), maxHotKeyCount))
	for row := range keys {
		keys[row] = p.keys.getKey(0, row)
	}
	p.exactKeys = append(keys, p.exactKeys...)
	p.ranges = append(slices.Repeat([]rankRange{{count: 1, weight: fraction / float64(len(keys))}}, len(keys)), p.ranges...)
}

// getShardWeights returns the fraction of all requests that each shard receives.
func (p *popularity) getShardWeights() []float64 {
	weights := make([]float64, p.keys.shardCount)
	for rank, key := range p.exactKeys {
		weights[p.keys.getShard(key)] += p.ranges[rank].weight
	}
	for column, location := range p.keys.columns {
		weights[location.shard] += p.tailWeight * float64(p.keys.countRows(column)) / float64(p.keys.keyCount)
	}
	return weights
}

// sampler draws keys of a subset of the shards, in constant time, by the alias method.
type sampler struct {
	keys     *keyspace
	columns  []int // of the subset, ascending
	keyCount int   // of the subset
	order    permutation
	choices  []choice
}

// choice is one exact key if count is 0, and otherwise a range of ranks within the subset.
type choice struct {
	first, count uint32
	alias        uint32
	threshold    uint32 // a random number at or above it selects the alias
}

func (p *popularity) newSampler(hasShard func(shard int) bool, random *rand.Rand) *sampler {
	s := &sampler{keys: p.keys}
	for column, location := range p.keys.columns {
		if hasShard(int(location.shard)) {
			s.columns = append(s.columns, column)
			s.keyCount += p.keys.countRows(column)
		}
	}
	s.order = newPermutation(s.keyCount, random)
	keyFraction := float64(s.keyCount) / float64(p.keys.keyCount)
	var weights []float64
	for index, current := range p.ranges {
		if index >= len(p.exactKeys) {
			first := min(int(float64(current.first)*keyFraction), s.keyCount-1)
			count := min(max(int(float64(current.count)*keyFraction), 1), s.keyCount-first)
			s.choices = append(s.choices, choice{first: uint32(first), count: uint32(count)})
			weights = append(weights, current.weight*keyFraction)
		} else if key := p.exactKeys[index]; hasShard(p.keys.getShard(key)) {
			s.choices = append(s.choices, choice{first: uint32(key)})
			weights = append(weights, current.weight)
		}
	}
	assignAliases(s.choices, weights)
	return s
}

// assignAliases fills in alias and threshold so that each choice is drawn in proportion to its weight.
func assignAliases(choices []choice, weights []float64) {
	totalWeight := 0.0
	for _, weight := range weights {
		totalWeight += weight
	}
	var small, large []int
	classifyIndex := func(index int) {
		if weights[index] < 1 {
			small = append(small, index)
		} else {
			large = append(large, index)
		}
	}
	for index := range weights {
		choices[index].alias = uint32(index)
		weights[index] *= float64(len(weights)) / totalWeight
		classifyIndex(index)
	}
	for len(small) > 0 && len(large) > 0 {
		smallIndex, largeIndex := small[0], large[0]
		small, large = small[1:], large[1:]
		choices[smallIndex].alias = uint32(largeIndex)
		choices[smallIndex].threshold = uint32(weights[smallIndex] * math.MaxUint32)
		weights[largeIndex] -= 1 - weights[smallIndex]
		classifyIndex(largeIndex)
	}
}

func (s *sampler) drawKey(random *rand.Rand) keyID {
	number := random.Uint64()
	selected := &s.choices[(number>>32)*uint64(len(s.choices))>>32]
	if uint32(number) >= selected.threshold {
		selected = &s.choices[selected.alias]
	}
	if selected.count == 0 {
		return keyID(selected.first)
	}
	return s.getKeyByIndex(s.order.mapIndex(int(selected.first + random.Uint32N(selected.count))))
}

func (s *sampler) drawUniformKey(random *rand.Rand) keyID {
	return s.getKeyByIndex(random.IntN(s.keyCount))
}

func (s *sampler) getKeyByIndex(index int) keyID {
	return s.keys.getKey(s.columns[index%len(s.columns)], index/len(s.columns))
}

// permutation is a random affine bijection on the integers below size.
type permutation struct{ size, factor, offset uint64 }

func newPermutation(size int, random *rand.Rand) permutation {
	p := permutation{size: uint64(size), offset: random.Uint64N(uint64(size))}
	for computeGCD(p.factor, p.size) != 1 {
		p.factor = random.Uint64N(p.size)
	}
	return p
}

func (p permutation) mapIndex(index int) int {
	return int((uint64(index)*p.factor + p.offset) % p.size)
}

func computeGCD(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
