package bench

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// version is the number of writes that a value reflects.
type version = uint32

// Every value starts with a balance of twelve digits: the key's initial balance minus the version.
// Initial balances differ between keys, so the value of another key does not decode.
const (
	balanceSize       = 12
	minInitialBalance = 200_000_000_000
	balanceRangeBits  = 39

	paddingOffsetCount = 4096
)

// getPadding supplies the rest of an opaque value, from an offset that depends on the balance.
var getPadding = sync.OnceValue(func() []byte {
	random := rand.New(rand.NewPCG(1, 1))
	text := make([]byte, paddingOffsetCount+MaxValueSize)
	for index := range text {
		text[index] = keyAlphabet[random.IntN(len(keyAlphabet))]
	}
	return text
})

// getInitialBalance depends on the slot and the row alone, as the name does, so loads with
// different key counts agree on it.
func (k *keyspace) getInitialBalance(key keyID) int64 {
	column, row := k.locateKey(key)
	hash := (uint64(row)<<16 | uint64(column.slot)) * 0x9e3779b97f4a7c15
	return minInitialBalance + int64(hash>>(64-balanceRangeBits))
}

// appendValue appends the value of key after writeCount writes. A valueSize of 0 gives a counter.
func (k *keyspace) appendValue(buffer []byte, key keyID, writeCount version, valueSize int) []byte {
	balance := k.getInitialBalance(key) - int64(writeCount)
	buffer = strconv.AppendInt(buffer, balance, 10)
	return append(buffer, getPadding()[balance%paddingOffsetCount:][:max(valueSize-balanceSize, 0)]...)
}

// decodeValue returns the version of a value that appendValue produced for key, with any valueSize.
func (k *keyspace) decodeValue(key keyID, value []byte) (decoded version, isValid bool) {
	if len(value) < balanceSize || len(value) > MaxValueSize {
		return 0, false
	}
	balance, isValid := resp.ParseInteger(value[:balanceSize])
	if !isValid {
		return 0, false
	}
	decoded, isValid = k.decodeBalance(key, balance)
	return decoded, isValid && bytes.HasPrefix(getPadding()[balance%paddingOffsetCount:], value[balanceSize:])
}

func (k *keyspace) decodeBalance(key keyID, balance int64) (decoded version, isValid bool) {
	difference := uint64(k.getInitialBalance(key) - balance)
	return version(difference), difference <= math.MaxUint32
}
