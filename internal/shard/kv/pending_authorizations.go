package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// pendingAuthorizations holds the request IDs of the authorizations that are not applied yet. It uses whole
// hashes instead of buckets, because a false match delays every read. The zero value is empty.
type pendingAuthorizations struct {
	counts map[uint64]int
	queue  fifo.Queue[pendingAuthorization]
}

type pendingAuthorization struct {
	hash  uint64
	index raft.Index
}

func (p *pendingAuthorizations) addRequestID(requestID []byte, index raft.Index) {
	if p.counts == nil {
		p.counts = map[uint64]int{}
	}
	hash := xxhash.Sum64(requestID)
	p.counts[hash]++
	p.queue.Push(pendingAuthorization{hash, index})
}

func (p *pendingAuthorizations) mayContain(requestID []byte) bool {
	return p.counts[xxhash.Sum64(requestID)] > 0
}

func (p *pendingAuthorizations) removeApplied(appliedIndex raft.Index) {
	for oldest := p.queue.Peek(); oldest != nil && oldest.index <= appliedIndex; oldest = p.queue.Peek() {
		hash := p.queue.Pop().hash
		if p.counts[hash]--; p.counts[hash] == 0 {
			delete(p.counts, hash)
		}
	}
}
