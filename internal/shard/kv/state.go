// Package kv is the replicated state machine: keys, their expiry, request IDs, holds and the change feed.
//
// A State is single-threaded and reads no clock. Its results, counts and hash depend only on the
// sequence of AdvanceTime and ApplyCommand calls. The hash seed, RunMaintenance and snapshots affect only the
// memory layout and the order of ScanKeys.
//
// Each table (keys.go, requests.go, holds.go) has a hash index (index.go) over records in memory that the
// garbage collector does not manage (region.go). Commands change the tables through mutators.go.
package kv

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// NoTTL is the TTL of a key without expiry.
const NoTTL time.Duration = -1

// MaxMemoryUsage is the value of GetDataSize from which the proposer must refuse commands
// that add data. Some gigabytes beyond it, the references in the index are exhausted.
const MaxMemoryUsage = 8 << 30

// State is the state of one replica. Call Close to free its memory.
type State struct {
	keys  keyTable
	holds holdTable
	// requests and payments point into idTables, which OpSealIDs replaces. payments and longPayments map a paymentKey to a payment.
	requests     *requestTable
	payments     *keyTable
	idTables     *idTables
	longPayments keyTable
	sealed       sealedTable
	changes      changeLog
	feed         feed
	clock        commitClock
	scripts      scriptStore
	// version is the feature version of the entry that is being applied.
	version raft.FeatureVersion
	// lastGeneration is at least every serial Generation in the records. GetHash omits it, but no result depends on it
	// before a record has stored it.
	lastGeneration mirrored[Generation]
	// slots is nil until the shard takes part in a move.
	slots *slotTable
	// conflictCount is the number of times that OpEffects has returned Conflict.
	conflictCount int
	// lastRestored is the kind of the last record that RestoreChunk has seen.
	lastRestored   RecordKind
	scannedChunks  []scannedChunk
	feedParser     frameParser
	maxIndexGrowth int64
	copiedSize     int
	changedIDCount int64
	commandCount   int
	observer       TransactionObserver

	// These are reused by each ApplyCommand.
	command         Command
	retention       time.Duration
	previousValue   []byte
	encoding        []byte
	attributeBuffer [attributeSizeLimit]byte
	// current belongs to the request ID of the command, and target to its TargetID. Reads use only target.
	current, target, raisedHold storedPayment
	updates                     []balanceUpdate
	reply                       PaymentResult
	listedHold                  Hold
	imports                     importBuffers
}

const tableCount = 4

// listTables returns the tables that store a keyRecord.
func (s *State) listTables() [tableCount]*keyTable {
	return [...]*keyTable{&s.keys, &s.holds.keyTable, s.payments, &s.longPayments}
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
	s := &State{maxIndexGrowth: math.MaxInt64}
	for _, table := range [...]*keyTable{&s.keys, &s.holds.keyTable, &s.longPayments} {
		table.initializeTable(seed)
	}
	s.createIDTables()
	s.keys.deadlines, s.holds.deadlines, s.holds.isUnscheduled = newDeadlineBounds(), newDeadlineBounds(), true
	return s
}

func (t *keyTable) initializeTable(seed hashSeed) {
	t.seed = seed
	t.retainExpiredKeys(math.MaxInt64)
	t.schedule.setHorizon(math.MaxInt64)
}

// AdvanceTime sets the log time, which expires keys and request IDs. It ignores an earlier time.
func (s *State) AdvanceTime(now raft.LogTime) {
	if now > s.keys.now.value {
		s.feed.context.logTime = now
		s.keys.advanceTime(now)
		s.payments.advanceTime(now)
		s.longPayments.advanceTime(now)
		s.requests.advanceTime(now)
		s.sealed.advanceTime(now)
	}
}

// GetValue returns the value of a string without allocating. The caller must not modify value, which is
// valid until the next call of ApplyCommand, RunMaintenance or Close.
func (s *State) GetValue(key []byte) (value []byte, found bool) {
	if value, keyType := s.GetTypedValue(key); keyType == TypeString {
		return value, true
	}
	return nil, false
}

// GetValueSize returns the length of the value of key, in a time that does not grow with that length.
func (s *State) GetValueSize(key []byte) (size int, found bool) {
	lookup := s.keys.findKey(key)
	value, _ := lookup.getVisible()
	return len(value), lookup.isLive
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
		return time.Duration(expiry - s.keys.now.value), true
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
	fingerprint := s.computeScanFingerprint()
	var start keyHash
	if cursor>>ScanPositionBits == fingerprint {
		start = keyHash(cursor%(1<<ScanPositionBits)) * scanGranularity
	}
	var record keyRecord
	end := s.keys.index.scanEntries(start, min(max(count, 1), maxCount), func(cell reference) {
		if s.keys.readVerifiedRecord(cell, &record); !record.isExpired(s.keys.now.value) && s.servesKey(record.key) {
			visit(record.key)
		}
	})
	if end == 0 {
		return 0
	}
	return fingerprint<<ScanPositionBits | uint64(end/scanGranularity)
}

