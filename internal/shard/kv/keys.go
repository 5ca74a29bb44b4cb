package kv

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// keyTable maps keys to values. An expired record stays stored, but invisible, until it is
// overwritten, swept or removed by OpExpireKeys.
type keyTable struct {
	seed  hashSeed
	now   mirrored[raft.LogTime]
	index hashIndex
	cells cellStore

	// live, expired and retained partition the stored records. A record that has expired after retentionStart is retained.
	live, expired, retained totals
	retentionStart          mirrored[raft.LogTime]
	schedule                expirySchedule
	// isUnscheduled is true in a holdTable, whose records log time does not expire.
	isUnscheduled bool
	// deadlines is nil unless commands remove the records that are due.
	deadlines *deadlineBounds
	// dueRecord is reused by visitDueRecords.
	dueRecord   keyRecord
	isSweeping  bool
	sweepCursor reference

	// slotCounters is empty unless slots are moving or await a purge or a reassignment.
	slotCounters []*slotKeyCounter
	// snapshot, if not nil, and exports must see every cell before it changes.
	snapshot *keySnapshot
	exports  []*tableExport
	scratch  []byte
	fields   fieldCache
	// hasUndeclaredAttributes is that of State.HasUndeclaredAttributes.
	hasUndeclaredAttributes bool
	// isCorrupt is set by the first checksum mismatch.
	isCorrupt bool
	// checksumUsage is the part of getMemoryUsage that the checksums cause.
	checksumUsage int64
	// sharing is nil unless other processes may read the table. lockReaders must precede every change of a cell or the index.
	sharing *tableSharing
}

// keyLookup is the result of a search. It is valid until the table changes.
type keyLookup struct {
	hash keyHash
	// cell and record are set if isStored.
	cell             reference
	record           keyRecord
	isStored, isLive bool
	// ignoresExtendedAttributes is the hasUndeclaredAttributes of the table.
	ignoresExtendedAttributes bool
}

// getVisible returns the value and the expiry time of a live key, and otherwise zero values.
// A large value is unverified until readValue or retireRecord.
func (l *keyLookup) getVisible() (value []byte, expiry raft.LogTime) {
	if !l.isLive {
		return nil, noExpiry
	}
	return l.record.value, l.record.expiry
}

func (t *keyTable) hasValue(lookup *keyLookup, expected []byte) bool {
	return lookup.isLive && len(lookup.record.value) == len(expected) && bytes.Equal(t.readValue(lookup), expected)
}

// readRecord yields an empty record if the cell cannot be decoded.
func (t *keyTable) readRecord(cell reference, record *keyRecord) {
	if !record.decodeRecord(t.cells.getCell(cell)) {
		*record, t.isCorrupt = keyRecord{}, true
	}
}

func (t *keyTable) findKey(key []byte) keyLookup {
	return t.findHashedKey(key, t.seed.computeHash(key))
}

func (t *keyTable) findHashedKey(key []byte, hash keyHash) (lookup keyLookup) {
	lookup.hash, lookup.ignoresExtendedAttributes = hash, t.hasUndeclaredAttributes
	for cell := range t.index.findReferences(lookup.hash) {
		if t.readVerifiedRecord(cell, &lookup.record); bytes.Equal(lookup.record.key, key) {
			lookup.cell, lookup.isStored, lookup.isLive = cell, true, !lookup.record.isExpired(t.now.value)
			break
		}
		t.isCorrupt = t.isCorrupt || t.seed.computeHash(lookup.record.key) != hash
	}
	return lookup
}

// putRecord stores a record. lookup is the result of find for key. contents may alias the old record.
func (t *keyTable) putRecord(lookup *keyLookup, key []byte, contents *keyContents) {
	t.scratch = appendKeyRecord(t.scratch[:0], key, contents)
	valueStart := len(t.scratch) - len(contents.value)
	record := keyRecord{
		key: t.scratch[valueStart-len(key) : valueStart], value: t.scratch[valueStart:],
		expiry: contents.expiry, encoded: t.scratch, descriptor: contents.computeDescriptor(),
	}
	class := record.findCellClass()
	cell := lookup.cell
	if lookup.isStored && cell.getClass() == class {
		t.retireRecord(lookup)
	} else {
		if lookup.isStored {
			t.removeRecord(lookup)
		}
		cell = t.addCell(lookup.hash, class)
	}
	t.storeRecord(cell, &record)
}

func (t *keyTable) addCell(hash keyHash, class int) reference {
	t.lockReaders()
	cell := t.cells.allocateCell(class)
	t.index.insertEntry(newIndexEntry(hash, cell))
	return cell
}

// storeRecord fills a new or retired cell.
func (t *keyTable) storeRecord(cell reference, record *keyRecord) {
	t.cells.changeCount++
	summary := summarizeRecord(record)
	record.writeCell(t.cells.getCell(cell), summary.hash)
	t.checksumUsage += record.computeChecksumUsage(cell)
	t.updateTotals(cell, record, summary)
}

