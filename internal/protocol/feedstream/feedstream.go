// Package feedstream names the change feed of each shard as a Redis stream.
package feedstream

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// The error codes of XREAD and FEEDREAD.
const (
	// CodeTrimmed means that records after the cursor are no longer retained.
	CodeTrimmed = "FEEDTRIMMED"
	// CodeHistory means that the cursor is not from the shard's present history.
	CodeHistory = "FEEDHISTORY"
	// CodeStream means that the key is not the stream of the shard that owns its slot.
	CodeStream = "NOFEED"
)

// FormatPrefix returns what precedes the hash tag in the stream keys of shard.
func FormatPrefix(incarnation string, shard int) string {
	return fmt.Sprintf("feed:%s:%d:", incarnation, shard)
}

// FormatKey returns a stream key of shard. tag must hash to one of its slots.
func FormatKey(incarnation string, shard int, tag string) string {
	return FormatPrefix(incarnation, shard) + "{" + tag + "}"
}

// ListKeys returns the stream key of each shard that owns a slot. Its hash tag is the lowest number that hashes to that shard.
func ListKeys(incarnation string, findOwner func(slot int) int) (sorted []string) {
	keys := map[int]string{}
	for index := range slot.Count {
		if index == 0 || findOwner(index) != findOwner(index-1) {
			keys[findOwner(index)] = ""
		}
	}
	for number, missingCount := 0, len(keys); missingCount > 0; number++ {
		tag := strconv.Itoa(number)
		if shard := findOwner(slot.ComputeSlot([]byte(tag))); keys[shard] == "" {
			keys[shard] = FormatKey(incarnation, shard, tag)
			missingCount--
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(keys)) {
		sorted = append(sorted, keys[shard])
	}
	return sorted
}
