package kv

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A key that is not pending matches with a probability of 1e-6 beside 13 pending keys, and 5e-4 beside 50.
const pendingFilterBits, pendingFilterProbeCount = 1024, 5

// pendingFilter is a Bloom filter over the hashes of PendingKeys.
type pendingFilter struct {
	words [pendingFilterBits / 64]uint64
	// slotWriteIndex is that of PendingKeys, or 0 if the filter holds no slot.
	slotWriteIndex raft.Index
}

// buildFilter covers the entries after appliedIndex, which RemoveApplied has been given. Its time is bounded.
func (p *PendingKeys) buildFilter(appliedIndex raft.Index) (filter pendingFilter) {
	if p.invalidIndex > appliedIndex || p.writes.GetLength() > pendingFilterBits {
		for index := range filter.words {
			filter.words[index] = math.MaxUint64
		}
		return filter
	}
	if p.slotWriteIndex > appliedIndex {
		filter.slotWriteIndex = p.slotWriteIndex
	}
	for index := range p.writes.GetLength() {
		filter.addHash(p.writes.PeekAt(index).hash)
	}
	return filter
}

func (f *pendingFilter) addHash(hash uint64) {
	for range pendingFilterProbeCount {
		f.words[hash%pendingFilterBits/64] |= 1 << (hash % 64)
		hash /= pendingFilterBits
	}
}

func (f *pendingFilter) containsHash(hash uint64) bool {
	for range pendingFilterProbeCount {
		if f.words[hash%pendingFilterBits/64]>>(hash%64)&1 == 0 {
			return false
		}
		hash /= pendingFilterBits
	}
	return true
}

func (f *pendingFilter) mayContainKey(key []byte) bool {
	return f.containsHash(xxhash.Sum64(key)) || f.slotWriteIndex != 0 && f.containsHash(hashSlot(key))
}
