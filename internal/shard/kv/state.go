// Package kv is the replicated state machine: keys, their expiry, holds, and the
// outcomes of request IDs.
//
// A State is single-threaded and reads no clock. Its results, counts and hash depend only on the
// sequence of AdvanceTime and ApplyCommand calls. The hash seed, RunMaintenance and snapshots affect only the
// memory layout and the order of ScanKeys.
//
// Keys (keys.go), the IDs of debits and credits (requests.go), open holds and other transactions (transactions.go)
// each have a hash index (index.go) over records in memory that the garbage collector does not manage (region.go).
package kv

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dchest/siphash"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// NoTTL is the TTL of a key without expiry.
const NoTTL time.Duration = -1

// MaxMemoryUsage is the value of GetMemoryUsage from which the proposer must refuse commands
// that add data. Some gigabytes beyond it, the references in the index are exhausted.
const MaxMemoryUsage = 8 << 30

// State is the state of one replica. Call Close to free its memory.
type State struct {
	keys     keyTable
	requests requestTable
	// holds and transactions map a RequestDigest to a transaction. The expiry time of an open hold is its deadline.
	// Time never advances in holds, so only a command removes one.
	holds, transactions keyTable
	// requiredVersion is the highest feature version of a command that has contributed to the state.
	requiredVersion raft.FeatureVersion
	// lastRestored is the kind of the last record that RestoreChunk has seen.
	lastRestored RecordKind

	copiedSize int
	// estimated is reused by EstimateCopiedSize.
	estimated Command

	// These are reused by each ApplyCommand.
	command       Command
	batch         []Command
	previousValue []byte
	encoding      []byte
	changes       []balanceChange
	// current is the transaction of the command, which its Result may alias. related is any other.
	current, related storedTransaction
}

// NewState returns an empty State with a random hash seed.
func NewState() *State {
	var random [16]byte
	rand.Read(random[:])
	return newState(hashSeed{binary.LittleEndian.Uint64(random[:]), binary.LittleEndian.Uint64(random[8:])})
}

// NewSeededState returns an empty State whose layout and scan order depend only on seed and the
// calls made. A client that knows seed can compute colliding keys, so outside tests it must be random.
func NewSeededState(seed uint64) *State { return newState(hashSeed{seed, ^seed}) }

func newState(seed hashSeed) *State {
	s := &State{keys: keyTable{seed: seed}, requests: requestTable{seed: seed}, holds: keyTable{seed: seed}, transactions: keyTable{seed: seed}}
	s.keys.advanceTime(0)
	s.transactions.advanceTime(0)
	return s
}

// AdvanceTime sets the log time, which expires keys and request IDs. It ignores an earlier time.
func (s *State) AdvanceTime(now raft.LogTime) {
	if now > s.keys.now {
		s.keys.beginWrite()
		s.keys.advanceTime(now)
		s.requests.advanceTime(now)
		s.transactions.advanceTime(now)
	}
}

// GetValue returns the value of key without allocating. The caller must not modify value, which is
// valid until the next call of ApplyCommand, RunMaintenance or Close.
func (s *State) GetValue(key []byte) (value []byte, found bool) {
	lookup := s.keys.findKey(key)
	value, _ = lookup.getVisible()
	return value, lookup.isLive
}

// PrefetchKeys loads the cache lines that GetValue will need for keys, overlapping the cache misses.
// It is optional, and useful only for several keys.
func (s *State) PrefetchKeys(keys [][]byte) {
	for batch := range slices.Chunk(keys, prefetchBatchSize) {
		s.keys.prefetchKeys(batch)
	}
}

// GetTTL returns the log time that remains until key expires, or NoTTL. Expiry times are
// rounded up to a millisecond, so the caller rounds ttl down.
func (s *State) GetTTL(key []byte) (ttl time.Duration, found bool) {
	lookup := s.keys.findKey(key)
	if _, expiry := lookup.getVisible(); expiry != noExpiry {
		return time.Duration(expiry - s.keys.now), true
	}
	return NoTTL, lookup.isLive
}

