package kv

import (
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// TableView reads the shared key table of another process, which may change it at any instant. It runs the
// owner's lookup code, which checks every position that it has read from the table. It is not safe for concurrent use.
type TableView struct {
	sharedHeader
	table keyTable
	// adopted is a verified copy of the publication of adoptedSequence, unless that is 0.
	adopted         publication
	adoptedSequence uint64
	fence           atomic.Uint32
	// adoptedSlots is a copy of the served slots with adoptedSlotsChecksum, or nil.
	adoptedSlots         *slotBitmap
	adoptedSlotsChecksum uint64
}

// SharedValue is a private copy of the record of a string key, if IsFound.
type SharedValue struct {
	record  keyRecord
	IsFound bool
}

// GetValue returns nil unless IsFound.
func (v *SharedValue) GetValue() []byte { return v.record.value }

// GetBalance is State.GetBalance.
func (v *SharedValue) GetBalance() (Balance, ResultKind) {
	lookup := keyLookup{record: v.record, isLive: v.IsFound}
	balance, found := lookup.readBalance()
	if found != outcomeApproved {
		return balance, found.getErrorKind()
	}
	return balance, ResultBalance
}

// SharedValues collects the results of TableView.ReadValues. The zero value is empty.
type SharedValues struct {
	Values []SharedValue
	data   []byte
}

// GetSize returns the total size of the records in bytes.
func (s *SharedValues) GetSize() int { return len(s.data) }

// ClearValues invalidates Values.
func (s *SharedValues) ClearValues() { s.Values, s.data = s.Values[:0], s.data[:0] }

func (s *SharedValues) appendCopy(record *keyRecord) {
	start := len(s.data)
	s.data = append(s.data, record.encoded...)
	valueStart := len(s.data) - len(record.value)
	s.Values = append(s.Values, SharedValue{IsFound: true, record: keyRecord{
		encoded: s.data[start:], key: s.data[valueStart-len(record.key) : valueStart], value: s.data[valueStart:], descriptor: record.descriptor, expiry: record.expiry,
	}})
}

// ViewStatus is the outcome of TableView.ReadValues.
type ViewStatus uint8

const (
	// ViewCurrent means that the values and GetPublished describe one instant, at which no pending entry affected the keys.
	ViewCurrent ViewStatus = iota
	// ViewProposed is ViewCurrent, except that an entry that the service may commit could affect a key.
	ViewProposed
	// ViewPending is ViewCurrent, except that a pending entry may have affected a key.
	ViewPending
	// ViewLocked means that the table was unpublished or changing.
	ViewLocked
	// ViewUnsupported means that a key is no string or in a slot that is not served, or that the records are too large or damaged.
	ViewUnsupported
)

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

// IsSuspended reports whether the owner has called SuspendKeys since its last publication.
func (v *TableView) IsSuspended() bool { return v.suspended.Load() }

// LoadSequence returns a number that changes with every publication and withdrawal.
func (v *TableView) LoadSequence() uint64 {
	sequence, _ := v.word.Load()
	return sequence
}

// GetPublished is valid from a ReadValues that returns at most ViewPending until the next.
func (v *TableView) GetPublished() *PublishedState { return &v.adopted.PublishedState }

// ReadValues appends one value for each of keys to output, unless their records exceed maxSize bytes together. After
// ViewLocked or ViewUnsupported, the appended values are meaningless. It never waits.
func (v *TableView) ReadValues(keys [][]byte, maxSize int, output *SharedValues) ViewStatus {
	sequence := v.LoadSequence()
	if !isPublished(sequence) && !defect.SharedReadIgnoresLock || !v.adoptPublication(sequence) {
		return ViewLocked
	}
	status := v.copyRecords(keys, maxSize, output)
	// An atomic load alone would let a weakly ordered processor complete the loads above after it.
	v.fence.Store(0)
	switch {
	case v.LoadSequence() != sequence:
		return ViewLocked
	case v.table.isCorrupt || v.table.index.isCorrupt:
		return ViewUnsupported
	}
	return status
}

func (v *TableView) copyRecords(keys [][]byte, maxSize int, output *SharedValues) (status ViewStatus) {
	v.table.isCorrupt, v.table.index.isCorrupt = !v.table.now.isIntact(), false
	published := &v.adopted
	for _, key := range keys {
		if published.servedChecksum != 0 && !v.servesSlot(slot.ComputeSlot(key)) {
			return ViewUnsupported
		}
		lookup := v.table.findKey(key)
		if published.CommitIndex > published.AppliedIndex && published.pending.mayAffectKey(key, &lookup) {
			status = ViewPending
		} else if published.DelegatedIndex > published.CommitIndex && published.proposed.mayAffectKey(key, &lookup) {
			status = max(status, ViewProposed)
		}
		if !lookup.isLive {
			output.Values = append(output.Values, SharedValue{})
			continue
		}
		if maxSize -= len(lookup.record.encoded); maxSize < 0 || valueType(lookup.record.descriptor/attributeSizeLimit) != typeString {
			return ViewUnsupported
		}
		v.table.readValue(&lookup)
		output.appendCopy(&lookup.record)
	}
	return status
}

// MayServeSlot returns whether a recent publication has served a slot, or else defaultValue. It is only a hint.
func (v *TableView) MayServeSlot(number int, defaultValue bool) bool {
	if v.ReadValues(nil, 0, nil) == ViewCurrent && v.adopted.servedChecksum != 0 {
		return v.servesSlot(number)
	}
	if v.adoptedSlots != nil {
		return v.adoptedSlots.containsSlot(number)
	}
	return defaultValue
}

// servesSlot also returns false if the header's slots do not belong to the adopted publication.
func (v *TableView) servesSlot(number int) bool {
	if v.adoptedSlotsChecksum != v.adopted.servedChecksum {
		v.adoptedSlots = new(*v.served)
		v.adoptedSlotsChecksum = v.adoptedSlots.computeChecksum()
	}
	return v.adoptedSlotsChecksum == v.adopted.servedChecksum && v.adoptedSlots.containsSlot(number)
}

// adoptPublication prepares the table for lookups, and reports whether the publication is valid. It may be that of a
// later sequence, but sequences never repeat, so the caller's second load then fails.
func (v *TableView) adoptPublication(sequence uint64) bool {
	if sequence == v.adoptedSequence {
		return sequence != 0
	}
	table, index, published := &v.table, &v.table.index, &v.adopted
	*published, v.adoptedSequence = *v.published, 0
	if published.checksum != published.computeChecksum() || published.depth > hashBits ||
		1<<published.depth > len(index.directoryWindow) || published.segmentSize > maxSegmentSize {
		return false
	}
	table.seed, index.directory, v.adoptedSequence = published.seed, nil, sequence
	table.now.setValue(published.now)
	index.depth.setValue(uint32(published.depth))
	if index.segmentSize.setValue(int(published.segmentSize)); published.segmentSize > 0 {
		index.directory = index.directoryWindow[:1<<published.depth]
	}
	return true
}

// ViewPrefetchCount is the capacity of a ViewPrefetcher.
const ViewPrefetchCount = prefetchBatchSize

// ViewPrefetcher overlaps the cache misses of lookups in any number of views. The zero value is empty.
type ViewPrefetcher struct {
	tables [ViewPrefetchCount]*keyTable
	hashes [ViewPrefetchCount]keyHash
	count  int
}

// AddKey adds a lookup to the next LoadRecords.
func (p *ViewPrefetcher) AddKey(view *TableView, key []byte) {
	p.tables[p.count], p.hashes[p.count] = &view.table, view.table.seed.computeHash(key)
	p.count++
}

// LoadRecords loads the index entries, and then the records, and empties p. The tables may change meanwhile.
func (p *ViewPrefetcher) LoadRecords() {
	var addresses prefetchList
	for index, table := range p.tables[:p.count] {
		table.index.isCorrupt = false
		addresses.addHome(&table.index, p.hashes[index])
	}
	addresses.loadAll()
	for index, table := range p.tables[:p.count] {
		for target := range table.index.findReferences(p.hashes[index]) {
			if cell := table.cells.getCell(target); cell != nil {
				addresses.addPair(&cell[0], &cell[min(len(cell), cacheLineSize)-1])
			}
			break
		}
	}
	addresses.loadAll()
	p.count = 0
}
