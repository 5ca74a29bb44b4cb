package kv

import "math"

// The schedule has groups only up to its horizon. Before log time gets there, a pass over the cells, the refill,
// adds the next groups (journal/bugs/expire-exceeds-memory-limit.md).

// computeMaxGroupCount limits the schedule to 1/16 of the cells, and a refill to 2 KiB of cells for each group that it adds.
func (t *keyTable) computeMaxGroupCount() int {
	const minGroupCount, cellBytesPerGroup = 2, 1024
	return minGroupCount + int(t.cells.memoryUsage/cellBytesPerGroup)
}

func (t *keyTable) needsRefill() bool {
	s := &t.schedule
	return s.isRefilling || s.hasUnscheduledKeys() && s.countGroups() < t.computeMaxGroupCount()/2
}

// refillSchedule works on a refill, if one is due, until it has cost maxCost.
func (t *keyTable) refillSchedule(maxCost int) {
	s := &t.schedule
	if !t.needsRefill() {
		return
	}
	if !s.isRefilling {
		s.isRefilling = true
		s.refillHorizon.setValue(math.MaxInt64)
	}
	var record keyRecord
	for remaining := maxCost; remaining > 0 && s.isRefilling; remaining -= inspectionCost {
		switch cell := s.refillCursor.value; {
		case cell.getClass() >= len(t.cells.arrays):
			s.setHorizon(s.refillHorizon.value)
		case cell.getPosition() >= t.cells.arrays[cell.getClass()].cellCount:
			s.refillCursor.setValue(newCellReference(cell.getClass()+1, 0))
		default:
			t.readVerifiedRecord(cell, &record)
			remaining -= t.refillWithRecord(&record)
			s.refillCursor.setValue(cell + 1)
		}
	}
}

// refillWithRecord must be called once for each record that comes to lie before the cursor of the refill.
func (t *keyTable) refillWithRecord(record *keyRecord) (cost int) {
	switch s := &t.schedule; {
	case record.expiry <= s.horizon.value || record.expiry > s.refillHorizon.value:
		return 0
	case record.isExpired(t.now.value):
		s.expiring.addRecords(record.expiry, -1)
		s.addUnscheduledCount(-1)
		t.markExpired(summarizeRecord(record))
	default:
		s.addToGroup(record.expiry, summarizeRecord(record), t.computeMaxGroupCount())
	}
	return removalCost + len(record.encoded)
}
