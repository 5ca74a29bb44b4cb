package kv

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// Each stored record has a checksum, which exists only in memory and which every lookup verifies.
//
// A cell ends with the checksum of its whole record. If the value is large, a checksum of the bytes before
// the value precedes it, so that a lookup that ignores the value takes no time proportional to its size.
// A request is followed by its checksum.
const (
	checksumSize      = 4
	maxSmallValueSize = 256
)

var errChecksumMismatch = errors.New("a stored key, value, request ID, hold, feed record, index entry or expiry time does not match its checksum")

// CheckIntegrity returns an error once a lookup has found corrupt memory. The caller must call it after
// it has read values or results, and must discard them if it fails.
func (s *State) CheckIntegrity() error {
	if s.sealed.err != nil {
		return s.sealed.err
	}
	if !s.keys.isIntact() || !s.requests.isIntact() || s.keys.seed != s.requests.seed ||
		!s.holds.isIntact() || !s.payments.isIntact() || !s.longPayments.isIntact() || s.longPayments.seed != s.payments.seed ||
		s.holds.seed != s.payments.seed || s.feed.ring.isCorrupt || s.slots != nil && s.slots.isCorrupt {
		return errChecksumMismatch
	}
	return nil
}

func (t *keyTable) isIntact() bool {
	return !t.isCorrupt && !t.index.isCorrupt && t.now.isIntact() && t.retentionStart.isIntact() && t.schedule.isIntact() &&
		t.live.count+t.expired.count+t.retained.count == t.cells.cellCount
}

func (t *requestTable) isIntact() bool {
	for _, queue := range t.queues {
		t.isCorrupt = t.isCorrupt || !queue.isIntact()
	}
	return !t.isCorrupt && !t.index.isCorrupt
}

func putChecksum(target []byte, hash uint64) { binary.LittleEndian.PutUint32(target, uint32(hash)) }

func hasChecksum(stored []byte, hash uint64) bool {
	return len(stored) >= checksumSize && binary.LittleEndian.Uint32(stored) == uint32(hash)
}

func (r *keyRecord) hasLargeValue() bool { return len(r.value) > maxSmallValueSize }

func (r *keyRecord) computePrefixHash() uint64 {
	return xxhash.Sum64(r.encoded[:len(r.encoded)-len(r.value)])
}

// findCellClass returns the size class that holds r and its checksums.
func (r *keyRecord) findCellClass() int {
	if r.hasLargeValue() {
		return findSizeClass(len(r.encoded) + 2*checksumSize)
	}
	return findSizeClass(len(r.encoded) + checksumSize)
}

// computeChecksumUsage returns the bytes by which cell exceeds the size class of r without checksums.
func (r *keyRecord) computeChecksumUsage(cell reference) int64 {
	return int64(cellSizes[cell.getClass()] - cellSizes[findSizeClass(len(r.encoded))])
}

// writeCell stores r and its checksums in memory. hash is that of r.encoded.
func (r *keyRecord) writeCell(memory []byte, hash uint64) {
	copy(memory, r.encoded)
	putChecksum(memory[len(memory)-checksumSize:], hash)
	if r.hasLargeValue() {
		putChecksum(memory[len(memory)-2*checksumSize:], r.computePrefixHash())
	}
}

// readVerifiedRecord is readRecord, and verifies everything except a large value.
func (t *keyTable) readVerifiedRecord(cell reference, record *keyRecord) {
	if t.readRecord(cell, record); record.hasLargeValue() {
		t.verifyChecksum(cell, 2*checksumSize, record.computePrefixHash())
	} else {
		t.verifyChecksum(cell, checksumSize, xxhash.Sum64(record.encoded))
	}
}

// readValue returns the verified value of a live key, and otherwise nil.
func (t *keyTable) readValue(lookup *keyLookup) []byte {
	if lookup.isLive && lookup.record.hasLargeValue() {
		t.verifyChecksum(lookup.cell, checksumSize, xxhash.Sum64(lookup.record.encoded))
	}
	value, _ := lookup.getVisible()
	return value
}

func (t *keyTable) verifyChecksum(cell reference, offsetFromEnd int, hash uint64) {
	if memory := t.cells.getCell(cell); memory == nil || !hasChecksum(memory[len(memory)-offsetFromEnd:], hash) {
		t.isCorrupt = true
	}
}
