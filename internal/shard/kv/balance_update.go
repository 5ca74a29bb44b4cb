package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// balanceUpdate is a balance that a command has read, and may change. Unlike a keyLookup it stays valid while
// other keys change, so a command can compute all of its effects before it stores the first.
type balanceUpdate struct {
	Balance
	original Balance
	key      []byte
	hash     keyHash
	expiry   raft.LogTime
	// found is outcomeApproved, outcomeNoKey or outcomeNotInteger.
	found outcome
}

// addUpdate appends an element for key to s.updates, which readUpdates then fills.
func (s *State) addUpdate(key []byte) {
	s.updates = append(s.updates, balanceUpdate{key: key, hash: s.keys.seed.computeHash(key)})
}

// readUpdates reads the balances of s.updates, overlapping their cache misses.
func (s *State) readUpdates() {
	hashes := make([]keyHash, 0, MaxAuthorizationKeys)
	for index := range s.updates {
		hashes = append(hashes, s.updates[index].hash)
	}
	s.keys.prefetchHashes(hashes)
	for index := range s.updates {
		update := &s.updates[index]
		lookup := s.keys.findHashedKey(update.key, update.hash)
		update.Balance, update.found = lookup.readBalance()
		_, update.expiry = lookup.getVisible()
		update.original = update.Balance
	}
}

// discardUpdates restores the balances of s.updates as they were read.
func (s *State) discardUpdates() {
	for index := range s.updates {
		s.updates[index].Balance = s.updates[index].original
	}
}

// storeUpdates stores the balances of s.updates that have changed.
func (s *State) storeUpdates() {
	for index := range s.updates {
		if update := &s.updates[index]; update.Balance != update.original {
			lookup := s.keys.findHashedKey(update.key, update.hash)
			s.putBalance(&lookup, update.key, &update.Balance, update.expiry)
		}
	}
}
