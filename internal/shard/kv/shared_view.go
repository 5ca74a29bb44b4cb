package kv

import (
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MaxSharedValueSize is the size of the largest value that a TableView returns.
const MaxSharedValueSize = 4000

// TableView reads the shared key table of another process, which may change it at any instant. It runs the
// owner's lookup code, which checks every position that it has read from the table. It is not safe for concurrent use.
type TableView struct {
	sharedHeader
	table  keyTable
	buffer []byte
	fence  atomic.Uint32
}

// SharedValue is the state of a key at an instant at which its owner had not given up Lease.
type SharedValue struct {
	// Value is valid until the next call of the TableView.
	Value   []byte
	IsFound bool
	Lease   raft.SharedLease
}

// NewTableView takes a mapping, which may be read-only, of the result of State.PublishKeys.
func NewTableView(memory []byte) (*TableView, error) {
	windowSize := (len(memory) - sharedHeaderSize) / (firstCellWindow + len(cellSizes))
	if windowSize < minCellSize || bits.OnesCount(uint(windowSize)) != 1 || len(memory) != ComputeSharedSize(windowSize) {
		return nil, fmt.Errorf("%d bytes is not the size of a shared key table", len(memory))
	}
	view := new(TableView)
	view.sharedHeader = view.table.attachWindows(memory)
	view.table.index.entries = viewEntries(&view.table.index.memory)
	return view, nil
}

// IsClosed reports whether the owner has freed the table.
func (v *TableView) IsClosed() bool { return v.word.IsClosed() }

// ReadValue fails if the table is unpublished, changing or damaged, if a pending entry may affect key, or if
// the value exceeds MaxSharedValueSize. It never waits.
func (v *TableView) ReadValue(key []byte) (result SharedValue, isValid bool) {
	sequence, _ := v.word.Load()
	if !isPublished(sequence) && !defect.SharedReadIgnoresLock {
		return result, false
	}
	published := *v.published
	if !v.adoptPublication(&published) || published.pendingKeys.mayContainKey(key) && !defect.SharedReadIgnoresPending {
		return result, false
	}
	lookup := v.table.findKey(key)
	if lookup.isLive && (len(lookup.record.value) > MaxSharedValueSize || lookup.record.isExpired(published.pendingTime)) {
		return result, false
	}
	v.buffer = append(v.buffer[:0], v.table.readValue(&lookup)...)
	// An atomic load alone would let a weakly ordered processor complete the loads above after it.
	v.fence.Store(0)
	if current, _ := v.word.Load(); current != sequence || v.table.isCorrupt || v.table.index.isCorrupt {
		return result, false
	}
	return SharedValue{Value: v.buffer, IsFound: lookup.isLive, Lease: published.lease}, true
}

// adoptPublication prepares the table for one lookup, and reports whether published is valid.
func (v *TableView) adoptPublication(published *publication) bool {
	table, index := &v.table, &v.table.index
	if published.checksum != published.computeChecksum() || published.depth > hashBits ||
		1<<published.depth > len(index.directoryWindow) || published.segmentSize > maxSegmentSize {
		return false
	}
	table.seed, table.isCorrupt, index.isCorrupt, index.directory = published.seed, false, false, nil
	table.now.setValue(published.now)
	index.depth.setValue(uint32(published.depth))
	if index.segmentSize.setValue(int(published.segmentSize)); published.segmentSize > 0 {
		index.directory = index.directoryWindow[:1<<published.depth]
	}
	return table.now.isIntact()
}
