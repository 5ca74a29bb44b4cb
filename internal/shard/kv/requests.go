package kv

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxRequestBlockCount is the number of blocks that references can address.
const maxRequestBlockCount = 1 << referenceBits / requestBlockSize

// requestTable remembers requests in queues that share one index. There is one queue while the
// retention is constant. A shorter retention adds one, which lasts until the earlier requests expire.
type requestTable struct {
	seed   hashSeed
	index  hashIndex
	queues []*requestQueue
	// A reference is an index of blocks times requestBlockSize, plus a position in that block.
	blocks           []requestBlock
	freeBlockNumbers []int
	live             totals
	// isCorrupt is set by the first checksum mismatch.
	isCorrupt bool
	// checksumUsage is the part of getMemoryUsage that the checksums cause.
	checksumUsage int64
}

// requestBlock holds the requests of queue from offset start.
type requestBlock struct {
	memory region
	queue  *requestQueue
	start  mirrored[queueOffset]
	// removedAtSnapshot is the value of removed at the last BeginSnapshot.
	removed, removedAtSnapshot *removalSet
}

// readAt returns the request at target, and its encoding.
func (t *requestTable) readAt(target reference) (stored request, encoded []byte) {
	encoded = stored.decodeRequest(t.getMemoryAt(target))
	return stored, encoded
}

func (t *requestTable) getMemoryAt(target reference) []byte {
	return t.blocks[target/requestBlockSize].memory.data[target%requestBlockSize:]
}

// computeHash needs no SipHash: a digest is already uniform, so one keyed multiplication keeps a
// client from searching for IDs that collide.
func (t *requestTable) computeHash(digest requestDigest) keyHash {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(digest[:])^t.seed[0], binary.LittleEndian.Uint64(digest[8:])^t.seed[1])
	return max(1, keyHash((high^low)>>hashShift))
}

// findRequest returns the live request with digest.
func (t *requestTable) findRequest(digest requestDigest) (request, bool) {
	stored, _, found := t.locateRequest(digest)
	return stored, found
}

// findEncodedRequest is findRequest with the expiry time. It returns nil for a missing request.
func (t *requestTable) findEncodedRequest(digest requestDigest) (encoded []byte, expiry raft.LogTime) {
	if _, target, found := t.locateRequest(digest); found {
		if group := t.findCohort(target); group != nil {
			_, encoded = t.readAt(target)
			return encoded, group.expiry
		}
	}
	return nil, 0
}

// findCohort takes a live request. It returns nil if it finds corrupt memory.
func (t *requestTable) findCohort(target reference) *cohort {
	block := &t.blocks[target/requestBlockSize]
	offset, cohorts := block.start.value+queueOffset(target%requestBlockSize), block.queue.live.cohorts
	index := sort.Search(len(cohorts), func(index int) bool { return cohorts[index].end > offset })
	if index == len(cohorts) || !cohorts[index].isIntact() {
		t.isCorrupt = true
		return nil
	}
	return &cohorts[index]
}

func (t *requestTable) locateRequest(digest requestDigest) (request, reference, bool) {
	hash := t.computeHash(digest)
	for target := range t.index.findReferences(hash) {
		block := &t.blocks[target/requestBlockSize]
		t.isCorrupt = t.isCorrupt || !block.start.isIntact()
		if block.start.value+queueOffset(target%requestBlockSize) < block.queue.live.start.value {
			continue
		}
		stored, encoded := t.readAt(target)
		if !hasChecksum(t.getMemoryAt(target)[len(encoded):], xxhash.Sum64(encoded)) || t.computeHash(stored.digest) != hash {
			t.isCorrupt = true
		}
		if stored.digest == digest {
			return stored, target, true
		}
	}
	return request{}, 0, false
}

// addRequest remembers r until expiry.
func (t *requestTable) addRequest(r *request, expiry raft.LogTime) {
	var buffer [maxRequestSize]byte
	t.addEncodedRequest(appendRequest(buffer[:0], r), expiry)
}

func (t *requestTable) addEncodedRequest(encoded []byte, expiry raft.LogTime) {
	queue := t.selectQueue(expiry)
	if !queue.isIntact() {
		t.isCorrupt = true
		return
	}
	hash := xxhash.Sum64(encoded)
	t.index.insertEntry(t.writeRequest(t.reserveRequest(queue, len(encoded)), encoded, hash))
	t.extendLiveRange(queue, expiry, summarizeRequest(hash, expiry))
}

// reserveRequest allocates the memory for a request of size bytes at the end of queue. extendLiveRange must follow.
func (t *requestTable) reserveRequest(queue *requestQueue, size int) reference {
	start := int(queue.end.value % requestBlockSize)
	if start == 0 {
		t.addBlock(queue)
	}
	target := queue.getReference(queue.end.value)
	memory := &t.blocks[target/requestBlockSize].memory
	if queue.end.value < requestBlockSize {
		memory.growMemory(start + size + checksumSize)
	} else {
		memory.growMemory(requestBlockSize)
	}
	queue.end.setValue(queue.end.value.advanceOffset(size))
	t.checksumUsage += checksumSize
	return target
}

// writeRequest stores encoded and its hash at a result of reserveRequest, and returns its index entry.
func (t *requestTable) writeRequest(target reference, encoded []byte, hash uint64) indexEntry {
	memory := t.getMemoryAt(target)
	putChecksum(memory[copy(memory, encoded):], hash)
	return newIndexEntry(t.computeHash(requestDigest(encoded)), target)
}

// extendLiveRange records the requests that were reserved since the last call, whose sum is change.
func (t *requestTable) extendLiveRange(queue *requestQueue, expiry raft.LogTime, change totals) {
	queue.extendLiveRange(expiry, change)
	t.live.addTotals(change)
}

