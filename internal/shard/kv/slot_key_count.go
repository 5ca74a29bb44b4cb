package kv

import (
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// endOfCells exceeds the reference of every cell.
const endOfCells reference = math.MaxUint64

// slotKeyCounter counts the live keys of slots that are not served, or are being exported (journal/clients-during-moves.md).
// It is no part of the replicated state.
type slotKeyCounter struct {
	slots slot.Set
	// keyCount covers the cells before cursor, which a pass advances to endOfCells.
	cursor   reference
	keyCount int
	// expiries partitions those of the keys that have an expiry time.
	expiries *btree.BTreeG[expiryCount]
}

type expiryCount struct {
	expiry   raft.LogTime
	keyCount int
}

// countRecord adds change, which may be negative, if record is a live key of c.slots.
func (c *slotKeyCounter) countRecord(record *keyRecord, now raft.LogTime, change int) {
	if record.isExpired(now) || !c.slots.Contains(slot.ComputeSlot(record.key)) {
		return
	}
	if c.keyCount += change; record.expiry == noExpiry {
		return
	}
	if group, _ := c.expiries.Delete(expiryCount{expiry: record.expiry}); group.keyCount+change != 0 {
		c.expiries.ReplaceOrInsert(expiryCount{record.expiry, group.keyCount + change})
	}
}

func (c *slotKeyCounter) subtractExpired(now raft.LogTime) {
	for group, found := c.expiries.Min(); found && group.expiry <= now; group, found = c.expiries.Min() {
		c.expiries.DeleteMin()
		c.keyCount -= group.keyCount
	}
}

// continuePass visits at most maxCellCount cells of table.
func (c *slotKeyCounter) continuePass(table *keyTable, maxCellCount int) (isComplete bool) {
	var record keyRecord
	for remaining := maxCellCount; remaining > 0 && c.cursor != endOfCells; remaining-- {
		switch class := c.cursor.getClass(); {
		case class >= len(table.cells.arrays):
			c.cursor = endOfCells
		case c.cursor.getPosition() >= table.cells.arrays[class].cellCount:
			c.cursor = newCellReference(class+1, 0)
		default:
			table.readVerifiedRecord(c.cursor, &record)
			c.countRecord(&record, table.now.value, 1)
			c.cursor++
		}
	}
	return c.cursor == endOfCells
}

// listUnservedSlots returns the slots that may have records, and are not served.
func (t *slotTable) listUnservedSlots() slot.Set {
	return t.ListSlots(SlotImporting, SlotReleased, SlotDisabled, SlotPurging)
}

// updateSlotCounters makes the counters partition the unserved slots and the exported ones. Those of a move are
// thus counted before their release.
func (s *State) updateSlotCounters() {
	t, previous := s.slots, s.keys.slotCounters
	sets := []slot.Set{t.listUnservedSlots()}
	if t.Move.Phase == PhaseExporting {
		sets = append(sets, t.Move.Slots)
	}
	s.keys.slotCounters = nil
	for _, uncounted := range sets {
		for _, counter := range previous {
			if uncounted.ContainsAll(counter.slots) {
				s.keys.slotCounters, uncounted = append(s.keys.slotCounters, counter), uncounted.ComputeDifference(counter.slots)
			}
		}
		if len(uncounted) == 0 {
			continue
		}
		const degree = 16
		counter := &slotKeyCounter{slots: uncounted, expiries: btree.NewG(degree, func(left, right expiryCount) bool { return left.expiry < right.expiry })}
		if isNewImport := t.Move.Phase == PhaseCopying && t.Move.ChunkCount == 0 && slices.Equal(uncounted, t.Move.Slots); isNewImport || s.keys.cells.cellCount == 0 {
			counter.cursor = endOfCells
		}
		s.keys.slotCounters = append(s.keys.slotCounters, counter)
	}
}

// ContinueSlotCounts works on the first incomplete pass for some tens of microseconds. Only a leader needs that.
func (s *State) ContinueSlotCounts() (hasMore bool) {
	const maxCellCount = 512
	return slices.ContainsFunc(s.keys.slotCounters, func(counter *slotKeyCounter) bool { return !counter.continuePass(&s.keys, maxCellCount) })
}

// CountServedKeys is CountKeys for the served slots. If ContinueSlotCounts has yet to count the others, each call continues that
// for some milliseconds, and isKnown is false until it is complete. The caller must call CheckIntegrity.
func (s *State) CountServedKeys() (keyCount int, isKnown bool) {
	const maxCellCount = 1 << 16
	keyCount = s.CountKeys()
	for _, counter := range s.keys.slotCounters {
		if s.slots.servesSlot(counter.slots[0].First) {
			continue
		}
		if !counter.continuePass(&s.keys, maxCellCount) {
			return 0, false
		}
		keyCount -= counter.keyCount
	}
	return keyCount, true
}
