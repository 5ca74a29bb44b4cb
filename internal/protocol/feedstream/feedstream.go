// Package feedstream names the change feed of each shard as a Redis stream.
package feedstream

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// The error codes of XREAD and FEEDREAD.
const (
	// CodeTrimmed means that records after the cursor are no longer retained.
	CodeTrimmed = "FEEDTRIMMED"
	// CodeHistory means that the cursor is not from the shard's present history.
	CodeHistory = "FEEDHISTORY"
	// CodeStream means that the key is not a stream of this cluster.
	CodeStream = "NOFEED"
)

// StatusOption, as the last argument of FEEDREAD, adds the shard's resolved timestamp, its served slots, and whether they have ever changed.
const StatusOption = "STATUS"

// FormatKey returns a stream key of shard. Unless tag hashes to one of its slots, a read is redirected with ASK.
func FormatKey(incarnation string, shard int, tag string) string {
	return fmt.Sprintf("feed:%s:%d:{%s}", incarnation, shard, tag)
}

// ParseKey takes a result of FormatKey.
func ParseKey(key []byte) (incarnation string, shard int, isValid bool) {
	fields := strings.SplitN(string(key), ":", 4)
	if len(fields) < 4 || fields[0] != "feed" {
		return "", 0, false
	}
	shard, err := strconv.Atoi(fields[2])
	return fields[1], shard, err == nil && shard >= 0
}

// ListKeys returns the keys of streamCount streams. A hash tag is the lowest number that hashes to the shard, or 0 if that has no slot.
func ListKeys(incarnation string, streamCount int, slotMap *slot.Map) []string {
	keys, missingCount := make([]string, streamCount), 0
	for shard := range keys {
		if shard < slotMap.CountShards() && len(slotMap.GetSlots(shard)) > 0 {
			missingCount++
		} else {
			keys[shard] = FormatKey(incarnation, shard, "0")
		}
	}
	for number := 0; missingCount > 0; number++ {
		tag := strconv.Itoa(number)
		if shard := slotMap.FindKeyShard([]byte(tag)); shard < streamCount && keys[shard] == "" {
			keys[shard] = FormatKey(incarnation, shard, tag)
			missingCount--
		}
	}
	return keys
}
