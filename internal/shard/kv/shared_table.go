package kv

import (
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A shared key table lives in one sparse SharedMemory (journal/shared-memory-reads.md):
//
//	header      a grant.Word, a publication, a flag, and at its end a slotBitmap
//	window 0    the directory of the index
//	window 1    the entries of the index
//	window 2+c  the cells of size class c
//
// The position of the word is a sequence lock. It is odd while the publication describes the table and holds a
// lease, and even otherwise. A change of this layout, or of that of the index or a record, takes a new message kind in package sharedread.
const (
	sharedHeaderSize = releaseSize
	firstCellWindow  = 2
)

// SharedMemory is zeroed memory that other processes can map.
type SharedMemory interface {
	GetBytes() []byte
	Close()
}

// ComputeSharedSize returns the size of a SharedMemory whose windows have windowSize bytes, a power of two.
// A table that outgrows a window moves it to private memory, and is no longer published.
func ComputeSharedSize(windowSize int) int {
	return sharedHeaderSize + (firstCellWindow+len(cellSizes))*windowSize
}

// publication holds what a reader needs besides the windows.
type publication struct {
	checksum           uint64
	seed               hashSeed
	depth, segmentSize uint64
	// now is the log time of the table.
	now raft.LogTime
	// servedChecksum is that of the slotBitmap in the header, or 0 if the State has no slot table.
	servedChecksum uint64
	// pending covers the entries up to CommitIndex, and proposed those from there to DelegatedIndex.
	pending, proposed entrySummary
	PublishedState
}

// PublishedState is the Raft state that a table reflects.
type PublishedState struct {
	Lease raft.SharedLease
	// The entries after AppliedIndex, up to CommitIndex, are pending.
	AppliedIndex, CommitIndex raft.Index
	// The service of GrantID, unless that is 0, may commit the entries up to DelegatedIndex without the node.
	GrantID        raft.GrantID
	DelegatedIndex raft.Index
}

// entrySummary is the published form of PendingEntries.
type entrySummary struct {
	keys     pendingFilter
	lastTime raft.LogTime
}

func summarizeEntries(entries PendingEntries, previousIndex raft.Index) (summary entrySummary) {
	if summary.lastTime = entries.LastTime; entries.Keys != nil {
		summary.keys = entries.Keys.buildFilter(previousIndex)
	}
	return summary
}

func (s *entrySummary) mayAffectKey(key []byte, lookup *keyLookup) bool {
	return s.keys.mayContainKey(key) || lookup.isLive && lookup.record.isExpired(s.lastTime)
}

func (p *publication) computeChecksum() uint64 {
	return xxhash.Sum64(viewBytes(p)[unsafe.Sizeof(p.checksum):])
}

// sharedHeader points into a SharedMemory.
type sharedHeader struct {
	word      *grant.Word
	published *publication
	// suspended is set while the node has no lease. It is only a hint that readers need not wait for the lock.
	suspended *atomic.Bool
	served    *slotBitmap
}

// attachWindows makes the empty table t use memory.
func (t *keyTable) attachWindows(memory []byte) sharedHeader {
	windowSize := (len(memory) - sharedHeaderSize) / (firstCellWindow + len(cellSizes))
	getWindow := func(number int) region {
		return region{data: memory[sharedHeaderSize+number*windowSize:][:windowSize:windowSize], isWindow: true}
	}
	t.index.directoryWindow = unsafe.Slice((*segmentPointer)(unsafe.Pointer(&getWindow(0).data[0])), windowSize/int(unsafe.Sizeof(segmentPointer{})))
	t.index.memory, t.cells.arrays = getWindow(1), make([]cellArray, len(cellSizes))
	for class := range t.cells.arrays {
		t.cells.arrays[class].memory = getWindow(firstCellWindow + class)
	}
	return sharedHeader{
		grant.GetWord(memory, 0), (*publication)(unsafe.Pointer(&memory[grant.WordSize])),
		(*atomic.Bool)(unsafe.Pointer(&memory[grant.WordSize+unsafe.Sizeof(publication{})])),
		(*slotBitmap)(unsafe.Pointer(&memory[sharedHeaderSize-unsafe.Sizeof(slotBitmap{})])),
	}
}

func (t *keyTable) fitsWindows() bool {
	for class := range t.cells.arrays {
		if !t.cells.arrays[class].memory.isWindow {
			return false
		}
	}
	return t.index.memory.isWindow && len(t.index.directory) <= len(t.index.directoryWindow)
}

// tableSharing is the writer's side of a shared table.
type tableSharing struct {
	allocate func() SharedMemory
	// memory is nil until the first change or publication.
	memory SharedMemory
	sharedHeader
	sequence uint64
}

func isPublished(sequence uint64) bool { return sequence%2 == 1 }

func (s *tableSharing) advanceSequence() {
	s.word.Publish(s.sequence, s.sequence+1)
	s.sequence++
	// The load also keeps a weakly ordered processor from making later stores visible before the new sequence.
	if actual, _ := s.word.Load(); actual != s.sequence {
		s.word.Close()
	}
}

func (s *tableSharing) releaseMemory() {
	if s != nil && s.memory != nil {
		s.word.Close()
		s.memory.Close()
		*s = tableSharing{allocate: s.allocate}
	}
}

// ShareKeys makes the empty state s keep its keys in the result of allocate. If that is nil, they stay private.
func (s *State) ShareKeys(allocate func() SharedMemory) {
	s.keys.sharing = &tableSharing{allocate: allocate}
}

// lockReaders makes every TableView fail until the next PublishKeys.
func (t *keyTable) lockReaders() {
	if t.sharing != nil {
		t.lockSharedTable()
	}
}

func (t *keyTable) lockSharedTable() {
	switch sharing := t.sharing; {
	case isPublished(sharing.sequence):
		sharing.advanceSequence()
	case sharing.memory == nil:
		if sharing.memory = sharing.allocate(); sharing.memory == nil {
			t.sharing = nil
		} else {
			sharing.sharedHeader = t.attachWindows(sharing.memory.GetBytes())
		}
	}
}

// WithdrawKeys ends the effect of PublishKeys, as every change of a key does.
func (s *State) WithdrawKeys() { s.keys.lockReaders() }

// SuspendKeys is WithdrawKeys for a time that readers should not wait for.
func (s *State) SuspendKeys() {
	if s.keys.lockReaders(); s.keys.sharing != nil && !s.keys.sharing.suspended.Load() {
		s.keys.sharing.suspended.Store(true)
	}
}

// PendingEntries describes a range of entries that are not applied. The zero value means none.
type PendingEntries struct {
	// Keys holds exactly those entries.
	Keys     *PendingKeys
	LastTime raft.LogTime
}

// PublishKeys lets each TableView read, under state.Lease, the keys that pending, and proposed once committed, do not affect. It returns the
// memory for NewTableView, or nil if the keys are private.
func (s *State) PublishKeys(state PublishedState, pending, proposed PendingEntries) SharedMemory {
	t := &s.keys
	next := publication{
		seed: t.seed, depth: uint64(t.index.depth.value), segmentSize: uint64(t.index.segmentSize.value),
		now: t.now.value, PublishedState: state,
		pending: summarizeEntries(pending, state.AppliedIndex), proposed: summarizeEntries(proposed, state.CommitIndex),
	}
	if s.slots != nil {
		next.servedChecksum = s.slots.servedChecksum
	}
	next.checksum = next.computeChecksum()
	if sharing := t.sharing; sharing != nil && isPublished(sharing.sequence) && *sharing.published == next {
		return sharing.memory
	}
	if t.lockReaders(); t.sharing == nil || !t.fitsWindows() || !t.index.depth.isIntact() || !t.index.segmentSize.isIntact() {
		return nil
	}
	if s.slots != nil && t.sharing.published.servedChecksum != next.servedChecksum {
		*t.sharing.served = s.slots.served
	}
	*t.sharing.published = next
	if t.sharing.advanceSequence(); t.sharing.suspended.Load() {
		t.sharing.suspended.Store(false)
	}
	return t.sharing.memory
}
