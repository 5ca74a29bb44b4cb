package export

import (
	"hash/maphash"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// generationTable holds the generations of the balances with open holds, by the hashes of their keys. It has a lock for each part.
type generationTable struct {
	seed  maphash.Seed
	parts [256]struct {
		mutex       sync.Mutex
		generations map[uint64]kv.Generation
	}
}

func newGenerationTable() *generationTable {
	t := &generationTable{seed: maphash.MakeSeed()}
	for index := range t.parts {
		t.parts[index].generations = map[uint64]kv.Generation{}
	}
	return t
}

// addKey is safe for concurrent use.
func (t *generationTable) addKey(key []byte, generation kv.Generation) {
	hash := maphash.Bytes(t.seed, key)
	part := &t.parts[uint8(hash)]
	part.mutex.Lock()
	defer part.mutex.Unlock()
	part.generations[hash] = generation
}

// findGeneration must not overlap addKey. It returns 0 for a key without open holds.
func (t *generationTable) findGeneration(key []byte) kv.Generation {
	hash := maphash.Bytes(t.seed, key)
	return t.parts[uint8(hash)].generations[hash]
}
