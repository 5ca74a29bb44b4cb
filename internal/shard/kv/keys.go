package kv

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// keyTable maps keys to values. An expired record stays stored, but invisible, until it is
// overwritten or swept.
type keyTable struct {
	seed  hashSeed
	now   raft.LogTime
	index hashIndex
	cells cellStore
	large largeCells

	// live and expired partition the stored records.
	live, expired totals
	isSweeping    bool
	sweepCursor   reference

	// schedule holds the live records that expire soon, and bounds locates the unscheduledCount others that expire.
	schedule         expirySchedule
	bounds           expiryBounds
	unscheduledCount int
	horizon          raft.LogTime
	expiring         expiryTotals

	// snapshot, if not nil, must see every cell before it changes.
	snapshot *keySnapshot
	scratch  []byte
}

// keyLookup is the result of a search. It is valid until the table changes.
type keyLookup struct {
	hash keyHash
	// cell and record are set if isStored.
	cell             reference
	record           keyRecord
	isStored, isLive bool
}

// getVisible returns the value and the expiry time of a live key, and otherwise zero values.
func (l *keyLookup) getVisible() (value []byte, expiry raft.LogTime) {
	if !l.isLive {
		return nil, noExpiry
	}
	return l.record.value, l.record.expiry
}

func (l *keyLookup) hasValue(expected []byte) bool {
	return l.isLive && bytes.Equal(l.record.value, expected)
}

func (t *keyTable) readRecord(cell reference, record *keyRecord) {
	if !record.decodeRecord(t.cells.getCell(cell)) {
		panic(fmt.Sprintf("kv: cell %d of size class %d holds no valid record", cell.getPosition(), cell.getClass()))
	}
}

func (t *keyTable) findKey(key []byte) keyLookup {
	return t.findHashedKey(key, t.seed.computeHash(key))
}

func (t *keyTable) findHashedKey(key []byte, hash keyHash) (lookup keyLookup) {
	lookup.hash = hash
	for cell := range t.index.findReferences(lookup.hash) {
		if t.readRecord(cell, &lookup.record); bytes.Equal(lookup.record.key, key) {
			lookup.cell, lookup.isStored, lookup.isLive = cell, true, !lookup.record.isExpired(t.now)
			break
		}
	}
	return lookup
}

// putRecord stores a record. lookup is the result of find for key. value may alias the old record.
func (t *keyTable) putRecord(lookup *keyLookup, key, value []byte, expiry raft.LogTime) {
	t.putGenerationRecord(lookup, key, value, expiry, noGeneration)
}

// putGenerationRecord is putRecord for a balance that may have been charged.
func (t *keyTable) putGenerationRecord(lookup *keyLookup, key, value []byte, expiry raft.LogTime, balanceGeneration generation) {
	t.scratch = appendKeyRecord(t.scratch[:0], key, value, expiry, balanceGeneration)
	class := findSizeClass(len(t.scratch))
	cell := lookup.cell
	if lookup.isStored && cell.getClass() == class {
		t.retireRecord(lookup)
		t.snapshot.preserveRecord(cell, &lookup.record)
	} else {
		if lookup.isStored {
			t.removeRecord(lookup)
		}
		cell = t.addCell(lookup.hash, class)
	}
	t.storeRecord(cell, t.scratch, expiry)
}

func (t *keyTable) addCell(hash keyHash, class int) reference {
	t.beginWrite()
	cell, found := t.large.findUnlinked(class)
	if found {
		t.claimUnlinkedCell(cell)
	} else {
		cell = t.cells.allocateCell(class)
	}
	t.index.insertEntry(newIndexEntry(hash, cell))
	return cell
}

// storeRecord fills a new or retired cell.
func (t *keyTable) storeRecord(cell reference, encoded []byte, expiry raft.LogTime) {
	copy(t.cells.getCell(cell), encoded)
	record := keyRecord{expiry: expiry, encoded: encoded}
	t.coverExpiry(cell, expiry)
	summary := summarizeRecord(&record)
	if cell.isLarge() {
		t.large.getCell(cell).hash = summary.hash
	}
	t.updateTotals(cell, &record, summary)
}

// removeRecord deletes a stored record.
func (t *keyTable) removeRecord(lookup *keyLookup) {
	t.retireRecord(lookup)
	t.index.removeEntry(newIndexEntry(lookup.hash, lookup.cell))
	if lookup.cell.isLarge() {
		t.large.addUnlinked(lookup.cell)
		return
	}
	t.snapshot.preserveRecord(lookup.cell, &lookup.record)
	t.freeCell(lookup.cell)
}

