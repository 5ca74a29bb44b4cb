package kv

import (
	"fmt"
	"iter"
	"slices"

	"github.com/dchest/siphash"
)

const (
	hashBits      = 29
	hashShift     = 64 - hashBits
	referenceBits = hashShift - 1
	referenceMask = 1<<referenceBits - 1

	minSegmentSize = 16
	maxSegmentSize = 2048
	entrySize      = 8
)

// keyHash is the seeded hash of a key or a request digest. It has hashBits bits and is not 0.
type keyHash uint32

// hashSeed is a SipHash key. While it is secret, a client cannot compute keys that collide.
type hashSeed [2]uint64

func (s hashSeed) computeHash(data []byte) keyHash {
	return max(1, keyHash(siphash.Hash(s[0], s[1], data)>>hashShift))
}

// reference locates a record in referenceBits bits. The owner of an index defines its meaning.
type reference uint64

// indexEntry packs a keyHash, a bit that makes the parity even, and a reference. 0 is an empty entry.
type indexEntry uint64

func newIndexEntry(hash keyHash, target reference) indexEntry {
	word := uint64(hash)<<hashShift | uint64(target)
	return indexEntry(word | computeParity(word)<<referenceBits)
}

func (e indexEntry) getHash() keyHash        { return keyHash(e >> hashShift) }
func (e indexEntry) getReference() reference { return reference(e & referenceMask) }

// segmentPointer names the segment that holds all hashes with one prefix of depth bits.
type segmentPointer struct{ number, depth, checksum uint32 }

func newSegmentPointer(number int, depth uint32) segmentPointer {
	return segmentPointer{number: uint32(number), depth: depth, checksum: uint32(number) ^ depth}
}

// hashIndex is a multimap from keyHash to reference, by extendible hashing. The top bits of a
// hash select a segment, and a full segment splits alone, so growth never touches more than
// maxSegmentSize entries. Within a segment, entries are sorted by hash and each is at or after
// its home position, with no empty entry in between. Probing never wraps, and the last entry of a
// segment stays empty. The zero value is empty.
type hashIndex struct {
	memory  region
	entries []indexEntry // a view of memory
	// directory has 1<<depth elements.
	directory   []segmentPointer
	depth       mirrored[uint32]
	segmentSize mirrored[int]
	// entryCounts holds the number of entries in each segment.
	entryCounts []uint16
	// isCorrupt is set by the first damage. The index then ignores changes, and finds no entry, because its reference may be stale.
	isCorrupt bool
	// directoryWindow holds directory if it is large enough. It is nil unless the table is shared.
	directoryWindow []segmentPointer

	// deferred holds the entries of a snapshot until they are indexed (index_build.go).
	deferred      region
	deferredCount int
}

// locateHash returns the segment of hash and the home position of hash in it. After damage, that is an empty segment.
func (x *hashIndex) locateHash(hash keyHash) (pointer segmentPointer, segment []indexEntry, home int) {
	if !x.isCorrupt && x.depth.isIntact() && x.segmentSize.isIntact() {
		pointer = x.directory[hash>>(hashBits-x.depth.value)]
		if start := int(pointer.number) * x.segmentSize.value; pointer.checksum == pointer.number^pointer.depth && start+x.segmentSize.value <= len(x.entries) {
			return pointer, x.entries[start : start+x.segmentSize.value], x.computeHome(hash, pointer.depth)
		}
	}
	x.isCorrupt = true
	return segmentPointer{}, make([]indexEntry, 1), 0
}

// verifyEntry returns entry, or an empty entry if its parity is wrong. It must precede every use of the hash or the reference.
func (x *hashIndex) verifyEntry(entry indexEntry) indexEntry {
	if computeParity(uint64(entry)) != 0 {
		x.isCorrupt = true
		return 0
	}
	return entry
}

