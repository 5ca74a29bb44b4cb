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
	return newVersionedMap(shardCount, func(slot int) (int, uint64) { return findOwner(slot), 0 })
}

func newVersionedMap(shardCount int, findOwner func(slot int) (shard int, version uint64)) *Map {
	if shardCount < 1 || shardCount > Count {
		panic(fmt.Sprintf("shardCount %d must be between 1 and %d", shardCount, Count))
	}
	m := &Map{sets: make([]Set, shardCount)}
	for slot := range Count {
		shard, version := findOwner(slot)
		if last := len(m.runs) - 1; last >= 0 && m.runs[last].Shard == shard && m.runs[last].Version == version {
			m.runs[last].Last = slot
		} else {
			m.runs = append(m.runs, Run{Range{First: slot, Last: slot}, shard, version})
		}
		m.owners[slot] = uint16(shard)
	}
	for _, run := range m.runs {
		m.sets[run.Shard] = m.sets[run.Shard].AppendRange(run.Range)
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
