package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The expirySchedule costs memory and time for each distinct expiry time, so a record enters it only
// shortly before it expires. A live record is in the schedule exactly if its expiry time is below the
// bound of its block, and every such time is at most the horizon (journal/expiry-horizon.md).

// horizonDuration exceeds the longest interval between entries, so RunMaintenance schedules records before they are due.
const horizonDuration = 2 * time.Minute

// toBound keeps a saturated time apart from the bound of a block without expiry times.
func toBound(logTime raft.LogTime) raft.LogTime { return min(logTime, maxLogTime-1) }

// coverExpiry lowers the bound of the block of cell for a record that is stored there.
func (t *keyTable) coverExpiry(cell reference, expiry raft.LogTime) {
	if bound := toBound(expiry); bound > t.horizon && bound < t.bounds.getBound(cell) {
		t.bounds.setBound(cell, bound)
	}
}

func (t *keyTable) isScheduled(cell reference, expiry raft.LogTime) bool {
	return toBound(expiry) <= t.horizon && toBound(expiry) < t.bounds.getBound(cell)
}

// updateSchedule accounts for a live record with an expiry time that enters or leaves cell.
func (t *keyTable) updateSchedule(cell reference, expiry raft.LogTime, change totals) {
	t.expiring.addRecords(expiry, change.count)
	if t.isScheduled(cell, expiry) {
		t.schedule.addTotals(expiry, change)
	} else {
		t.unscheduledCount += change.count
	}
}

// moveExpiry accounts for a record that is about to move from source to target.
func (t *keyTable) moveExpiry(record *keyRecord, source, target reference) {
	if record.expiry == noExpiry || record.isExpired(t.now) {
		return
	}
	t.coverExpiry(target, record.expiry)
	if t.isScheduled(source, record.expiry) != t.isScheduled(target, record.expiry) {
		summary := t.summarizeCell(source, record)
		t.updateSchedule(source, record.expiry, summary.negateTotals())
		t.updateSchedule(target, record.expiry, summary)
	}
}

// visitDueRecords calls visit for the unscheduled records of block that expire by limit, and returns the
// bound of those that expire later.
func (t *keyTable) visitDueRecords(block reference, limit raft.LogTime, visit func(reference, keyRecord)) raft.LogTime {
	oldBound, newBound := t.bounds.getBound(block), maxLogTime
	var record keyRecord
	for offset := range min(boundFanout, t.cells.arrays[block.getClass()].cellCount-block.getPosition()) {
		cell := block + reference(offset)
		t.readRecord(cell, &record)
		if bound := toBound(record.expiry); bound > limit {
			newBound = min(newBound, bound)
		} else if bound >= oldBound && !t.large.isUnlinked(cell) {
			visit(cell, record)
		}
	}
	return newBound
}

// scheduleBlock schedules the records of one block whose bound is at most limit, and reports whether there was one.
func (t *keyTable) scheduleBlock(limit raft.LogTime) bool {
	block, found := t.bounds.findLastBlock(endOfCells, limit)
	if found {
		t.bounds.setBound(block, t.visitDueRecords(block, t.horizon, func(cell reference, record keyRecord) {
			t.schedule.addTotals(record.expiry, t.summarizeCell(cell, &record))
			t.unscheduledCount--
		}))
	}
	return found
}

func (t *keyTable) needsScheduling() bool { return t.bounds.getMinimum() <= t.horizon }

func (t *keyTable) advanceTime(now raft.LogTime) {
	t.horizon = toBound(computeExpiry(now, horizonDuration, 1))
	for t.scheduleBlock(toBound(now)) {
	}
	t.now = now
	expired := t.schedule.removeExpired(now, &t.expiring)
	t.live.addTotals(expired.negateTotals())
	t.expired.addTotals(expired)
}

// getNextExpiry returns a lower bound of the expiry times of the live records, or false if none has one.
func (t *keyTable) getNextExpiry() (raft.LogTime, bool) {
	next := maxLogTime
	if t.unscheduledCount > 0 {
		next = t.bounds.getMinimum()
	}
	if t.schedule.countGroups() > 0 {
		next = min(next, t.schedule.nextExpiry)
	}
	return next, t.unscheduledCount+t.schedule.countGroups() > 0
}
