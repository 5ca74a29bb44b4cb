package kv

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// storedTransaction is a decoded transaction with its location.
type storedTransaction struct {
	transaction
	digest RequestDigest
	hash   keyHash
	// isOpenHold is true if the record is in State.holds. expiry is then the deadline of the hold.
	isOpenHold bool
	expiry     raft.LogTime
}

// loadTransaction finds digest in any of the three tables. It leaves StatusUnknown in stored if it returns false.
func (s *State) loadTransaction(digest RequestDigest, key []byte, stored *storedTransaction) (found bool) {
	if s.loadMutableTransaction(digest, stored) {
		return true
	}
	first, target, found := s.requests.locateRequest(digest)
	if found {
		stored.expiry = s.requests.findExpiry(target)
		first.convertToTransaction(key, &stored.transaction)
	}
	return found
}

// loadMutableTransaction is loadTransaction without the requestTable.
func (s *State) loadMutableTransaction(digest RequestDigest, stored *storedTransaction) (found bool) {
	stored.digest = digest
	stored.hash = s.holds.seed.computeHash(stored.digest[:])
	lookup := s.holds.findHashedKey(stored.digest[:], stored.hash)
	if stored.isOpenHold = lookup.isLive; !lookup.isLive {
		lookup = s.transactions.findHashedKey(stored.digest[:], stored.hash)
	}
	var encoded []byte
	if encoded, stored.expiry = lookup.getVisible(); !lookup.isLive {
		stored.resetFields(kindAuthorization)
	} else if err := stored.decodeTransaction(encoded); err != nil {
		panic(fmt.Sprintf("kv: the record of request %x holds no valid transaction: %v", stored.digest, err))
	}
	return lookup.isLive
}

func (s *State) hasMutableTransactions() bool {
	return s.holds.live.count+s.transactions.live.count > 0
}

func (r *request) convertToTransaction(key []byte, t *transaction) {
	t.resetFields(kindCredit)
	t.status, t.outcome, t.firstAmount, t.balances = StatusDeclined, r.outcome, r.change, append(t.balances, r.remaining)
	if r.change < 0 {
		t.kind, t.firstAmount = kindDebit, -r.change
	}
	if r.outcome == outcomeApproved {
		t.status, t.amount = StatusApproved, t.firstAmount
		t.charges = append(t.charges, charge{key: key, amount: t.amount, generation: r.generation})
	}
}

// storeHold stores a transaction of StatusHeld, whose expiry is its deadline.
func (s *State) storeHold(stored *storedTransaction) { s.putTransaction(&s.holds, stored) }

// storeTransaction stores a transaction that is no open hold, for at least the retention of command. A debit
// also keeps its record in the requestTable, which the new one hides and outlives.
func (s *State) storeTransaction(stored *storedTransaction, command *Command) {
	if stored.isOpenHold {
		lookup := s.holds.findHashedKey(stored.digest[:], stored.hash)
		s.holds.removeRecord(&lookup)
		stored.isOpenHold, stored.expiry = false, noExpiry
	}
	if len(stored.charges) == 0 {
		stored.slot = slot.ComputeSlot(command.Keys[0])
	}
	stored.expiry = max(stored.expiry, s.computeRequestExpiry(command.Retention))
	s.putTransaction(&s.transactions, stored)
}

func (s *State) computeRequestExpiry(retention time.Duration) raft.LogTime {
	return computeExpiry(s.keys.now, retention, max(1, retention/cohortsPerRetention))
}

func (s *State) putTransaction(table *keyTable, stored *storedTransaction) {
	s.encoding = appendTransaction(s.encoding[:0], &stored.transaction)
	lookup := table.findHashedKey(stored.digest[:], stored.hash)
	table.putRecord(&lookup, stored.digest[:], s.encoding, stored.expiry)
}

// beginTransaction loads the request ID of command into s.current. If it is unknown, s.current is a new
// transaction of kind. Otherwise hasConflict tells whether another command has used the ID.
func (s *State) beginTransaction(command *Command, kind transactionKind) (isKnown, hasConflict bool) {
	// The retention is a setting of the leader, and may differ in a repeat.
	arguments := *command
	arguments.Retention = 0
	s.encoding = AppendCommand(s.encoding[:0], &arguments)
	fingerprint := uint32(xxhash.Sum64(s.encoding))
	if s.loadTransaction(command.Digest, command.Keys[0], &s.current) && !defect.NoDeduplication {
		return true, s.current.kind != kind || s.current.fingerprint != fingerprint || s.current.keyIndex >= len(command.Keys)
	}
	s.current.resetFields(kind)
	s.current.fingerprint = fingerprint
	return false, false
}

// GetOutcome returns the status of a request ID on key, and its amount.
func (s *State) GetOutcome(key, requestID []byte) (status Status, amount int64) {
	s.loadTransaction(ComputeRequestDigest(key, requestID), key, &s.related)
	return s.related.status, s.related.amount
}

// CountOpenHolds returns the number of request IDs with StatusHeld.
func (s *State) CountOpenHolds() int { return s.holds.live.count }
