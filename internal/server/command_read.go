package server

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/resp"
)

// Units of expiry arguments and replies.
const (
	seconds      = time.Second
	milliseconds = time.Millisecond
)

const (
	largeReplySize  = 256 << 10
	maxBulkOverhead = len("$1048576\r\n\r\n")
)

var errReplyTooLarge = fmt.Errorf("%w: the maximum reply size is %d bytes", resp.ErrLimit, MaxReplySize)

// In the functions below, r.arguments excludes the command name. A read that appends nothing has been deferred.

func readGet(output []byte, state *kv.State, r *request) []byte {
	value, found := state.GetValue(r.arguments[0])
	return appendValue(output, r.version, value, found)
}

func readMGet(output []byte, state *kv.State, r *request) []byte {
	start := len(output)
	output = resp.AppendArrayHeader(output, len(r.arguments))
	isMeasured := false
	for index, key := range r.arguments {
		prefetchBatch(state, r.arguments, index)
		value, found := state.GetValue(key)
		// A second lookup costs less than the growth of a large reply, or copying values that are then discarded.
		if size := len(output) - start; !isMeasured && size+len(value) > largeReplySize {
			remainingSize := sumValueSizes(state, r.arguments[index:])
			if size+remainingSize > MaxReplySize {
				return appendError(output[:start], errReplyTooLarge)
			}
			remainingSize += (len(r.arguments) - index) * maxBulkOverhead
			if r.deferForBuffer(output[:start], size+remainingSize) {
				return output[:start]
			}
			output, isMeasured = slices.Grow(output, remainingSize), true
		}
		if output = appendValue(output, r.version, value, found); len(output)-start > MaxReplySize {
			return appendError(output[:start], errReplyTooLarge)
		}
	}
	return output
}

// prefetchBatch overlaps the cache misses of the next keys, if index is the first of a batch.
func prefetchBatch(state *kv.State, keys [][]byte, index int) {
	if index%getBatchSize == 0 && len(keys)-index >= minPrefetchCount {
		state.PrefetchKeys(keys[index:min(index+getBatchSize, len(keys))])
	}
}

func sumValueSizes(state *kv.State, keys [][]byte) (totalSize int) {
	for _, key := range keys {
		value, _ := state.GetValue(key)
		totalSize += len(value)
	}
	return totalSize
}

func readExists(output []byte, state *kv.State, r *request) []byte {
	var foundCount int64
	for index, key := range r.arguments {
		prefetchBatch(state, r.arguments, index)
		if _, found := state.GetValue(key); found {
			foundCount++
		}
	}
	return resp.AppendInteger(output, foundCount)
}

func readLength(output []byte, state *kv.State, r *request) []byte {
	value, _ := state.GetValue(r.arguments[0])
	return resp.AppendInteger(output, int64(len(value)))
}

func readType(output []byte, state *kv.State, r *request) []byte {
	if _, found := state.GetValue(r.arguments[0]); found {
		return resp.AppendSimpleString(output, "string")
	}
	return resp.AppendSimpleString(output, "none")
}

func newTTLReader(unit time.Duration) func([]byte, *kv.State, *request) []byte {
	return func(output []byte, state *kv.State, r *request) []byte {
		ttl, found := state.GetTTL(r.arguments[0])
		switch {
		case !found:
			return resp.AppendInteger(output, -2)
		case ttl == kv.NoTTL:
			return resp.AppendInteger(output, -1)
		}
		// Expiry times are rounded up to a millisecond, and the reply must not exceed the TTL that was set.
		return resp.AppendInteger(output, int64(ttl.Truncate(milliseconds).Round(unit)/unit))
	}
}

func readKeyCount(output []byte, state *kv.State, _ *request) []byte {
	return resp.AppendInteger(output, int64(state.CountKeys()))
}
