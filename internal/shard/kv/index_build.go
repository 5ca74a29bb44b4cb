package kv

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

// One task of buildSegments partitions about entriesPerTask entries into groups of segments, or sorts one group. There are few
// enough groups for the TLB, and each fits the second cache.
const (
	entriesPerTask       = 1 << 19
	segmentsPerGroupBits = 4
	segmentsPerGroup     = 1 << segmentsPerGroupBits
	groupCapacity        = segmentsPerGroup * maxSegmentSize
)

// reserveDeferredEntries adds count entries to x.deferred, which the caller fills, and returns the position of the first.
// Indexing them only in buildSegments avoids a cache miss for each, and all splits (journal/key-table.md).
func (x *hashIndex) reserveDeferredEntries(count int) (first int) {
	x.deferredCount += count
	x.deferred.growMemory(x.deferredCount * entrySize)
	return x.deferredCount - count
}

// estimateBuiltSize returns about the value of getMemoryUsage after buildSegments.
func (x *hashIndex) estimateBuiltSize() int64 {
	entryCount := minSegmentSize
	for x.deferredCount > computeEntryLimit(entryCount) {
		entryCount *= 2
	}
	return int64(entryCount) * entrySize
}

// ErrIndexTooLarge means that the indexes of a snapshot would exceed the argument of LimitIndexGrowth.
var ErrIndexTooLarge = errors.New("the indexes of the snapshot exceed the available memory")

// LimitIndexGrowth bounds the bytes that RestoreChunk may allocate in the one step that builds the indexes.
func (s *State) LimitIndexGrowth(maxSize int64) { s.maxIndexGrowth = maxSize }

func (s *State) estimateIndexGrowth() int64 {
	// The deferred entries of each index are freed before the next is built.
	var growth, peak int64
	for _, index := range [...]*hashIndex{&s.keys.index, &s.holds.index, &s.payments.index, &s.longPayments.index, &s.requests.index} {
		growth += index.estimateBuiltSize()
		peak = max(peak, growth)
		growth -= int64(index.deferredCount) * entrySize
	}
	return peak
}

func viewEntries(memory *region) []indexEntry {
	return unsafe.Slice((*indexEntry)(unsafe.Pointer(unsafe.SliceData(memory.data))), len(memory.data)/entrySize)
}

// buildSegments indexes the deferred entries of the empty index x. It calls isDuplicate, also concurrently, for
// references with equal hashes, and returns one for which that holds.
func (x *hashIndex) buildSegments(runner parallel.Runner, isDuplicate func(first, second reference) bool) (duplicate reference, found bool) {
	deferred := x.deferred
	defer deferred.freeMemory()
	entries := viewEntries(&deferred)[:x.deferredCount]
	*x = hashIndex{memory: x.memory, directoryWindow: x.directoryWindow}
	if len(entries) > computeEntryLimit(maxSegmentSize) {
		groupSizes, unplaced := x.partitionEntries(runner, entries)
		entries = slices.Concat(unplaced, x.sortSegments(runner, groupSizes, isDuplicate))
	}
	for _, entry := range entries {
		for other := range x.findReferences(entry.getHash()) {
			if isDuplicate(other, entry.getReference()) {
				return other, true
			}
		}
		x.insertEntry(entry)
	}
	return 0, false
}

// sortSegments moves the entries that partitionEntries has stored to their positions. groupSizes is its result. It returns the entries
// that found no space, and all of a segment with a duplicate.
func (x *hashIndex) sortSegments(runner parallel.Runner, groupSizes []int, isDuplicate func(first, second reference) bool) []indexEntry {
	remaining := make([][]indexEntry, len(groupSizes))
	runner.RunTasks(len(remaining), func(group int) {
		firstNumber, segmentCount := group*segmentsPerGroup, min(segmentsPerGroup, len(x.entryCounts))
		buffer := groupBuffers.Get().(*groupBuffer)
		defer groupBuffers.Put(buffer)
		stored := x.entries[firstNumber*maxSegmentSize:][:groupSizes[group]]
		sorted := x.sortGroup(stored, buffer)
		clear(stored)
		for number := firstNumber; number < firstNumber+segmentCount; number++ {
			count, _ := slices.BinarySearchFunc(sorted, number+1, func(entry indexEntry, number int) int {
				return int(entry.getHash()>>(hashBits-x.depth.value)) - number
			})
			unplaced := sorted[:count]
			if sorted = sorted[count:]; !containsDuplicate(unplaced, isDuplicate) {
				unplaced = x.fillSegment(newSegmentPointer(number, x.depth.value), unplaced)
			}
			remaining[group] = append(remaining[group], unplaced...)
		}
	})
	return slices.Concat(remaining...)
}

