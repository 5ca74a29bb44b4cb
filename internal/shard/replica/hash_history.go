package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// hashHistorySize is the number of entries by which the members of a majority may be apart when the
// leader compares their hashes.
const hashHistorySize = 256

// indexedHash is the hash of a state that has applied the log up to index.
type indexedHash struct {
	index raft.Index
	hash  uint64
}

// hashHistory holds recent hashes of one node. It is indexed by the log index modulo its size.
type hashHistory [hashHistorySize]indexedHash

func (h *hashHistory) addHash(added indexedHash) { h[added.index%hashHistorySize] = added }

func (h *hashHistory) findHash(index raft.Index) (stored indexedHash, found bool) {
	stored = h[index%hashHistorySize]
	return stored, stored.index == index
}

func (h *hashHistory) containsHash(expected indexedHash) bool {
	return h[expected.index%hashHistorySize] == expected
}

// restoreHashes starts the history with the hashes from the replay of the log. Restarted nodes
// have applied different indexes, and could otherwise not be compared.
func (r *Replica) restoreHashes(replayed *hashHistory) {
	r.refreshHash()
	r.hashes.own = *replayed
	r.hashes.own.addHash(r.hashes.newest)
}
