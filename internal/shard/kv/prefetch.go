package kv

import "unsafe"

const (
	// prefetchBatchSize is about the number of lookups whose cache misses one core can overlap.
	prefetchBatchSize = 32
	cacheLineSize     = 64
)

// prefetchList collects two addresses for each lookup, and loads them when it is full. Go has no prefetch instruction,
// but the processor overlaps the cache misses of a loop that holds nothing except loads.
type prefetchList struct {
	addresses [2 * prefetchBatchSize]*byte
	count     int
}

func (l *prefetchList) addPair(first, second *byte) {
	if l.count == len(l.addresses) {
		l.loadAll()
	}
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
	addresses.addRecords(t, hashes)
	addresses.loadAll()
}

// addRecords adds the first record with each of hashes. Their index entries should be loaded.
func (l *prefetchList) addRecords(t *keyTable, hashes []keyHash) {
	for _, hash := range hashes {
		for target := range t.index.findReferences(hash) {
			if cell := t.cells.getCell(target); cell != nil {
				l.addPair(&cell[0], &cell[min(len(cell), 2*cacheLineSize)-1])
			}
			break
		}
	}
}
