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

// expiryGroup summarizes the keys with one expiry time.
type expiryGroup struct {
	expiry raft.LogTime
	totals
}

// expirySchedule holds a group for each future expiry time. Any number of keys thus expire
// together in constant time, and their memory is freed later. The zero value is empty.
type expirySchedule struct {
	groups *btree.BTreeG[expiryGroup]
	// nextExpiry is a lower bound of the expiry times of the groups.
	nextExpiry raft.LogTime
	expiring   expiryTotals
}

// addTotals adds change, which may be negative, to the group of expiry.
func (s *expirySchedule) addTotals(expiry raft.LogTime, change totals) {
	if s.groups == nil {
		const degree = 16
		s.groups = btree.NewG(degree, func(left, right expiryGroup) bool { return left.expiry < right.expiry })
	}
	if s.groups.Len() == 0 || expiry < s.nextExpiry {
		s.nextExpiry = expiry
	}
	group, _ := s.groups.Get(expiryGroup{expiry: expiry})
	group.expiry = expiry
	group.addTotals(change)
	s.expiring.addRecords(expiry, change.count)
	if group.count == 0 {
		s.groups.Delete(group)
	} else {
		s.groups.ReplaceOrInsert(group)
	}
}

// removeExpired removes the groups that have expired at now, and returns their sum.
func (s *expirySchedule) removeExpired(now raft.LogTime) (expired totals) {
	for s.countGroups() > 0 && s.nextExpiry <= now {
		group, _ := s.groups.Min()
		if s.nextExpiry = group.expiry; group.expiry <= now {
			s.groups.DeleteMin()
			expired.addTotals(group.totals)
			s.expiring.addRecords(group.expiry, -group.count)
		}
	}
	return expired
}

func (s *expirySchedule) countGroups() int {
	if s.groups == nil {
		return 0
	}
	return s.groups.Len()
}

func (s *expirySchedule) getMemoryUsage() int64 {
	const groupSize = 64 // 32 bytes, in tree nodes that are at least half full
	return int64(s.countGroups()) * groupSize
}

// GetExpiryMemoryUsage returns the part of GetMemoryUsage that grows with the number of distinct expiry times.
func (s *State) GetExpiryMemoryUsage() int64 { return s.keys.schedule.getMemoryUsage() }

// IsExpireAllowed reports whether encoded, a value of AppendCommand, is an OpExpire that fits the memory. Without
// hasSpace it must add no expiry time, or one of the few within maxShortTTL, after which it frees memory.
func (s *State) IsExpireAllowed(encoded []byte, hasSpace bool) bool {
	const maxShortTTL = 10 * time.Second
	var command Command
	if DecodeCommand(encoded, &command) != nil || command.Op != OpExpire || command.Validate() != nil {
		return false
	}
	lookup := s.keys.findKey(command.Keys[0])
	if hasSpace || !lookup.isLive || command.TTL <= maxShortTTL {
		return true
	}
	if lookup.record.expiry == noExpiry {
		return command.ExpireFlags&(ExpireIfVolatile|ExpireIfGreater) != 0 // These conditions fail.
	}
	group, _ := s.keys.schedule.groups.Get(expiryGroup{expiry: lookup.record.expiry})
	return group.count == 1
}
