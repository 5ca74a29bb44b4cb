package kv

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

// One task of buildSegments partitions about entriesPerTask entries, or sorts segmentsPerTask segments.
const (
	entriesPerTask  = 1 << 19
	segmentsPerTask = 64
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
	for _, index := range [...]*hashIndex{&s.keys.index, &s.holds.index, &s.payments.index, &s.requests.index} {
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
		entries = slices.Concat(x.partitionEntries(runner, entries), x.sortSegments(runner, isDuplicate))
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

// sortSegments moves the entries that partitionEntries has stored to their positions. It returns those that found no
// space, and all of a segment with a duplicate.
func (x *hashIndex) sortSegments(runner parallel.Runner, isDuplicate func(first, second reference) bool) []indexEntry {
	remaining := make([][]indexEntry, roundUp(len(x.entryCounts), segmentsPerTask)/segmentsPerTask)
	runner.RunTasks(len(remaining), func(task int) {
		var buffer [maxSegmentSize]indexEntry
		for number := task * segmentsPerTask; number < min((task+1)*segmentsPerTask, len(x.entryCounts)); number++ {
			sorted := x.takeSortedEntries(number, &buffer)
			if !containsDuplicate(sorted, isDuplicate) {
				sorted = x.fillSegment(newSegmentPointer(number, x.depth.value), sorted)
			}
			remaining[task] = append(remaining[task], sorted...)
		}
	})
	return slices.Concat(remaining...)
}

// takeSortedEntries empties a segment that partitionEntries has filled, and returns its entries in
// buffer, sorted by hash. A counting sort by home position leaves little for the insertion sort.
func (x *hashIndex) takeSortedEntries(number int, buffer *[maxSegmentSize]indexEntry) []indexEntry {
	unsorted := x.entries[number*maxSegmentSize:][:x.entryCounts[number]]
	var starts [maxSegmentSize + 1]uint16
	for _, entry := range unsorted {
		starts[x.computeHome(entry.getHash(), x.depth.value)+1]++
	}
	var total uint16
	for home, count := range &starts {
		total += count
		starts[home] = total
	}
	for _, entry := range unsorted {
		start := &starts[x.computeHome(entry.getHash(), x.depth.value)]
		buffer[*start] = entry
		*start++
	}
	sorted := buffer[:len(unsorted)]
	for end, entry := range sorted {
		position := end
		for ; position > 0 && sorted[position-1] > entry; position-- {
			sorted[position] = sorted[position-1]
		}
		sorted[position] = entry
	}
	clear(unsorted)
	x.entryCounts[number] = 0
	return sorted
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

// partitionEntries gives the empty index x enough segments for entries, and copies each entry to
// the start of its segment, unsorted. It returns those that found no space.
func (x *hashIndex) partitionEntries(runner parallel.Runner, entries []indexEntry) []indexEntry {
	for len(entries)>>x.depth.value > computeEntryLimit(maxSegmentSize) {
		x.depth.setValue(x.depth.value + 1)
	}
	x.directory, x.entryCounts = x.allocateDirectory(1<<x.depth.value), make([]uint16, 1<<x.depth.value)
	x.segmentSize.setValue(maxSegmentSize)
	for number := range x.directory {
		x.directory[number] = newSegmentPointer(number, x.depth.value)
	}
	x.growMemory()
	parts, shift := slices.Collect(slices.Chunk(entries, entriesPerTask)), hashBits-x.depth.value
	// positions holds, for each part and segment, first the number of its entries and then the position of the next.
	positions := make([][]int32, len(parts))
	runner.RunTasks(len(parts), func(task int) {
		positions[task] = make([]int32, len(x.entryCounts))
		for _, entry := range parts[task] {
			positions[task][entry.getHash()>>shift]++
		}
	})
	for number := range x.entryCounts {
		var total int32
		for _, counts := range positions {
			counts[number], total = total, total+counts[number]
		}
		x.entryCounts[number] = uint16(min(total, maxSegmentSize))
	}
	runner.RunTasks(len(parts), func(task int) {
		remaining := parts[task][:0]
		for _, entry := range parts[task] {
			number := int(entry.getHash() >> shift)
			if position := &positions[task][number]; *position < maxSegmentSize {
				x.entries[number*maxSegmentSize+int(*position)] = entry
				*position++
			} else {
				remaining = append(remaining, entry)
			}
		}
		parts[task] = remaining
	})
	return slices.Concat(parts...)
}