// freeCell moves the last record of its size class into cell, which is unused.
func (t *keyTable) freeCell(cell reference) {
	t.beginWrite()
	class := cell.getClass()
	if last := t.cells.getLastCell(class); last != cell {
		var moved keyRecord
		t.readRecord(last, &moved)
		t.snapshot.preserveRecord(last, &moved)
		t.moveExpiry(&moved, last, cell)
		t.index.replaceReference(t.seed.computeHash(moved.key), last, cell)
		copy(t.cells.getCell(cell), moved.encoded)
		if cell.isLarge() {
			*t.large.getCell(cell) = *t.large.getCell(last)
		}
	}
	t.cells.releaseLastCell(class)
}

// retireRecord subtracts a stored record from the totals.
func (t *keyTable) retireRecord(lookup *keyLookup) {
	t.beginWrite()
	t.updateTotals(lookup.cell, &lookup.record, t.summarizeCell(lookup.cell, &lookup.record).negateTotals())
}

// summarizeCell is summarizeRecord for a stored record, in constant time.
func (t *keyTable) summarizeCell(cell reference, record *keyRecord) totals {
	if cell.isLarge() {
		return totals{count: 1, size: int64(len(record.encoded)), hash: t.large.getCell(cell).hash}
	}
	return summarizeRecord(record)
}

func summarizeRecord(record *keyRecord) totals {
	return totals{count: 1, size: int64(len(record.encoded)), hash: xxhash.Sum64(record.encoded)}
}

func (t *keyTable) updateTotals(cell reference, record *keyRecord, change totals) {
	if record.isExpired(t.now) {
		t.expired.addTotals(change)
		return
	}
	t.live.addTotals(change)
	if record.expiry != noExpiry {
		t.updateSchedule(cell, record.expiry, change)
	}
}

// needsSweep reports whether a pass over the cells is in progress or worthwhile. The ratio
// bounds both the wasted memory and the work for each freed byte.
func (t *keyTable) needsSweep() bool {
	const liveToExpiredRatio = 32
	return t.expired.count > 0 && (t.isSweeping || t.expired.size*liveToExpiredRatio >= t.live.size)
}

// bytesPerUnit converts a unit of budget, the work of about one random memory access, to bytes of sequential access.
const bytesPerUnit = 512

// sweepExpired frees expired records.
func (t *keyTable) sweepExpired(budget int) {
	const inspectionCost, removalCost = 64, 3 * bytesPerUnit
	for remaining := budget * bytesPerUnit; remaining > 0 && t.needsSweep(); remaining -= inspectionCost {
		class, position := t.sweepCursor.getClass(), t.sweepCursor.getPosition()
		t.isSweeping = class < len(t.cells.arrays)
		switch {
		case !t.isSweeping:
			t.sweepCursor = 0
		case position >= t.cells.arrays[class].cellCount:
			t.sweepCursor = newCellReference(class+1, 0)
		default:
			lookup := keyLookup{cell: t.sweepCursor}
			if t.readRecord(lookup.cell, &lookup.record); lookup.record.isExpired(t.now) && !t.large.isUnlinked(lookup.cell) {
				lookup.hash = t.seed.computeHash(lookup.record.key)
				t.removeRecord(&lookup)
				remaining -= removalCost + min(cellSizes[class], minLargeSize)
			} else {
				t.sweepCursor++
			}
		}
	}
	t.isSweeping = t.isSweeping && t.expired.count > 0
}

// runMaintenance makes one step of the sweep and of the scheduling, and reports whether either has more to do.
func (t *keyTable) runMaintenance(budget int) (hasMore bool) {
	const blockCost = boundFanout / 2
	t.sweepExpired(budget)
	for ; budget > 0 && t.scheduleBlock(t.horizon); budget -= blockCost {
	}
	t.freeUnlinkedCells(budget * bytesPerUnit)
	return t.needsSweep() || t.needsScheduling() || t.large.unlinkedSize > 0
}

func (t *keyTable) beginSweep() { t.isSweeping = t.expired.count > 0 }

func (t *keyTable) getMemoryUsage() int64 {
	return t.index.getMemoryUsage() + t.cells.memoryUsage - t.large.unlinkedSize + t.schedule.getMemoryUsage()
}

func (t *keyTable) freeMemory() {
	shared := t.index.shared
	t.beginWrite()
	t.index.freeMemory()
	t.cells.freeMemory()
	shared.freeMemory()
}