// ScanKeys visits about count keys, at most about 1,000, from cursor (0 at first), and returns the
// next cursor (0 at the end), which is below 2^53. A whole iteration visits every key that exists
// throughout. key is valid only during visit, which must not change s.
//
// A cursor is a position in hash order, so growth does not affect it, and a fingerprint of the
// hash seed. A State with another seed, as after a failover, begins again: keys then repeat.
func (s *State) ScanKeys(cursor uint64, count int, visit func(key []byte)) (next uint64) {
	const maxCount = 1000
	// Clients in JavaScript and Lua keep the cursor in a float64, which has 53 significant bits.
	const fingerprintBits = 53 - scanPositionBits
	// The swapped seed keeps the fingerprint independent of every key's hash.
	fingerprint := siphash.Hash(s.keys.seed[1], s.keys.seed[0], nil) >> (64 - fingerprintBits)
	var start keyHash
	if cursor>>scanPositionBits == fingerprint {
		start = keyHash(cursor%(1<<scanPositionBits)) * scanGranularity
	}
	var record keyRecord
	end := s.keys.index.scanEntries(start, min(max(count, 1), maxCount), func(cell reference) {
		if s.keys.readRecord(cell, &record); !record.isExpired(s.keys.now) {
			visit(record.key)
		}
	})
	if end == 0 {
		return 0
	}
	return fingerprint<<scanPositionBits | uint64(end/scanGranularity)
}

// CountKeys returns the number of keys that have not expired.
func (s *State) CountKeys() int { return s.keys.live.count }

// CountRequestIDs returns the number of request IDs that have not expired. A voided debit counts twice until its first retention ends.
func (s *State) CountRequestIDs() int {
	return s.requests.live.count + s.holds.live.count + s.transactions.live.count
}

// GetMemoryUsage returns the bytes in records and indexes, in constant time. It differs between replicas.
func (s *State) GetMemoryUsage() int64 {
	return s.keys.getMemoryUsage() + s.requests.getMemoryUsage() + s.holds.getMemoryUsage() + s.transactions.getMemoryUsage()
}

// GetNextExpiry returns a lower bound of the next key expiry that is later than the current log
// time, or false if no key has an expiry time.
func (s *State) GetNextExpiry() (raft.LogTime, bool) {
	return s.keys.getNextExpiry()
}

// GetNextRequestExpiry returns a lower bound of the expiry times of the request IDs, or false if none has one.
func (s *State) GetNextRequestExpiry() (raft.LogTime, bool) {
	next, found := s.transactions.getNextExpiry()
	return min(next, s.requests.getNextExpiry()), found || s.requests.live.count > 0
}

// GetHash returns a checksum of the keys, values, request IDs and expiry times, in constant time.
func (s *State) GetHash() uint64 {
	return s.keys.live.hash + s.requests.live.hash + s.holds.live.hash + s.transactions.live.hash
}

// RunMaintenance frees some expired records and schedules some that will expire, in some tens of
// microseconds. It reports whether another call would do more.
func (s *State) RunMaintenance() (hasMore bool) {
	const budget = 128
	s.requests.sweepExpired(budget)
	hasKeys, hasTransactions := s.keys.runMaintenance(budget), s.transactions.runMaintenance(budget)
	return s.holds.runMaintenance(budget) || hasKeys || hasTransactions || s.requests.needsSweep()
}

// BeginSweep makes RunMaintenance free the expired records even if they are few. It is for a state at a memory limit.
func (s *State) BeginSweep() {
	s.keys.beginSweep()
	s.transactions.beginSweep()
}

func (s *State) sweepExpired(budget int) {
	s.keys.sweepExpired(budget)
	s.transactions.sweepExpired(budget)
	s.requests.sweepExpired(budget)
}

// Close frees the memory of s and leaves it empty. An open Snapshot may afterwards only be closed.
func (s *State) Close() {
	shared := s.keys.index.shared
	s.keys.freeMemory()
	s.requests.freeMemory()
	s.holds.freeMemory()
	s.transactions.freeMemory()
	*s = *newState(s.keys.seed)
	s.keys.setShared(shared)
}
