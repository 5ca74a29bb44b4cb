package session

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// refusedHashSize approximates the memory of an element of writeRefusal.hashes.
const refusedHashSize = 24

// pipelineDigest summarizes a sequence of writes.
type pipelineDigest struct {
	count               int
	firstHash, lastHash uint64
	isFirstRepeated     bool
}

func (d *pipelineDigest) addWrite(write *Request) {
	if d.lastHash = xxhash.Sum64(write.data); d.count == 0 {
		d.firstHash = d.lastHash
	} else if d.lastHash == d.firstHash {
		d.isFirstRepeated = true
	}
	d.count++
}

// listKeys returns the keys of a write, or all arguments of a read.
func (r *Request) listKeys() [][]byte {
	var command kv.Command
	if r.isWrite() && kv.DecodeCommand(r.data, &command) == nil {
		return command.Keys
	}
	return r.Arguments
}

func (w *writeRefusal) addHashes(write *Request) {
	if len(w.hashes) >= maxRefusedRequests {
		return
	}
	if w.hashes == nil {
		w.hashes = map[uint64]struct{}{}
	}
	w.hashes[xxhash.Sum64(write.data)] = struct{}{}
	for _, key := range write.listKeys() {
		w.hashes[xxhash.Sum64(key)] = struct{}{}
	}
}

func (w *writeRefusal) hasHashOf(data []byte) bool {
	_, found := w.hashes[xxhash.Sum64(data)]
	return found || len(w.hashes) >= maxRefusedRequests
}
