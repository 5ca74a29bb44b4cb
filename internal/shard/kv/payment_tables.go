package kv

import (
	"math"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A sealed set lives as long as its last record. So a payment that is pinned, or that lasts far beyond the retention because
// its hold did, is stored in State.longPayments, which is never sealed. No key is in both tables.

// longRetentionFactor times the retention is the greatest lifetime of a record that a command adds to State.payments.
const longRetentionFactor = 2

func (s *State) isLongExpiry(expiry raft.LogTime) bool {
	return s.isPinningEnabled() && s.retention > 0 && s.retention < math.MaxInt64/longRetentionFactor &&
		expiry > s.computeRequestExpiry(longRetentionFactor*s.retention)
}

func (s *State) listPaymentTables() [2]*keyTable { return [...]*keyTable{s.payments, &s.longPayments} }

func (s *State) selectPaymentTable(expiry raft.LogTime, isLong bool) *keyTable {
	if isLong || expiry == noExpiry {
		return &s.longPayments
	}
	return s.payments
}

func (s *State) putPaymentRecord(key, encoded []byte, expiry raft.LogTime, isLong bool) {
	table := s.selectPaymentTable(expiry, isLong)
	if previous, lookup := s.findPaymentRecord(key); previous == table {
		table.putRecord(&lookup, key, &keyContents{value: encoded, expiry: expiry})
		return
	}
	s.removePaymentRecord(key)
	table.putRecord(new(table.findKey(key)), key, &keyContents{value: encoded, expiry: expiry})
}

// findPaymentRecord returns State.payments unless key is stored in State.longPayments.
func (s *State) findPaymentRecord(key []byte) (*keyTable, keyLookup) {
	hash := s.payments.seed.computeHash(key)
	if s.longPayments.cells.cellCount > 0 {
		if lookup := s.longPayments.findHashedKey(key, hash); lookup.isStored {
			return &s.longPayments, lookup
		}
	}
	return s.payments, s.payments.findHashedKey(key, hash)
}

func (s *State) removePaymentRecord(key []byte) {
	if table, lookup := s.findPaymentRecord(key); lookup.isStored {
		table.removeRecord(&lookup)
	}
}