// removeRecord deletes a stored record, and moves the last record of its size class into the gap.
func (t *keyTable) removeRecord(lookup *keyLookup) {
	t.retireRecord(lookup)
	t.index.removeEntry(newIndexEntry(lookup.hash, lookup.cell))
	class := lookup.cell.getClass()
	if last := t.cells.getLastCell(class); last != lookup.cell {
		var moved keyRecord
		t.readRecord(last, &moved)
		t.preserveRecord(last, &moved)
		t.index.replaceReference(t.seed.computeHash(moved.key), last, lookup.cell)
		if cursor := t.schedule.refillCursor.value; lookup.cell < cursor && cursor <= last {
			t.refillWithRecord(&moved)
		}
		for _, counter := range t.slotCounters {
			if lookup.cell < counter.cursor && counter.cursor <= last {
				counter.countRecord(&moved, t.now.value, 1)
			}
		}
		if t.deadlines != nil && moved.expiry != noExpiry {
			t.deadlines.addRecord(lookup.cell, moved.expiry)
		}
		copy(t.cells.getCell(lookup.cell), t.cells.getCell(last))
	}
	t.cells.releaseLastCell(class)
}

// retireRecord prepares a stored record for being overwritten.
func (t *keyTable) retireRecord(lookup *keyLookup) {
	t.lockReaders()
	t.preserveRecord(lookup.cell, &lookup.record)
	t.fields.forgetRecord(&lookup.record)
	summary := summarizeRecord(&lookup.record)
	t.verifyChecksum(lookup.cell, checksumSize, summary.hash)
	t.checksumUsage -= lookup.record.computeChecksumUsage(lookup.cell)
	t.updateTotals(lookup.cell, &lookup.record, summary.negateTotals())
}

func summarizeRecord(record *keyRecord) totals {
	return totals{count: 1, size: int64(len(record.encoded)), hash: xxhash.Sum64(record.encoded)}
}

func (t *keyTable) updateTotals(cell reference, record *keyRecord, change totals) {
	for _, counter := range t.slotCounters {
		if cell < counter.cursor {
			counter.countRecord(record, t.now.value, change.count)
		}
	}
	if record.expiry != noExpiry && t.deadlines != nil && change.count > 0 {
		t.deadlines.addRecord(cell, record.expiry)
	}
	switch {
	case record.expiry == noExpiry || t.isUnscheduled:
		t.live.addTotals(change)
	case record.expiry > t.now.value:
		t.live.addTotals(change)
		t.schedule.addTotals(cell, record.expiry, change, t.computeMaxGroupCount())
	case record.expiry > t.retentionStart.value:
		t.retained.addTotals(change)
	default:
		t.expired.addTotals(change)
	}
}

func (t *keyTable) advanceTime(now raft.LogTime) {
	t.lockReaders()
	if now > t.schedule.horizon.value && t.schedule.isRefilling {
		t.refillSchedule(math.MaxInt)
	}
	t.now.setValue(now)
	for _, counter := range t.slotCounters {
		counter.subtractExpired(now)
	}
	t.markExpired(t.schedule.removeExpired(now))
	// Only a step of log time over half of the groups leaves no time for a refill in the background.
	if now > t.schedule.horizon.value {
		t.refillSchedule(math.MaxInt)
	}
}

func (t *keyTable) markExpired(expired totals) {
	t.live.addTotals(expired.negateTotals())
	if t.now.value > t.retentionStart.value {
		t.retained.addTotals(expired)
	} else {
		t.expired.addTotals(expired)
	}
}

// needsSweep reports whether a pass over the cells is in progress or worthwhile. The ratio
// bounds both the wasted memory and the work for each freed byte.
func (t *keyTable) needsSweep() bool {
	const liveToExpiredRatio = 32
	return t.expired.count > 0 && (t.isSweeping || t.expired.size*liveToExpiredRatio >= t.live.size)
}

// The work of a pass over the cells is counted in bytes of sequential access. A unit of budget is about one random access.
const bytesPerBudgetUnit, inspectionCost, removalCost = 512, 64, 3 * 512

// sweepExpired frees expired records.
func (t *keyTable) sweepExpired(budget int) {
	for remaining := budget * bytesPerBudgetUnit; remaining > 0 && t.needsSweep(); remaining -= inspectionCost {
		class, position := t.sweepCursor.getClass(), t.sweepCursor.getPosition()
		t.isSweeping = class < len(t.cells.arrays)
		switch {
		case !t.isSweeping:
			t.sweepCursor = 0
		case position >= t.cells.arrays[class].cellCount:
			t.sweepCursor = newCellReference(class+1, 0)
		default:
			lookup := keyLookup{cell: t.sweepCursor}
			if t.readVerifiedRecord(lookup.cell, &lookup.record); lookup.record.isExpired(t.getSweepTime()) {
				lookup.hash = t.seed.computeHash(lookup.record.key)
				t.removeRecord(&lookup)
				remaining -= removalCost + cellSizes[class]
			} else {
				t.sweepCursor++
			}
		}
	}
	t.isSweeping = t.isSweeping && t.expired.count > 0
}

func (t *keyTable) getMemoryUsage() int64 {
	return t.index.getMemoryUsage() + t.cells.memoryUsage + t.schedule.getMemoryUsage()
}

func (t *keyTable) freeMemory() {
	t.index.freeMemory()
	t.cells.freeMemory()
}
