package kv

import (
	"sort"
)

// removalSet marks the requests of one block that were removed before their expiry. They keep their bytes until
// then, but have no index entry. A nil set is empty.
type removalSet [requestBlockSize/requestPrefixSize/64 + 1]uint64

func locateRemoval(target reference) (index int, mask uint64) {
	// No two requests start within requestPrefixSize bytes.
	number := int(target%requestBlockSize) / requestPrefixSize
	return number / 64, 1 << (number % 64)
}

func (s *removalSet) containsRequest(target reference) bool {
	if s == nil {
		return false
	}
	index, mask := locateRemoval(target)
	return s[index]&mask != 0
}

// removeRequest removes the live request with digest, if there is one.
func (t *requestTable) removeRequest(digest requestDigest) {
	if _, found := t.findRequest(digest); !found {
		return
	}
	hash := t.computeHash(digest)
	for target := range t.index.findReferences(hash) {
		block := &t.blocks[target/requestBlockSize]
		offset, live := block.start.value+queueOffset(target%requestBlockSize), &block.queue.live
		stored, encoded := t.readAt(target)
		if offset < live.start.value || stored.digest != digest {
			continue
		}
		index := sort.Search(len(live.cohorts), func(index int) bool { return live.cohorts[index].end > offset })
		if index == len(live.cohorts) || !live.cohorts[index].isIntact() {
			t.isCorrupt = true
			return
		}
		group := &live.cohorts[index]
		change := totals{count: 1, hash: computeRequestHash(encoded, group.expiry)}.negateTotals()
		group.addTotals(change)
		group.checksum = group.computeChecksum()
		t.live.addTotals(change)
		t.index.removeEntry(newIndexEntry(hash, target))
		block.markRemoved(target)
		return
	}
}

func (b *requestBlock) markRemoved(target reference) {
	switch b.removed {
	case nil:
		b.removed = new(removalSet)
	case b.removedAtSnapshot:
		b.removed = new(*b.removed)
	}
	index, mask := locateRemoval(target)
	b.removed[index] |= mask
}
