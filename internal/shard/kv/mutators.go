package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A command changes the replicated state only through the five methods of this file, so an observer of changes needs no
// code for any command. Restores and the sweeps of expired records use the tables directly: they change nothing visible.

// putKey creates or overwrites a key. lookup is the result of findKey for key. contents may alias the old record.
func (s *State) putKey(lookup *keyLookup, key []byte, contents *keyContents) {
	s.changes.recordChange(key)
	s.keys.putRecord(lookup, key, contents)
}

// deleteKey deletes a live key.
func (s *State) deleteKey(lookup *keyLookup) {
	s.changes.recordChange(lookup.record.key)
	s.keys.removeRecord(lookup)
}

// putRequest remembers a debit or a credit until expiry.
func (s *State) putRequest(r *request, expiry raft.LogTime) { s.requests.addRequest(r, expiry) }

// putHold creates or overwrites an open hold.
func (s *State) putHold(hold *storedPayment) {
	s.encoding = appendPayment(s.encoding[:0], &hold.payment, hold.owner)
	s.holds.putEntry(hold.owner, hold.digest.getPosition(), hold.id, holdEntry{deadline: hold.expiry, payment: s.encoding})
}

// putPayment remembers a request that is no open hold for at least retention. If it was an open hold, that ends.
func (s *State) putPayment(stored *storedPayment, retention time.Duration) {
	if stored.isOpenHold {
		s.holds.removeEntry(stored.owner, stored.digest.getPosition(), stored.id)
		stored.isOpenHold, stored.expiry = false, noExpiry
	}
	stored.expiry = max(stored.expiry, s.computeRequestExpiry(retention))
	s.encoding = appendPayment(s.encoding[:0], &stored.payment, stored.owner)
	key := stored.computeRecordKey()
	lookup := s.payments.findKey(key[:])
	s.payments.putRecord(&lookup, key[:], &keyContents{value: s.encoding, expiry: stored.expiry})
}