func computeRequestHash(encoded []byte, expiry raft.LogTime) uint64 {
	return summarizeRequest(xxhash.Sum64(encoded), expiry).hash
}

// summarizeRequest takes the hash of an encoding. Its odd factor makes that depend on expiry, and loses none of its bits.
func summarizeRequest(hash uint64, expiry raft.LogTime) totals {
	return totals{count: 1, hash: hash * (2*uint64(expiry) + 1)}
}

// selectQueue returns the queue whose last expiry time is closest to expiry without exceeding it,
// which minimizes the number of queues. It adds one if necessary.
func (t *requestTable) selectQueue(expiry raft.LogTime) (selected *requestQueue) {
	for _, queue := range t.queues {
		if last := queue.getLastExpiry(); last <= expiry && (selected == nil || last > selected.getLastExpiry()) {
			selected = queue
		}
	}
	if selected == nil {
		selected = &requestQueue{}
		t.queues = append(t.queues, selected)
	}
	return selected
}

func (t *requestTable) addBlock(queue *requestQueue) {
	number := len(t.blocks)
	switch last := len(t.freeBlockNumbers) - 1; {
	case last >= 0:
		number, t.freeBlockNumbers = t.freeBlockNumbers[last], t.freeBlockNumbers[:last]
	case number < maxRequestBlockCount:
		t.blocks = append(t.blocks, requestBlock{})
	default:
		panic(fmt.Sprintf("kv: %d bytes of request IDs exceed MaxMemoryUsage", t.getMemoryUsage()))
	}
	t.blocks[number] = requestBlock{queue: queue, start: queue.end}
	queue.blockNumbers = append(queue.blockNumbers, number)
}

// freeUnusedBlocks frees the blocks and the queues that hold no stored or pinned request.
func (t *requestTable) freeUnusedBlocks() {
	for _, queue := range t.queues {
		for len(queue.blockNumbers) > 0 && (queue.isEmpty() || queue.blockStart+requestBlockSize <= queue.getNeededStart()) {
			number := queue.blockNumbers[0]
			t.blocks[number].memory.freeMemory()
			t.blocks[number].queue = nil
			t.freeBlockNumbers = append(t.freeBlockNumbers, number)
			queue.blockNumbers, queue.blockStart = queue.blockNumbers[1:], queue.blockStart+requestBlockSize
		}
	}
	t.queues = slices.DeleteFunc(t.queues, (*requestQueue).isEmpty)
}

// getNextExpiry returns the earliest expiry time of a live request, or the maximum time if there is none.
func (t *requestTable) getNextExpiry() raft.LogTime {
	next := raft.LogTime(math.MaxInt64)
	for _, queue := range t.queues {
		if cohorts := queue.live.cohorts; len(cohorts) > 0 {
			next = min(next, cohorts[0].expiry)
		}
	}
	return next
}

// getLastExpiry returns the latest expiry time of a live request, or 0 if there is none.
func (t *requestTable) getLastExpiry() (last raft.LogTime) {
	for _, queue := range t.queues {
		// A replica that has loaded a snapshot lacks the cohorts whose requests were all removed.
		for cohorts := queue.live.cohorts; len(cohorts) > 0 && cohorts[len(cohorts)-1].expiry > last; cohorts = cohorts[:len(cohorts)-1] {
			if newest := &cohorts[len(cohorts)-1]; newest.count > 0 {
				last = newest.expiry
			}
		}
	}
	return last
}

func (t *requestTable) advanceTime(now raft.LogTime) {
	for _, queue := range t.queues {
		t.live.addTotals(queue.removeExpired(now).negateTotals())
	}
}

func (t *requestTable) needsSweep() bool {
	for _, queue := range t.queues {
		if queue.needsSweep() {
			return true
		}
	}
	return false
}

// sweepExpired frees up to count expired requests.
func (t *requestTable) sweepExpired(count int) {
	for count > 0 && t.needsSweep() && t.isIntact() {
		queue := t.queues[slices.IndexFunc(t.queues, (*requestQueue).needsSweep)]
		var addresses prefetchList
		entries := make([]indexEntry, 0, prefetchBatchSize)
		for ; count > 0 && queue.needsSweep() && len(entries) < prefetchBatchSize; count-- {
			if entry, isIndexed := t.dequeueRequest(queue); isIndexed {
				entries = append(entries, entry)
				addresses.addHome(&t.index, entry.getHash())
			}
		}
		addresses.loadAll()
		for _, entry := range entries {
			t.index.removeEntry(entry)
		}
		t.freeUnusedBlocks()
	}
}

// dequeueRequest drops the oldest stored request of queue, and returns the index entry that the caller must remove.
func (t *requestTable) dequeueRequest(queue *requestQueue) (entry indexEntry, isIndexed bool) {
	target := queue.getReference(queue.storedStart)
	stored, encoded := t.readAt(target)
	queue.storedStart = queue.storedStart.advanceOffset(len(encoded))
	t.checksumUsage -= checksumSize
	return newIndexEntry(t.computeHash(stored.digest), target), !t.blocks[target/requestBlockSize].removed.containsRequest(target)
}

func (t *requestTable) getMemoryUsage() int64 {
	usage := t.index.getMemoryUsage()
	for _, queue := range t.queues {
		usage += int64(queue.end.value - queue.storedStart)
	}
	return usage
}

func (t *requestTable) freeMemory() {
	t.index.freeMemory()
	for i := range t.blocks {
		t.blocks[i].memory.freeMemory()
	}
}
