// Package slot maps keys to Redis Cluster hash slots, and slots to shards.
package slot

import "bytes"

// Count is the number of hash slots.
const Count = 16384

// crcTable is the table of CRC-16/XMODEM: polynomial 0x1021, initial value 0, no reflection.
var crcTable = func() (table [256]uint16) {
	for index := range table {
		crc := uint16(index) << 8
		for range 8 {
			crc = crc<<1 ^ (crc>>15)*0x1021
		}
		table[index] = crc
	}
	return table
}()

// ComputeSlot returns the slot of key. If the first "{" is followed by a "}" and the hash tag
// between them is not empty, only the tag is hashed.
func ComputeSlot(key []byte) int {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			key = key[start+1 : start+1+length]
		}
	}
	var crc uint16
	for _, value := range key {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^value]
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
