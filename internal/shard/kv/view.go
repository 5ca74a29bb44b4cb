package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// View reads the keys that a State in another process shares. That process may change them at any time, so a
// lookup can return anything, or panic on a bounds check. Its result counts only if IsUnchanged holds afterwards.
type View struct {
	memory SharedMemory
	id     TableID
	header region
	// sequence is that of the header when state was last updated, or 0.
	sequence uint64
	state    State
}

// NewView returns a view of the tables in memory, which it never writes.
func NewView(memory SharedMemory) *View { return &View{memory: memory} }

// BeginRead returns the table id as a State that supports only GetValue, GetTTL and prefetching. It returns
// nil while the table is being written, or if it cannot be mapped.
func (v *View) BeginRead(id TableID) *State {
	if id != v.id {
		v.Close()
		v.id = id
	}
	if !v.mapRegion(&v.header, headerRegion, tableHeaderSize) {
		return nil
	}
	sequence := viewHeader(&v.header).sequence.Load()
	if sequence%2 == 0 {
		return nil
	}
	if sequence != v.sequence {
		v.sequence = sequence
		if layout := viewHeader(&v.header).layout; !v.IsUnchanged() || !v.applyLayout(&layout) {
			v.sequence = 0
			return nil
		}
	}
	return &v.state
}

func (v *View) applyLayout(layout *tableLayout) (isMapped bool) {
	table, index := &v.state.keys, &v.state.keys.index
	isMapped = v.mapRegion(&index.directoryMemory, directoryRegion, layout.regionSizes[directoryRegion]) &&
		v.mapRegion(&index.memory, entryRegion, layout.regionSizes[entryRegion])
	for class, size := range layout.regionSizes[firstCellRegion:] {
		if size > 0 {
			isMapped = isMapped && v.mapRegion(&table.cells.getArray(class).memory, firstCellRegion+class, size)
		}
	}
	table.seed, table.now, index.depth, index.segmentSize = layout.seed, layout.now, layout.depth, layout.segmentSize
	index.directory, index.entries = viewElements[segmentPointer](&index.directoryMemory), viewElements[indexEntry](&index.memory)
	return isMapped
}

func (v *View) mapRegion(memory *region, number, size int) (isMapped bool) {
	if size > len(memory.data) {
		data, err := v.memory.MapRange(v.id.getOffset(number), size, memory.data)
		if err != nil {
			return false
		}
		memory.shared, memory.data = v.memory, data
	}
	return true
}

// IsUnchanged reports whether the table has been constant since the last BeginRead, which returned it.
func (v *View) IsUnchanged() bool {
	shm.Fence()
	return viewHeader(&v.header).sequence.Load() == v.sequence
}

// ExpiresBy is State.ExpiresBy for the result of BeginRead.
func (v *View) ExpiresBy(key []byte, limit raft.LogTime) bool {
	return v.state.keys.expiresBy(key, limit)
}

// Close unmaps the table. The view stays usable.
func (v *View) Close() {
	v.state.keys.index.freeMemory()
	v.state.keys.cells.freeMemory()
	v.header.freeMemory()
	v.id, v.sequence = 0, 0
}