// groupBuffer holds the entries of a group during sortGroup, and the start of those with each prefix.
type groupBuffer struct {
	entries [groupCapacity]indexEntry
	starts  [2*groupCapacity + 1]uint32
}

var groupBuffers = sync.Pool{New: func() any { return new(groupBuffer) }}

// sortGroup returns the entries of one group in buffer, sorted by hash. A counting sort leaves little for the insertion sort.
func (x *hashIndex) sortGroup(unsorted []indexEntry, buffer *groupBuffer) []indexEntry {
	const prefixCount = len(buffer.starts) - 1
	// A prefix is the bits after those that select the group.
	skippedBits, shift := x.countGroupBits(), 64-bits.TrailingZeros(uint(prefixCount))
	starts := &buffer.starts
	clear(starts[:])
	for _, entry := range unsorted {
		starts[entry<<skippedBits>>shift+1]++
	}
	var total uint32
	for prefix, count := range starts {
		total += count
		starts[prefix] = total
	}
	for _, entry := range unsorted {
		start := &starts[entry<<skippedBits>>shift]
		buffer.entries[*start] = entry
		*start++
	}
	sorted := buffer.entries[:len(unsorted)]
	for end, entry := range sorted {
		position := end
		for ; position > 0 && sorted[position-1] > entry; position-- {
			sorted[position] = sorted[position-1]
		}
		sorted[position] = entry
	}
	return sorted
}

// countGroupBits returns the number of leading bits of an entry that select its group.
func (x *hashIndex) countGroupBits() uint32 {
	return max(x.depth.value, segmentsPerGroupBits) - segmentsPerGroupBits
}

func containsDuplicate(sorted []indexEntry, isDuplicate func(first, second reference) bool) bool {
	for second, entry := range sorted {
		for first := second - 1; first >= 0 && sorted[first].getHash() == entry.getHash(); first-- {
			if isDuplicate(sorted[first].getReference(), entry.getReference()) {
				return true
			}
		}
	}
	return false
}

// fillSegment stores entries, which are sorted by hash, in an empty segment. It returns those that found no space.
func (x *hashIndex) fillSegment(pointer segmentPointer, sorted []indexEntry) (remaining []indexEntry) {
	segment := x.entries[int(pointer.number)*x.segmentSize.value:][:x.segmentSize.value]
	count := 0
	for position := -1; count < min(len(sorted), computeEntryLimit(len(segment))); count++ {
		if position = max(position+1, x.computeHome(sorted[count].getHash(), pointer.depth)); position == len(segment)-1 {
			break
		}
		segment[position] = x.verifyEntry(sorted[count])
	}
	x.entryCounts[pointer.number] = uint16(count)
	return sorted[count:]
}

// partitionEntries gives the empty index x enough segments for entries, and copies each entry to the start of the memory of its
// group, unsorted. It returns the size of each group, and the entries that found no space.
func (x *hashIndex) partitionEntries(runner parallel.Runner, entries []indexEntry) (groupSizes []int, unplaced []indexEntry) {
	for len(entries)>>x.depth.value > computeEntryLimit(maxSegmentSize) {
		x.depth.setValue(x.depth.value + 1)
	}
	x.directory, x.entryCounts = x.allocateDirectory(1<<x.depth.value), make([]uint16, 1<<x.depth.value)
	x.segmentSize.setValue(maxSegmentSize)
	for number := range x.directory {
		x.directory[number] = newSegmentPointer(number, x.depth.value)
	}
	x.growMemory()
	groupSizes = make([]int, 1<<x.countGroupBits())
	parts, shift, capacity := slices.Collect(slices.Chunk(entries, entriesPerTask)), hashBits-x.countGroupBits(), len(x.entryCounts)*maxSegmentSize/len(groupSizes)
	// positions holds, for each part and group, first the number of its entries and then the position of the next.
	positions := make([][]int, len(parts))
	runner.RunTasks(len(parts), func(task int) {
		counts := make([]int, len(groupSizes))
		for _, entry := range parts[task] {
			counts[entry.getHash()>>shift]++
		}
		positions[task] = counts
	})
	for group := range groupSizes {
		total := 0
		for _, counts := range positions {
			counts[group], total = total, total+counts[group]
		}
		groupSizes[group] = min(total, capacity)
	}
	runner.RunTasks(len(parts), func(task int) {
		remaining, next, target := parts[task][:0], positions[task], x.entries
		for _, entry := range parts[task] {
			if group := int(entry.getHash() >> shift); next[group] < capacity {
				target[group*capacity+next[group]] = entry
				next[group]++
			} else {
				remaining = append(remaining, entry)
			}
		}
		parts[task] = remaining
	})
	return groupSizes, slices.Concat(parts...)
}