// computeHome scales the bits of hash after its prefix to a position. The end of a segment is
// the home of no hash, and takes the overflow.
func (x *hashIndex) computeHome(hash keyHash, depth uint32) int {
	homeCount := x.segmentSize.value - x.segmentSize.value/32 - 1
	return int(uint64(hash<<(32-hashBits+depth)) * uint64(homeCount) >> 32)
}

// skipSmaller returns the first position from home whose entry is empty or not below hash.
func (x *hashIndex) skipSmaller(segment []indexEntry, home int, hash keyHash) int {
	position := home
	for position < len(segment)-1 && x.verifyEntry(segment[position]) != 0 && segment[position].getHash() < hash {
		position++
	}
	return position
}

// seekHash returns the rest of a segment. The entries with hash, if any, are at its start.
func (x *hashIndex) seekHash(hash keyHash) []indexEntry {
	if x.directory == nil {
		return nil
	}
	_, segment, home := x.locateHash(hash)
	return segment[x.skipSmaller(segment, home, hash):]
}

// findReferences yields the references that are stored with hash.
func (x *hashIndex) findReferences(hash keyHash) iter.Seq[reference] {
	return func(yield func(reference) bool) {
		for _, entry := range x.seekHash(hash) {
			if x.verifyEntry(entry).getHash() != hash || !yield(entry.getReference()) {
				return
			}
		}
	}
}

func (x *hashIndex) insertEntry(entry indexEntry) {
	if x.directory == nil {
		x.directory, x.entryCounts = x.allocateDirectory(1), []uint16{0}
		x.segmentSize.setValue(minSegmentSize)
		x.growMemory()
	}
	for x.verifyEntry(entry) != 0 && !x.tryInsert(entry) && !x.isCorrupt {
		x.growSegment(entry.getHash())
	}
}

// computeEntryLimit returns a load that keeps runs short, and an entry below 20 bytes just after a split.
func computeEntryLimit(segmentSize int) int { return segmentSize * 27 / 32 }

// tryInsert returns false if the segment of entry is full.
func (x *hashIndex) tryInsert(entry indexEntry) bool {
	pointer, segment, home := x.locateHash(entry.getHash())
	position := x.skipSmaller(segment, home, entry.getHash())
	end := position
	for x.verifyEntry(segment[end]) != 0 {
		end++
	}
	if end == len(segment)-1 || int(x.entryCounts[pointer.number]) >= computeEntryLimit(len(segment)) {
		return false
	}
	copy(segment[position+1:end+1], segment[position:end])
	segment[position] = entry
	x.entryCounts[pointer.number]++
	return true
}

// growSegment doubles the space for the segment of hash. Only the first segment changes its size.
func (x *hashIndex) growSegment(hash keyHash) {
	pointer, segment, _ := x.locateHash(hash)
	var buffer [maxSegmentSize]indexEntry
	oldEntries := buffer[:copy(buffer[:], segment)]
	clear(segment)
	x.entryCounts[pointer.number] = 0
	if x.segmentSize.value < maxSegmentSize {
		x.segmentSize.setValue(2 * x.segmentSize.value)
	} else {
		x.addSegment(hash, pointer)
	}
	x.growMemory()
	for _, entry := range oldEntries {
		if entry != 0 {
			x.insertEntry(entry)
		}
	}
}

// addSegment directs the upper half of the hashes of the segment of hash to a new segment.
func (x *hashIndex) addSegment(hash keyHash, pointer segmentPointer) {
	if pointer.depth == hashBits {
		panic(fmt.Sprintf("kv: too many index entries have hash %#x", hash))
	}
	if pointer.depth == x.depth.value {
		directory := x.allocateDirectory(2 * len(x.directory))
		for i := range slices.Backward(directory) {
			directory[i] = x.directory[i/2]
		}
		x.directory = directory
		x.depth.setValue(x.depth.value + 1)
	}
	aliasCount := 1 << (x.depth.value - pointer.depth)
	start := int(hash>>(hashBits-pointer.depth)) * aliasCount
	for i := range aliasCount / 2 {
		x.directory[start+i] = newSegmentPointer(int(pointer.number), pointer.depth+1)
		x.directory[start+aliasCount/2+i] = newSegmentPointer(len(x.entryCounts), pointer.depth+1)
	}
	x.entryCounts = append(x.entryCounts, 0)
}

