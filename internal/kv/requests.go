package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/wire"
)

// requestDigest identifies a request ID on one key: the first 128 bits of a SHA-256 digest.
// With a billion IDs remembered, a new one collides with a probability below 1e-29.
type requestDigest [16]byte

func computeRequestDigest(key, requestID []byte) requestDigest {
	var buffer [256]byte
	digest := sha256.Sum256(append(wire.AppendBytes(buffer[:0], key), requestID...))
	return requestDigest(digest[:])
}

// outcome is the remembered result of a debit or credit. The values are part of the snapshot format.
type outcome uint8

const (
	outcomeApproved outcome = iota
	// outcomeOutOfRange is a declined debit, or a credit that would overflow.
	outcomeOutOfRange
	outcomeNoKey
	outcomeNotInteger
	outcomeCount
)

// request is a remembered debit or credit. Memory and snapshots share its encoding:
//
//	[16]byte       digest
//	uint16         slot*outcomeCount + outcome, little endian
//	zigzag varint  change
//	zigzag varint  remaining
type request struct {
	digest requestDigest
	// slot is the hash slot of the key, which lets a restore assign the request to another shard.
	slot    uint16
	outcome outcome
	// change is the amount, negated for a debit.
	change    int64
	remaining int64
}

const maxRequestSize = len(requestDigest{}) + 2 + 2*binary.MaxVarintLen64

func appendRequest(buffer []byte, r *request) []byte {
	buffer = append(buffer, r.digest[:]...)
	buffer = binary.LittleEndian.AppendUint16(buffer, r.slot*uint16(outcomeCount)+uint16(r.outcome))
	return binary.AppendVarint(binary.AppendVarint(buffer, r.change), r.remaining)
}

// decodeRequest decodes the request at the start of data and returns its encoding, or nil if it is malformed.
func (r *request) decodeRequest(data []byte) (encoded []byte) {
	const prefixSize = len(r.digest) + 2
	if len(data) < prefixSize {
		return nil
	}
	change, changeSize := binary.Varint(data[prefixSize:])
	if changeSize <= 0 {
		return nil
	}
	remaining, remainingSize := binary.Varint(data[prefixSize+changeSize:])
	if remainingSize <= 0 {
		return nil
	}
	packed := binary.LittleEndian.Uint16(data[len(r.digest):])
	r.digest, r.slot, r.outcome = requestDigest(data), packed/uint16(outcomeCount), outcome(packed%uint16(outcomeCount))
	r.change, r.remaining = change, remaining
	return data[:prefixSize+changeSize+remainingSize]
}

// requestBlockSize is the unit in which the queue of requests is allocated and freed.
const requestBlockSize = 512 << 10

// queueOffset counts the bytes that have ever entered the queue. Its low bits are the reference.
type queueOffset int64

// advanceOffset returns the offset of the request that follows size bytes. No request spans two blocks.
func (o queueOffset) advanceOffset(size int) queueOffset {
	o += queueOffset(size)
	if room := requestBlockSize - o%requestBlockSize; int(room) < maxRequestSize {
		o += room
	}
	return o
}

// cohort summarizes consecutive requests with one expiry time.
type cohort struct {
	expiry raft.LogTime
	end    queueOffset
	totals
}

// requestTable remembers requests in a queue that is ordered by expiry time, so a request stores
// no time of its own, and memory is freed in whole blocks.
type requestTable struct {
	seed   hashSeed
	index  hashIndex
	blocks []region
	// The requests in [storedStart, liveStart) have expired but are still indexed. cohorts
	// partition the rest, [liveStart, end).
	storedStart, liveStart, end queueOffset
	cohorts                     []cohort
	live                        totals

	// snapshot, if not nil, pins the requests that it has yet to copy.
	snapshot *requestSnapshot
}

func (t *requestTable) getBlock(offset queueOffset) *region {
	return &t.blocks[offset/requestBlockSize-t.storedStart/requestBlockSize]
}

// readAt returns the request at offset, and its encoding.
func (t *requestTable) readAt(offset queueOffset) (stored request, encoded []byte) {
	encoded = stored.decodeRequest(t.getBlock(offset).data[offset%requestBlockSize:])
	return stored, encoded
}

// computeHash needs no SipHash: a digest is already uniform, so one keyed multiplication keeps a
// client from searching for IDs that collide.
func (t *requestTable) computeHash(digest requestDigest) keyHash {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(digest[:])^t.seed[0], binary.LittleEndian.Uint64(digest[8:])^t.seed[1])
	return max(1, keyHash((high^low)>>referenceBits))
}