// CountKeys returns the number of keys that have not expired.
func (s *State) CountKeys() int { return s.keys.live.count }

// CountRequestIDs returns the number of request IDs that have not expired. It includes open holds, a voided debit twice,
// and SealedStatistics.IDCount.
func (s *State) CountRequestIDs() int {
	return s.requests.live.count + s.payments.live.count + s.longPayments.live.count + s.holds.holdCount + s.sealed.recordCount
}

// GetMemoryUsage returns the bytes in records and indexes, in constant time. It differs between replicas.
func (s *State) GetMemoryUsage() int64 {
	return s.keys.getMemoryUsage() + s.holds.getMemoryUsage() + s.payments.getMemoryUsage() + s.longPayments.getMemoryUsage() +
		s.requests.getMemoryUsage() + s.sealed.memoryUsage
}

// GetDataSize is GetMemoryUsage without the checksums. Limits on a shard's size apply to it, so that data
// which fitted a limit in a release without checksums still fits. It includes the reservation of an import, and omits
// the spare part of an index, which never shrinks and would keep a shard full after a peak.
func (s *State) GetDataSize() int64 {
	size := s.GetMemoryUsage() + s.slots.getReservedSize() - s.requests.checksumUsage - s.requests.index.computeSpareSize(s.requests.live.count)
	for _, table := range s.listTables() {
		size -= table.checksumUsage + table.index.computeSpareSize(table.cells.cellCount)
	}
	return size
}

// GetNextExpiry returns a lower bound of the next key expiry that is later than the current log
// time, or false if no key has an expiry time.
func (s *State) GetNextExpiry() (raft.LogTime, bool) {
	return s.keys.schedule.getNextExpiry()
}

// GetNextRequestExpiry returns a lower bound of the expiry times of the sealed sets and the other request IDs, or false if none has one.
func (s *State) GetNextRequestExpiry() (raft.LogTime, bool) {
	next, hasExpiry := s.requests.getNextExpiry(), s.requests.live.count > 0
	for _, table := range s.listPaymentTables() {
		if expiry, found := table.schedule.getNextExpiry(); found {
			next, hasExpiry = min(next, expiry), true
		}
	}
	if s.HasSealedIDs() {
		return min(next, s.sealed.nextExpiry.value), true
	}
	return next, hasExpiry
}

// GetHash returns a checksum of the keys, values, request IDs, holds, expiry times, feed and slots, in constant time.
func (s *State) GetHash() uint64 {
	return s.GetDataHash() + s.keys.retained.hash + s.feed.getHash() + s.slots.getHash()
}

// GetDataHash is GetHash without the slots, the feed and the expired keys that it has yet to report.
func (s *State) GetDataHash() uint64 {
	return s.keys.live.hash + s.holds.live.hash + s.payments.live.hash + s.longPayments.live.hash + s.requests.live.hash + s.sealed.hash
}

// RunMaintenance frees some expired keys and request IDs and extends the expiry schedule, in some tens of
// microseconds. It reports whether work remains.
func (s *State) RunMaintenance() (hasMore bool) {
	const budget = 128
	s.sweepExpired(budget)
	if s.slots != nil && s.raiseDeadlineBounds() {
		return true
	}
	return s.keys.needsSweep() || s.keys.needsRefill() || s.payments.needsSweep() || s.payments.needsRefill() ||
		s.longPayments.needsSweep() || s.longPayments.needsRefill() || s.requests.needsSweep()
}

// BeginSweep makes RunMaintenance free the expired keys even if they are few. It is for a state at a memory limit.
func (s *State) BeginSweep() {
	for _, table := range s.listTables() {
		table.isSweeping = table.expired.count > 0
	}
}

func (s *State) sweepExpired(budget int) {
	s.keys.sweepExpired(budget)
	s.keys.refillSchedule(budget * bytesPerBudgetUnit)
	s.requests.sweepExpired(budget)
	for _, table := range s.listPaymentTables() {
		if table.cells.cellCount > 0 {
			// A command on one key can add two payments.
			table.sweepExpired(2 * budget)
			table.refillSchedule(2 * budget * bytesPerBudgetUnit)
		}
	}
}

// Close frees the memory of s and leaves it empty. An open Snapshot may afterwards only be closed.
func (s *State) Close() {
	for s.slots != nil && len(s.slots.exports) > 0 {
		s.EndSlotExport(s.slots.exports[0])
	}
	sharing := s.keys.sharing
	sharing.releaseMemory()
	for _, table := range [...]*keyTable{&s.keys, &s.holds.keyTable, &s.longPayments} {
		table.freeMemory()
	}
	s.idTables.Release()
	s.sealed.closeTable()
	s.feed.ring.freeMemory()
	sealed := s.sealed
	*s = *newState(s.keys.seed)
	s.keys.sharing, s.sealed = sharing, sealed
}
