package kv

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// The keys of a State can be in shared memory, where a View in another process reads them. Each table has a
// range of that memory, and in it a fixed offset for each region, so a region grows in place.

// The regions of a table. Those of the size classes follow the others.
const (
	headerRegion = iota
	directoryRegion
	entryRegion
	firstCellRegion
	regionCount = firstCellRegion + 1<<(referenceBits-positionBits)
)

const (
	maxRegionSize  = 8 * MaxMemoryUsage
	tableRangeSize = regionCount * maxRegionSize
	// tableRangeCount exceeds the number of states that a node serves, loads, receives and frees at once.
	tableRangeCount = 64
	// SharedMemorySize is the size of a SharedMemory. Its first range holds no table, and is left to the caller.
	SharedMemorySize = tableRangeCount * tableRangeSize
)

// SharedMemory is the part of shm.SparseFile that tables use.
type SharedMemory interface {
	MapRange(offset int64, size int, previous []byte) ([]byte, error)
	UnmapRange(data []byte) error
	FreeRange(offset, size int64) error
}

// TableID identifies a table of an Arena. It is never 0 and never reused.
type TableID uint64

func (id TableID) getOffset(regionNumber int) int64 {
	return int64(id%tableRangeCount)*tableRangeSize + int64(regionNumber)*maxRegionSize
}

// Arena assigns the ranges of a SharedMemory to tables. It is safe for concurrent use.
type Arena struct {
	memory     SharedMemory
	mutex      sync.Mutex
	usedRanges uint64
	tableCount uint64
}

// NewArena requires memory to be zero beyond its first range.
func NewArena(memory SharedMemory) *Arena { return &Arena{memory: memory, usedRanges: 1} }

func (a *Arena) allocateTable() TableID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	number := uint64(bits.TrailingZeros64(^a.usedRanges))
	if number == tableRangeCount {
		panic(fmt.Sprintf("kv: all %d ranges of the shared memory hold a table", tableRangeCount))
	}
	a.usedRanges |= 1 << number
	a.tableCount++
	return TableID(a.tableCount*tableRangeCount + number)
}

// freeTable also frees the pages that the torn reads of a View have touched.
func (a *Arena) freeTable(id TableID) {
	checkMemoryCall("fallocate", tableRangeSize, a.memory.FreeRange(id.getOffset(0), tableRangeSize))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedRanges &^= 1 << (id % tableRangeCount)
}

// tableLayout is what a lookup needs besides the regions.
type tableLayout struct {
	seed        hashSeed
	now         raft.LogTime
	depth       uint32
	segmentSize int
	regionSizes [regionCount]int
}

// tableHeader is the content of headerRegion.
type tableHeader struct {
	// sequence is a sequence lock. It is odd while the table may be read, so a new or freed table may not.
	sequence atomic.Uint64
	layout   tableLayout
}

const tableHeaderSize = int(unsafe.Sizeof(tableHeader{}))

func viewHeader(memory *region) *tableHeader { return &viewElements[tableHeader](memory)[0] }

// sharedTable is the writer's state of a table in shared memory. That of a private table is nil.
type sharedTable struct {
	arena *Arena
	// id is 0 until the table needs memory.
	id          TableID
	header      region
	isPublished bool
}

// growRegion is memory.growMemory for the region with the given number.
func (t *sharedTable) growRegion(memory *region, number, size int) {
	if t != nil && memory.data == nil {
		if t.id == 0 {
			t.id = t.arena.allocateTable()
		}
		memory.shared, memory.offset = t.arena.memory, t.id.getOffset(number)
	}
	memory.growMemory(size)
}

// beginWrite precedes every change that a View could see. The table is then unreadable until PublishKeys.
func (t *keyTable) beginWrite() {
	if shared := t.index.shared; shared != nil && shared.isPublished {
		shared.isPublished = false
		viewHeader(&shared.header).sequence.Add(1)
		shm.Fence()
	}
}

func (t *sharedTable) freeMemory() {
	if t != nil && t.id != 0 {
		t.header.freeMemory()
		t.arena.freeTable(t.id)
		t.id = 0
	}
}

// ShareKeys makes the empty state s store its keys in arena, also after Close.
func (s *State) ShareKeys(arena *Arena) { s.keys.setShared(&sharedTable{arena: arena}) }

func (t *keyTable) setShared(shared *sharedTable) { t.index.shared, t.cells.shared = shared, shared }

// GetTableID requires ShareKeys.
func (s *State) GetTableID() TableID {
	shared := s.keys.index.shared
	shared.growRegion(&shared.header, headerRegion, tableHeaderSize)
	return shared.id
}

// PublishKeys lets views read the table until its next change, and reports whether they could not before.
// It requires GetTableID.
func (s *State) PublishKeys() (isChanged bool) {
	table, shared := &s.keys, s.keys.index.shared
	if shared.isPublished {
		return false
	}
	header := viewHeader(&shared.header)
	layout := &header.layout
	layout.seed, layout.now, layout.depth, layout.segmentSize = table.seed, table.now, table.index.depth, table.index.segmentSize
	layout.regionSizes[directoryRegion], layout.regionSizes[entryRegion] = len(table.index.directoryMemory.data), len(table.index.memory.data)
	for class := range table.cells.arrays {
		layout.regionSizes[firstCellRegion+class] = len(table.cells.arrays[class].memory.data)
	}
	header.sequence.Add(1)
	shared.isPublished = true
	return true
}