func (t *requestTable) newIndexEntry(digest requestDigest, offset queueOffset) indexEntry {
	return newIndexEntry(t.computeHash(digest), reference(offset&referenceMask))
}

// findRequest returns the live request with digest.
func (t *requestTable) findRequest(digest requestDigest) (request, bool) {
	for target := range t.index.findReferences(t.computeHash(digest)) {
		offset := t.storedStart + (queueOffset(target)-t.storedStart)&referenceMask
		if offset < t.liveStart {
			continue
		}
		if stored, _ := t.readAt(offset); stored.digest == digest {
			return stored, true
		}
	}
	return request{}, false
}

// addRequest remembers r until expiry, or until the previous request expires if that is later.
func (t *requestTable) addRequest(r *request, expiry raft.LogTime) {
	var buffer [maxRequestSize]byte
	t.addEncodedRequest(appendRequest(buffer[:0], r), expiry)
}

func (t *requestTable) addEncodedRequest(encoded []byte, expiry raft.LogTime) {
	if t.end-t.storedStart >= referenceMask {
		panic(fmt.Sprintf("kv: %d bytes of request IDs exceed MaxMemoryUsage", t.end-t.storedStart))
	}
	start := int(t.end % requestBlockSize)
	if start == 0 {
		t.blocks = append(t.blocks, region{})
	}
	block := t.getBlock(t.end)
	if t.end < requestBlockSize {
		block.growMemory(start + len(encoded))
	} else {
		block.growMemory(requestBlockSize)
	}
	copy(block.data[start:], encoded)
	t.index.insertEntry(t.newIndexEntry(requestDigest(encoded), t.end))
	t.end = t.end.advanceOffset(len(encoded))

	if len(t.cohorts) == 0 || t.cohorts[len(t.cohorts)-1].expiry < expiry {
		t.cohorts = append(t.cohorts, cohort{expiry: expiry})
	}
	last := &t.cohorts[len(t.cohorts)-1]
	change := totals{count: 1, hash: computeRequestHash(encoded, last.expiry)}
	last.end = t.end
	last.addTotals(change)
	t.live.addTotals(change)
}

// computeRequestHash returns what a request adds to the state hash. The odd factor makes it depend on
// the expiry time and loses none of its bits.
func computeRequestHash(encoded []byte, expiry raft.LogTime) uint64 {
	return xxhash.Sum64(encoded) * (2*uint64(expiry) + 1)
}

func (t *requestTable) advanceTime(now raft.LogTime) {
	for len(t.cohorts) > 0 && t.cohorts[0].expiry <= now {
		t.liveStart = t.cohorts[0].end
		t.live.addTotals(t.cohorts[0].negateTotals())
		t.cohorts = t.cohorts[1:]
	}
}

func (t *requestTable) needsSweep() bool {
	return t.storedStart < t.liveStart && !t.snapshot.isPinned(t.storedStart)
}

// sweepExpired frees up to count expired requests.
func (t *requestTable) sweepExpired(count int) {
	for count > 0 && t.needsSweep() {
		var addresses prefetchList
		entries := make([]indexEntry, 0, prefetchBatchSize)
		for ; count > 0 && t.needsSweep() && len(entries) < prefetchBatchSize; count-- {
			entry := t.dequeueRequest()
			entries = append(entries, entry)
			addresses.addHome(&t.index, entry.getHash())
		}
		addresses.loadAll()
		for _, entry := range entries {
			t.index.removeEntry(entry)
		}
	}
}

// dequeueRequest frees the oldest stored request, and returns the index entry that the caller must remove.
func (t *requestTable) dequeueRequest() indexEntry {
	stored, encoded := t.readAt(t.storedStart)
	entry := t.newIndexEntry(stored.digest, t.storedStart)
	t.storedStart = t.storedStart.advanceOffset(len(encoded))
	if t.storedStart%requestBlockSize == 0 {
		t.blocks[0].freeMemory()
		t.blocks = t.blocks[1:]
	}
	return entry
}

func (t *requestTable) getMemoryUsage() int64 {
	return t.index.getMemoryUsage() + int64(t.end-t.storedStart)
}

func (t *requestTable) freeMemory() {
	t.index.freeMemory()
	for i := range t.blocks {
		t.blocks[i].freeMemory()
	}
}
