package bench

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/slot"
)

// A key is 16 bytes: the prefix, 'c' for a counter or 'v' for an opaque value, six digits of the
// row, and a suffix of three characters that steers the CRC to the key's slot. The keys of a slot
// can thus be listed for a batch although they have no hash tag.
const (
	keySize       = 16
	keyPrefixSize = 6
	keyRowSize    = 6
	keySuffixSize = 3
	keyAlphabet   = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_"
)

// keyID is column*rowCount + row. A column is an index into keyspace.slots.
type keyID uint32

type keyName [keySize]byte

// keyspace names the keys of a load and assigns them to slots, row by row.
type keyspace struct {
	keyCount   int
	rowCount   uint32
	shardCount int   // of the cluster, including shards without keys
	slots      []int // by column
	shards     []int // by column
	template   keyName
	suffixes   *[slot.Count][keySuffixSize]byte
}

// getSuffixes returns, for each slot, a suffix whose own CRC is that slot. The CRC is linear and
// starts at zero, so replacing three trailing zero bytes by a suffix XORs the suffix's slot into the key's.
var getSuffixes = sync.OnceValue(func() *[slot.Count][keySuffixSize]byte {
	var suffixes [slot.Count][keySuffixSize]byte
	for code := 1<<(6*keySuffixSize) - 1; code >= 0; code-- {
		suffix := [keySuffixSize]byte{keyAlphabet[code>>12], keyAlphabet[code>>6&63], keyAlphabet[code&63]}
		suffixes[slot.ComputeSlot(suffix[:])] = suffix
	}
	return &suffixes
})

func newKeyspace(options *Options, findShard func(slot int) int) (*keyspace, error) {
	k := &keyspace{keyCount: options.KeyCount, suffixes: getSuffixes()}
	for index := range uint16(slot.Count) {
		// In bit-reversed order, even a few keys are spread evenly over the shards.
		slotIndex := int(bits.Reverse16(index) >> 2)
		shard := findShard(slotIndex)
		k.shardCount = max(k.shardCount, shard+1)
		if len(k.slots) < k.keyCount && (options.Shard == AllShards || options.Shard == shard) {
			k.slots, k.shards = append(k.slots, slotIndex), append(k.shards, shard)
		}
	}
	if len(k.slots) == 0 {
		return nil, fmt.Errorf("%w: shard %d must be below the shard count %d", ErrInvalidOptions, options.Shard, k.shardCount)
	}
	k.rowCount = uint32((k.keyCount + len(k.slots) - 1) / len(k.slots))
	copy(k.template[:], options.KeyPrefix)
	k.template[keyPrefixSize] = 'c'
	if options.ValueSize > 0 {
		k.template[keyPrefixSize] = 'v'
	}
	return k, nil
}

func (k *keyspace) getKey(column, row int) keyID {
	return keyID(uint32(column)*k.rowCount + uint32(row))
}

// getKeyByIndex returns the key at index, which is below keyCount.
func (k *keyspace) getKeyByIndex(index int) keyID {
	return k.getKey(index%len(k.slots), index/len(k.slots))
}

func (k *keyspace) getColumn(key keyID) int { return int(uint32(key) / k.rowCount) }

func (k *keyspace) getShard(key keyID) int { return k.shards[k.getColumn(key)] }

// countRows returns the number of keys in column. The last row may be incomplete.
func (k *keyspace) countRows(column int) int {
	return (k.keyCount - column + len(k.slots) - 1) / len(k.slots)
}

// formatName writes the name of key to name.
func (k *keyspace) formatName(name *keyName, key keyID) {
	*name = k.template
	row := uint32(key) % k.rowCount
	for index := keyPrefixSize + keyRowSize; index > keyPrefixSize; index-- {
		name[index] = keyAlphabet[row&31]
		row >>= 5
	}
	suffix := &k.suffixes[slot.ComputeSlot(name[:])^k.slots[k.getColumn(key)]]
	copy(name[keySize-keySuffixSize:], suffix[:])
}
