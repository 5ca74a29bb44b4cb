// Package slot maps keys to Redis Cluster hash slots, and slots to shards.
package slot

import "bytes"

// Count is the number of hash slots.
const Count = 16384

// crcTables[n] holds the CRC-16/XMODEM (polynomial 0x1021, initial value 0, no reflection) of each byte, followed by n zero bytes.
var crcTables = func() (tables [8][256]uint16) {
	for value := range 256 {
		crc := uint16(value) << 8
		for zeroCount := range tables {
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*0x1021
			}
			tables[zeroCount][value] = crc
		}
	}
	return tables
}()

// FindHashTag returns the bytes between the first "{" of key and the next "}", or nil if there are none.
func FindHashTag(key []byte) []byte {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			return key[start+1 : start+1+length]
		}
	}
	return nil
}

// ComputeSlot returns the slot of key. If it has a hash tag, only that is hashed.
func ComputeSlot(key []byte) int {
	if bytes.IndexByte(key, '{') >= 0 { // Most keys save the call.
		if tag := FindHashTag(key); tag != nil {
			key = tag
		}
	}
	var crc uint16
	// Only two of eight lookups depend on the previous ones. A move computes the slot of every key on every replica.
	for t := &crcTables; len(key) >= len(t); key = key[len(t):] {
		crc = t[7][key[0]^byte(crc>>8)] ^ t[6][key[1]^byte(crc)] ^ (t[5][key[2]] ^ t[4][key[3]] ^ t[3][key[4]] ^ t[2][key[5]] ^ t[1][key[6]] ^ t[0][key[7]])
	}
	for _, value := range key {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^value]
	}
	return int(crc % Count)
}

// Range holds the slots from First to Last inclusive.
type Range struct{ First, Last int }

// ListShards returns the shard numbers from 0 to shardCount-1.
func ListShards(shardCount int) []int {
	shards := make([]int, shardCount)
	for shard := range shards {
		shards[shard] = shard
	}
	return shards
}
