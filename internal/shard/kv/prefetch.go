package kv

import (
	"slices"
	"unsafe"
)

const (
	// prefetchBatchSize is about the number of lookups whose cache misses one core can overlap.
	prefetchBatchSize = 32
	cacheLineSize     = 64
)

// prefetchList collects two addresses for each lookup of a batch. Go has no prefetch instruction,
// but the processor overlaps the cache misses of a loop that holds nothing except loads.
type prefetchList struct {
	addresses [2 * prefetchBatchSize]*byte
	count     int
}

func (l *prefetchList) addPair(first, second *byte) {
	l.addresses[l.count], l.addresses[l.count+1] = first, second
	l.count += 2
}

// addHome adds the entries at which a search for hash begins.
func (l *prefetchList) addHome(index *hashIndex, hash keyHash) {
	if index.directory == nil {
		return
	}
	_, segment, home := index.locateHash(hash)
	last := min(home+cacheLineSize/entrySize, len(segment)) - 1
	l.addPair((*byte)(unsafe.Pointer(&segment[home])), (*byte)(unsafe.Pointer(&segment[last])))
}

// loadAll reads every address and empties the list. The result, and the absence of inlining,
// keep the compiler from removing the loads.
//
//go:noinline
func (l *prefetchList) loadAll() (sum byte) {
	for _, address := range l.addresses[:l.count] {
		sum += *address
	}
	l.count = 0
	return sum
}

// prefetchKeys loads the index entries, and then the records, of at most prefetchBatchSize keys.
func (t *keyTable) prefetchKeys(keys [][]byte) {
	var hashes [prefetchBatchSize]keyHash
	for i, key := range keys {
		hashes[i] = t.seed.computeHash(key)
	}
	t.prefetchHashes(hashes[:len(keys)])
}

func (t *keyTable) prefetchHashes(hashes []keyHash) {
	var addresses prefetchList
	for _, hash := range hashes {
		addresses.addHome(&t.index, hash)
	}
	addresses.loadAll()
	for _, hash := range hashes {
		addresses.addRecord(t, hash)
	}
	addresses.loadAll()
}

// addRecord adds the first record with hash, if there is one.
func (l *prefetchList) addRecord(table *keyTable, hash keyHash) {
	for target := range table.index.findReferences(hash) {
		cell := table.cells.getCell(target)
		l.addPair(&cell[0], &cell[min(len(cell), cacheLineSize)-1])
		return
	}
}

// Lookup is a search for Key in State. PrefetchLookups skips one whose State is nil.
type Lookup struct {
	State *State
	Key   []byte
	hash  keyHash
}

// PrefetchLookups is State.PrefetchKeys for keys of several states.
func PrefetchLookups(lookups []Lookup) {
	var addresses prefetchList
	for batch := range slices.Chunk(lookups, prefetchBatchSize) {
		for i := range batch {
			if l := &batch[i]; l.State != nil {
				l.hash = l.State.keys.seed.computeHash(l.Key)
				addresses.addHome(&l.State.keys.index, l.hash)
			}
		}
		addresses.loadAll()
		for i := range batch {
			if l := &batch[i]; l.State != nil {
				addresses.addRecord(&l.State.keys, l.hash)
			}
		}
		addresses.loadAll()
	}
}

// GetValue is State.GetValue. It requires PrefetchLookups.
func (l *Lookup) GetValue() (value []byte, found bool) {
	lookup := l.State.keys.findHashedKey(l.Key, l.hash)
	value, _ = lookup.getVisible()
	return value, lookup.isLive
}
