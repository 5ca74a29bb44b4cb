package server

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

type readFunc = func(output []byte, state *kv.State, r *session.Request) []byte

const (
	largeReplySize  = 256 << 10
	maxBulkOverhead = len("$1048576\r\n\r\n")
)

var errReplyTooLarge = fmt.Errorf("%w: the maximum reply size is %d bytes", resp.ErrLimit, MaxReplySize)

// In the functions below, r.Arguments excludes the command name. A read that appends nothing has been deferred.

func readGet(output []byte, state *kv.State, r *session.Request) []byte {
	value, keyType := state.GetTypedValue(r.Arguments[0])
	if keyType == kv.TypeHash {
		return appendError(output, errWrongType)
	}
	return appendValue(output, r.Version, value, keyType == kv.TypeString)
}

func readMGet(output []byte, state *kv.State, r *session.Request) []byte {
	start := len(output)
	output = resp.AppendArrayHeader(output, len(r.Arguments))
	isMeasured := false
	for index, key := range r.Arguments {
		prefetchBatch(state, r.Arguments, index)
		value, found := state.GetValue(key)
		// A second lookup costs less than the growth of a large reply, or copying values that are then discarded.
		if size := len(output) - start; !isMeasured && size+len(value) > largeReplySize {
			remainingSize := session.SumValueSizes(state, r.Arguments[index:])
			if size+remainingSize > MaxReplySize {
				return appendError(output[:start], errReplyTooLarge)
			}
			remainingSize += (len(r.Arguments) - index) * maxBulkOverhead
			if replySize := size + remainingSize; replySize > max(cap(output)-start, eventloop.MaxInlineBufferSize) && r.DeferForBuffer(replySize) {
				return output[:start]
			}
			output, isMeasured = slices.Grow(output, remainingSize), true
		}
		if output = appendValue(output, r.Version, value, found); len(output)-start > MaxReplySize {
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

func readExists(output []byte, state *kv.State, r *session.Request) []byte {
	var foundCount int64
	for index, key := range r.Arguments {
		prefetchBatch(state, r.Arguments, index)
		if _, found := state.GetValueSize(key); found {
			foundCount++
		}
	}
	return resp.AppendInteger(output, foundCount)
}

func readLength(output []byte, state *kv.State, r *session.Request) []byte {
	if state.GetType(r.Arguments[0]) == kv.TypeHash {
		return appendError(output, errWrongType)
	}
	size, _ := state.GetValueSize(r.Arguments[0])
	return resp.AppendInteger(output, int64(size))
}

func readType(output []byte, state *kv.State, r *session.Request) []byte {
	return resp.AppendSimpleString(output, state.GetType(r.Arguments[0]).String())
}

func readKeyCount(output []byte, state *kv.State, _ *session.Request) []byte {
	keyCount, isKnown := state.CountServedKeys()
	if !isKnown {
		return resp.AppendError(output, "TRYAGAIN this node is still counting the keys of the slots that its shard no longer serves")
	}
	return resp.AppendInteger(output, int64(keyCount))
}
