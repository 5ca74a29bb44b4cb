package kv

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	cellsPerBound = 32
	// boundsPerStep take about as long to compare as the cells of one bound take to read.
	boundsPerStep = 2048
)

// deadlineBounds finds the records of a table that are due, with half a byte for each. It has a lower bound of the
// expiry times in each block of cellsPerBound cells. Only a pass of visitDueRecords raises a bound, so the bounds differ between
// replicas and never affect a result.
type deadlineBounds struct {
	// blocks is indexed by size class.
	blocks [][]mirrored[raft.LogTime]
	// earliest bounds all blocks. passEarliest bounds those that the pass has visited, and the records stored since it began.
	earliest, passEarliest mirrored[raft.LogTime]
	// The pass has yet to visit the first pendingClassCount classes, and the first pendingBlockCount blocks of the next.
	pendingClassCount, pendingBlockCount int
}

func newDeadlineBounds() *deadlineBounds {
	return &deadlineBounds{earliest: newMirrored[raft.LogTime](math.MaxInt64)}
}

// addRecord must be called when a record with expiry is stored in cell or moved there.
func (b *deadlineBounds) addRecord(cell reference, expiry raft.LogTime) {
	class, index := cell.getClass(), cell.getPosition()/cellsPerBound
	for len(b.blocks) <= class {
		b.blocks = append(b.blocks, nil)
	}
	for len(b.blocks[class]) <= index {
		b.blocks[class] = append(b.blocks[class], newMirrored[raft.LogTime](math.MaxInt64))
	}
	for _, bound := range [...]*mirrored[raft.LogTime]{&b.blocks[class][index], &b.earliest, &b.passEarliest} {
		bound.setValue(min(bound.value, expiry))
	}
}

// GetNextHoldDeadline returns a lower bound of the deadlines of the open holds, or false if there is none.
// A whole pass of VisitDueHolds that finds no hold raises the bound above its time.
func (s *State) GetNextHoldDeadline() (raft.LogTime, bool) {
	if s.holds.holdCount == 0 {
		return 0, false
	}
	bounds := s.holds.deadlines
	s.holds.isCorrupt = s.holds.isCorrupt || !bounds.earliest.isIntact() || !bounds.passEarliest.isIntact()
	return bounds.earliest.value, true
}

// VisitDueHolds makes one step of a pass over the holds, in some microseconds, and returns false if that was the last. It
// calls visit for the holds whose deadline is at most now. visit must not keep its arguments or use the holds of s.
func (s *State) VisitDueHolds(now raft.LogTime, visit func(key, holdID []byte, deadline raft.LogTime)) (hasMore bool) {
	t := &s.holds
	return t.visitDueRecords(now, func(node *keyRecord) {
		owner, isValid := getOwner(node.key)
		isValid = isValid && (s.servesKey(owner) || defect.Move == defect.HoldExpiryIgnoresOwnership)
		for _, entry := range t.readEntries(node) {
			if isValid && entry.deadline <= now {
				visit(owner, entry.id.unpackID(&t.uuidText), entry.deadline)
			}
		}
	})
}

// visitDueRecords makes one step of a pass, which runs from the last cell to the first. The removal of a record moves
// the last cell into its gap, so the expiries that follow from a pass move no record that it has yet to visit.
func (t *keyTable) visitDueRecords(now raft.LogTime, visit func(*keyRecord)) (hasMore bool) {
	bounds := t.deadlines
	if !bounds.isInPass() {
		bounds.pendingClassCount = len(bounds.blocks)
		bounds.passEarliest.setValue(math.MaxInt64)
	}
	for remaining := boundsPerStep; remaining > 0 && bounds.isInPass(); remaining-- {
		if bounds.pendingBlockCount == 0 {
			bounds.pendingClassCount--
			bounds.pendingBlockCount = len(bounds.blocks[bounds.pendingClassCount])
			continue
		}
		bounds.pendingBlockCount--
		bound := &bounds.blocks[bounds.pendingClassCount][bounds.pendingBlockCount]
		if t.isCorrupt = t.isCorrupt || !bound.isIntact(); bound.value <= now {
			bound.setValue(t.visitBlock(bounds.pendingClassCount, bounds.pendingBlockCount, now, visit))
			remaining = 0
		}
		bounds.passEarliest.setValue(min(bounds.passEarliest.value, bound.value))
	}
	if !bounds.isInPass() {
		bounds.earliest.setValue(bounds.passEarliest.value)
	}
	return bounds.isInPass()
}

func (b *deadlineBounds) isInPass() bool { return b.pendingClassCount+b.pendingBlockCount > 0 }

// visitBlock visits the due records of a block, and returns its earliest expiry time.
func (t *keyTable) visitBlock(class, index int, now raft.LogTime, visit func(*keyRecord)) (earliest raft.LogTime) {
	earliest = math.MaxInt64
	record := &t.dueRecord
	for position := min((index+1)*cellsPerBound, t.cells.arrays[class].cellCount) - 1; position >= index*cellsPerBound; position-- {
		if t.readVerifiedRecord(newCellReference(class, position), record); record.expiry != noExpiry {
			earliest = min(earliest, record.expiry)
		}
		if record.isExpired(now) {
			visit(record)
		}
	}
	return earliest
}
