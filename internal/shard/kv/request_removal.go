package kv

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
	_, target, found := t.locateRequest(digest)
	if !found {
		return
	}
	group := t.findCohort(target)
	if group == nil {
		return
	}
	_, encoded := t.readAt(target)
	change := totals{count: 1, hash: computeRequestHash(encoded, group.expiry)}.negateTotals()
	group.addTotals(change)
	group.checksum = group.computeChecksum()
	t.live.addTotals(change)
	t.index.removeEntry(newIndexEntry(t.computeHash(digest), target))
	t.blocks[target/requestBlockSize].markRemoved(target)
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
