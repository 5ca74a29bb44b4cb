package slot

import (
	"fmt"
	"iter"
)

// Map is an immutable assignment of every slot to one shard. A shard may own any set of slots, or none.
type Map struct {
	owners [Count]uint16
	sets   []Set // by shard
	runs   []Run
}

// NewEvenMap returns the map of a new cluster: shard n owns the nth of shardCount ranges, whose sizes differ
// by at most one. shardCount must be between 1 and Count.
func NewEvenMap(shardCount int) *Map {
	return NewMap(shardCount, func(slot int) int { return ((slot+1)*shardCount - 1) / Count })
}

// NewMap assigns each slot to findOwner(slot), which must be less than shardCount.
func NewMap(shardCount int, findOwner func(slot int) int) *Map {
	var runs []Run
	for slot := range Count {
		runs = appendRun(runs, Run{Range: Range{First: slot, Last: slot}, Shard: findOwner(slot)})
	}
	return newMapOfRuns(shardCount, runs)
}

func newMapOfRuns(shardCount int, runs []Run) *Map {
	if shardCount < 1 || shardCount > Count {
		panic(fmt.Sprintf("shardCount %d must be between 1 and %d", shardCount, Count))
	}
	m := &Map{sets: make([]Set, shardCount), runs: runs}
	for _, run := range runs {
		m.sets[run.Shard] = m.sets[run.Shard].AppendRange(run.Range)
		owners := m.owners[run.First : run.Last+1]
		for index := range owners {
			owners[index] = uint16(run.Shard)
		}
	}
	return m
}

// CountShards includes the shards without slots.
func (m *Map) CountShards() int { return len(m.sets) }

// FindShard returns the shard that owns slot.
func (m *Map) FindShard(slot int) int { return int(m.owners[slot]) }

// FindKeyShard returns the shard that owns the slot of key.
func (m *Map) FindKeyShard(key []byte) int { return m.FindShard(ComputeSlot(key)) }

// GetSlots returns the slots of shard. The caller must not modify them.
func (m *Map) GetSlots(shard int) Set { return m.sets[shard] }

// IterateRanges yields each maximal range with one owner, and that shard, in slot order.
func (m *Map) IterateRanges() iter.Seq2[Range, int] {
	return func(yield func(Range, int) bool) {
		for first := 0; first < Count; {
			shard := m.FindShard(first)
			slots := m.sets[shard][m.sets[shard].findRange(first)]
			if !yield(slots, shard) {
				return
			}
			first = slots.Last + 1
		}
	}
}