// allocateDirectory returns a directory that may begin with the memory of the present one.
func (x *hashIndex) allocateDirectory(length int) []segmentPointer {
	if length <= len(x.directoryWindow) {
		return x.directoryWindow[:length]
	}
	return make([]segmentPointer, length)
}

func (x *hashIndex) growMemory() {
	x.memory.growMemory(int(x.getMemoryUsage()))
	x.entries = viewEntries(&x.memory)
}

// findEntry returns the position of entry. Its absence sets isCorrupt.
func (x *hashIndex) findEntry(entry indexEntry) (pointer segmentPointer, segment []indexEntry, position int) {
	pointer, segment, position = x.locateHash(entry.getHash())
	for ; segment[position] != entry; position++ {
		if x.verifyEntry(segment[position]) == 0 {
			x.isCorrupt = true
			break
		}
	}
	return pointer, segment, position
}

// replaceReference changes the reference of an entry.
func (x *hashIndex) replaceReference(hash keyHash, source, target reference) {
	if _, segment, position := x.findEntry(newIndexEntry(hash, source)); !x.isCorrupt {
		segment[position] = newIndexEntry(hash, target)
	}
}

// removeEntry deletes entry and moves the displaced entries after it one position back.
func (x *hashIndex) removeEntry(entry indexEntry) {
	pointer, segment, position := x.findEntry(entry)
	if x.isCorrupt {
		return
	}
	for x.verifyEntry(segment[position+1]) != 0 && x.computeHome(segment[position+1].getHash(), pointer.depth) <= position {
		segment[position] = segment[position+1]
		position++
	}
	segment[position] = 0
	x.entryCounts[pointer.number]--
}

// A scan stops only at multiples of scanGranularity, which leaves more bits of a cursor to its fingerprint.
const (
	// ScanPositionBits is the width of the position in a cursor of State.ScanKeys.
	ScanPositionBits = 23
	scanGranularity  = 1 << (hashBits - ScanPositionBits)
)

// scanEntries visits about count entries in hash order, beginning at start. It returns the hash at
// which to continue, or 0 at the end. That hash is a multiple of scanGranularity.
func (x *hashIndex) scanEntries(start keyHash, count int, visit func(reference)) (next keyHash) {
	// segmentCost is charged against count, which bounds the work in an almost empty index.
	const segmentCost = 16
	if x.directory == nil {
		return 0
	}
	var previous keyHash
	for ; count > 0 && start < 1<<hashBits; count -= segmentCost {
		for _, entry := range x.seekHash(start) {
			if x.verifyEntry(entry) == 0 {
				continue
			}
			position := entry.getHash() / scanGranularity * scanGranularity
			if count <= 0 && position != previous {
				return position
			}
			visit(entry.getReference())
			previous = position
			count--
		}
		pointer, _, _ := x.locateHash(start)
		suffixBits := hashBits - pointer.depth
		start = (start>>suffixBits + 1) << suffixBits
	}
	return start % (1 << hashBits)
}

func (x *hashIndex) getMemoryUsage() int64 {
	return int64(len(x.entryCounts)) * int64(x.segmentSize.value) * entrySize
}

// computeSpareSize returns the memory beyond what growth to entryCount entries would have taken. Only removals leave any.
func (x *hashIndex) computeSpareSize(entryCount int) int64 {
	const maxSizePerEntry = 20
	return max(x.getMemoryUsage()-int64(entryCount)*maxSizePerEntry, 0)
}

func (x *hashIndex) freeMemory() {
	x.memory.freeMemory()
	x.deferred.freeMemory()
	*x = hashIndex{}
}
