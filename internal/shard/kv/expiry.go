package kv

import (
	"math"
	"time"

	"github.com/google/btree"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// computeExpiry returns now+duration, rounded up to a multiple of granularity. It saturates.
func computeExpiry(now raft.LogTime, duration, granularity time.Duration) raft.LogTime {
	unit := uint64(granularity)
	exact := min(uint64(now)+uint64(duration), math.MaxInt64)
	return raft.LogTime(min((exact+unit-1)/unit*unit, math.MaxInt64))
}

// totals summarizes a set of records. Every field is a sum, so a subset can be subtracted
// without visiting its records.
type totals struct {
	count int
	size  int64
	hash  uint64
}

func (t *totals) addTotals(other totals) {
	t.count += other.count
	t.size += other.size
	t.hash += other.hash
}

func (t totals) negateTotals() totals { return totals{count: -t.count, size: -t.size, hash: -t.hash} }

func (t totals) computeChecksum() uint64 { return uint64(t.count) ^ uint64(t.size) ^ t.hash }

// expiryGroup summarizes the keys with one expiry time.
type expiryGroup struct {
	expiry mirrored[raft.LogTime]
	totals
	checksum uint64
}

// expirySchedule holds a group for each of the earliest future expiry times. Any number of keys thus expire
// together in constant time, and their memory is freed later.
type expirySchedule struct {
	groups *btree.BTreeG[expiryGroup]
	// nextExpiry is a lower bound of the expiry times of the groups.
	nextExpiry mirrored[raft.LogTime]
	// expiring covers all live keys with an expiry time. unscheduledCount of them are in no group.
	expiring         expiryTotals
	unscheduledCount mirrored[int]

	// A live key is in a group if it expires by horizon, or by refillHorizon if its cell precedes refillCursor (expiry_refill.go).
	horizon, refillHorizon mirrored[raft.LogTime]
	refillCursor           mirrored[reference]
	isRefilling            bool
	hasCorruptGroup        bool
}

func (s *expirySchedule) isIntact() bool {
	return !s.hasCorruptGroup && s.nextExpiry.isIntact() && s.unscheduledCount.isIntact() &&
		s.horizon.isIntact() && s.refillHorizon.isIntact() && s.refillCursor.isIntact()
}

func (s *expirySchedule) hasUnscheduledKeys() bool {
	return s.unscheduledCount.value > 0
}

// setHorizon ends a refill. All live keys that expire by horizon must be in groups.
func (s *expirySchedule) setHorizon(horizon raft.LogTime) {
	s.horizon.setValue(horizon)
	s.refillCursor.setValue(0)
	s.isRefilling = false
}

// addTotals adds change, which may be negative, for the live key in cell.
func (s *expirySchedule) addTotals(cell reference, expiry raft.LogTime, change totals, maxGroupCount int) {
	if !s.hasUnscheduledKeys() {
		s.setHorizon(math.MaxInt64)
	}
	s.expiring.addRecords(expiry, change.count)
	s.addUnscheduledCount(change.count)
	if expiry <= s.horizon.value || cell < s.refillCursor.value && expiry <= s.refillHorizon.value {
		s.addToGroup(expiry, change, maxGroupCount)
	}
}

// addToGroup drops the last group, and lowers the horizons, if there are then more than maxGroupCount.
func (s *expirySchedule) addToGroup(expiry raft.LogTime, change totals, maxGroupCount int) {
	if s.groups == nil {
		const degree = 16
		s.groups = btree.NewG(degree, func(left, right expiryGroup) bool {
			if !left.expiry.isIntact() || !right.expiry.isIntact() {
				s.hasCorruptGroup = true
			}
			return left.expiry.value < right.expiry.value
		})
	}
	if s.groups.Len() == 0 || expiry < s.nextExpiry.value {
		s.nextExpiry.setValue(expiry)
	}
	group := s.verifyGroup(s.groups.Get(expiryGroup{expiry: newMirrored(expiry)}))
	group.addTotals(change)
	group.expiry, group.checksum = newMirrored(expiry), group.computeChecksum()
	s.addUnscheduledCount(-change.count)
	if group.count == 0 {
		s.groups.Delete(group)
	} else {
		s.groups.ReplaceOrInsert(group)
	}
	if s.groups.Len() > maxGroupCount {
		last := s.verifyGroup(s.groups.DeleteMax())
		s.addUnscheduledCount(last.count)
		s.refillHorizon.setValue(last.expiry.value - 1)
		s.horizon.setValue(min(s.horizon.value, s.refillHorizon.value))
	}
}

func (s *expirySchedule) addUnscheduledCount(count int) {
	s.unscheduledCount.setValue(s.unscheduledCount.value + count)
}

// verifyGroup takes the results of a method of the tree.
func (s *expirySchedule) verifyGroup(group expiryGroup, found bool) expiryGroup {
	if found && (!group.expiry.isIntact() || group.checksum != group.computeChecksum()) {
		s.hasCorruptGroup = true
	}
	return group
}

// removeExpired removes the groups that have expired at now, and returns their sum.
func (s *expirySchedule) removeExpired(now raft.LogTime) (expired totals) {
	for s.countGroups() > 0 && s.nextExpiry.value <= now {
		group := s.verifyGroup(s.groups.Min())
		if s.nextExpiry.setValue(group.expiry.value); group.expiry.value <= now {
			s.groups.DeleteMin()
			expired.addTotals(group.totals)
			s.expiring.addRecords(group.expiry.value, -group.count)
		}
	}
	return expired
}

// getNextExpiry returns a lower bound of the expiry times of all live keys.
func (s *expirySchedule) getNextExpiry() (expiry raft.LogTime, found bool) {
	if s.hasUnscheduledKeys() && (s.countGroups() == 0 || s.nextExpiry.value > s.horizon.value) {
		return s.horizon.value + 1, true
	}
	return s.nextExpiry.value, s.countGroups() > 0
}

func (s *expirySchedule) countGroups() int {
	if s.groups == nil {
		return 0
	}
	return s.groups.Len()
}

func (s *expirySchedule) getMemoryUsage() int64 {
	const groupSize = 64 // 32 bytes without the checksums, in tree nodes that are at least half full
	return int64(s.countGroups()) * groupSize
}
