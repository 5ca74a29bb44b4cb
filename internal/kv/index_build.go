package kv

import "unsafe"

// deferEntries makes the empty index x collect entries without indexing them, until buildSegments.
// That avoids a cache miss for each entry, and all splits (journal/key-table.md).
func (x *hashIndex) deferEntries() { x.isDeferring = true }

func (x *hashIndex) appendDeferredEntry(entry indexEntry) {
	x.deferredCount++
	x.deferred.growMemory(x.deferredCount * entrySize)
	viewEntries(&x.deferred)[x.deferredCount-1] = entry
}

func viewEntries(memory *region) []indexEntry {
	return unsafe.Slice((*indexEntry)(unsafe.Pointer(unsafe.SliceData(memory.data))), len(memory.data)/entrySize)
}

// buildSegments indexes the deferred entries. It calls isDuplicate for references with equal
// hashes, and stops as soon as that holds.
func (x *hashIndex) buildSegments(isDuplicate func(first, second reference) bool) (hasDuplicate bool) {
	deferred := x.deferred
	defer deferred.freeMemory()
	entries := viewEntries(&deferred)[:x.deferredCount]
	*x = hashIndex{}
	insertUnique := func(entries []indexEntry) {
		for i := 0; i < len(entries) && !hasDuplicate; i++ {
			for other := range x.findReferences(entries[i].getHash()) {
				hasDuplicate = hasDuplicate || isDuplicate(other, entries[i].getReference())
			}
			x.insertEntry(entries[i])
		}
	}
	if len(entries) > computeEntryLimit(maxSegmentSize) {
		entries = x.partitionEntries(entries)
		var buffer [maxSegmentSize]indexEntry
		for number := range len(x.entryCounts) {
			unsorted := x.entries[number*maxSegmentSize:][:x.entryCounts[number]]
			count := copy(buffer[:], unsorted)
			clear(unsorted)
			x.entryCounts[number] = 0
			insertUnique(buffer[:count])
		}
	}
	insertUnique(entries)
	return hasDuplicate
}

// partitionEntries gives the empty index x enough segments for entries, and copies each entry to
// the start of its segment, unsorted. It returns those that found no room, in the memory of entries.
func (x *hashIndex) partitionEntries(entries []indexEntry) (remaining []indexEntry) {
	for len(entries)>>x.depth > computeEntryLimit(maxSegmentSize) {
		x.depth++
	}
	x.directory, x.entryCounts, x.segmentSize = make([]segmentPointer, 1<<x.depth), make([]uint16, 1<<x.depth), maxSegmentSize
	for number := range x.directory {
		x.directory[number] = segmentPointer{number: uint32(number), depth: x.depth}
	}
	x.growMemory()
	remaining = entries[:0]
	for _, entry := range entries {
		number := int(entry.getHash() >> (hashBits - x.depth))
		if count := &x.entryCounts[number]; *count < maxSegmentSize {
			x.entries[number*maxSegmentSize+int(*count)] = entry
			*count++
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining
}
