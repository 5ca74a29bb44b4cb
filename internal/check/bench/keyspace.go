package bench

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// A key is 16 bytes: the prefix, 'c' for a counter or 'v' for an opaque value, six digits of the
// row, and a suffix of three characters that steers the CRC to the key's slot. The keys of a slot
// can thus be listed for a batch although they have no hash tag.
const (
	keySize       = 16
	keyPrefixSize = 6
	keyRowSize    = 6
	keyDigitBits  = 5
	keySuffixSize = 3
	keyAlphabet   = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_"
)

// keyID is column*rowCount + row. A column is an index into keyspace.columns.
type keyID uint32

type keyName [keySize]byte

// location is small, because every request loads a random one.
type location struct{ slot, shard uint16 }

// keyspace names the keys of a load and assigns them to slots, row by row.
type keyspace struct {
	keyCount   int
	rowCount   uint32
	shardCount int // of the cluster, including shards without keys
	// accountKeyCount is the least number of keys of a column.
	accountKeyCount int
	columns         []location
	template        keyName
	// The slot of a name without its suffix is the XOR of templateSlot and one element of digitSlots for each digit.
	templateSlot uint16
	digitSlots   [keyRowSize][1 << keyDigitBits]uint16
	suffixes     *[slot.Count][keySuffixSize]byte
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
	k := &keyspace{keyCount: options.KeyCount, accountKeyCount: options.countAccountKeys(), suffixes: getSuffixes()}
	for index := range uint16(slot.Count) {
		// In bit-reversed order, even a few keys are spread evenly over the shards.
		slotIndex := int(bits.Reverse16(index) >> 2)
		shard := findShard(slotIndex)
		k.shardCount = max(k.shardCount, shard+1)
		if len(k.columns) < k.keyCount/k.accountKeyCount && (options.Shard == AllShards || options.Shard == shard) {
			k.columns = append(k.columns, location{uint16(slotIndex), uint16(shard)})
		}
	}
	if len(k.columns) == 0 {
		return nil, fmt.Errorf("%w: shard %d must be below the shard count %d", ErrInvalidOptions, options.Shard, k.shardCount)
	}
	k.rowCount = uint32((k.keyCount + len(k.columns) - 1) / len(k.columns))
	copy(k.template[:], options.KeyPrefix)
	k.template[keyPrefixSize] = 'c'
	if options.ValueSize > 0 {
		k.template[keyPrefixSize] = 'v'
	}
	k.templateSlot = uint16(slot.ComputeSlot(k.template[:]))
	for index := range k.digitSlots {
		for digit := range k.digitSlots[index] {
			var name keyName
			name[keyPrefixSize+keyRowSize-index] = keyAlphabet[digit]
			k.digitSlots[index][digit] = uint16(slot.ComputeSlot(name[:]))
		}
	}
	return k, nil
}

func (k *keyspace) getKey(column, row int) keyID {
	return keyID(uint32(column)*k.rowCount + uint32(row))
}

// getKeyByIndex returns the key at index, which is below keyCount.
func (k *keyspace) getKeyByIndex(index int) keyID {
	return k.getKey(index%len(k.columns), index/len(k.columns))
}

func (k *keyspace) locateKey(key keyID) (column location, row uint32) {
	return k.columns[uint32(key)/k.rowCount], uint32(key) % k.rowCount
}

func (k *keyspace) getShard(key keyID) int {
	column, _ := k.locateKey(key)
	return int(column.shard)
}

// countRows returns the number of keys in column. The last row may be incomplete.
func (k *keyspace) countRows(column int) int {
	return (k.keyCount - column + len(k.columns) - 1) / len(k.columns)
}

// formatName writes the name of key to name.
func (k *keyspace) formatName(name *keyName, key keyID) {
	*name = k.template
	column, row := k.locateKey(key)
	suffixSlot := column.slot ^ k.templateSlot
	for index := range keyRowSize {
		digit := row % (1 << keyDigitBits)
		name[keyPrefixSize+keyRowSize-index] = keyAlphabet[digit]
		suffixSlot ^= k.digitSlots[index][digit]
		row >>= keyDigitBits
	}
	copy(name[keySize-keySuffixSize:], k.suffixes[suffixSlot][:])
}
