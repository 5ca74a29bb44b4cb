package gateway

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	// cursorBits is the precision of the double in which clients in JavaScript and Lua keep a cursor.
	cursorBits = 53
	// maxFingerprintCount bounds cursorCodec.prefixes.
	maxFingerprintCount = 2 * slot.Count
)

var errInvalidCursor = errors.New("invalid cursor")

// cursorCodec converts between the cursors of nodes and those of clients, for one assignment of slots to shards.
//
// A node's cursor is a fingerprint of its hash order and a position, and already has cursorBits. So the index of the shard
// replaces the first bits of the fingerprint, which the codec remembers or asks the node for. The other bits are
// XORed with a digest of the assignment. A cursor of another assignment thus matches no fingerprint, and begins
// the whole scan again, since a slot may have moved to a shard that it has passed.
type cursorCodec struct {
	shardCount int
	// digest is never 0, so it is also the cursor that begins a scan again.
	digest uint64
	// prefixes holds the replaced bits, by the client's cursor without its position.
	prefixes map[uint64]uint64
}

func newCursorCodec(table *routing.Table) *cursorCodec {
	var assignment []byte
	for _, shard := range table.Shards {
		assignment = fmt.Appendf(assignment, "%v;", shard.Slots)
	}
	c := &cursorCodec{shardCount: len(table.Shards), prefixes: map[uint64]uint64{}}
	c.digest, _ = c.swapPrefix((xxhash.Sum64(assignment)|1)<<kv.ScanPositionBits, 0)
	return c
}

// swapPrefix returns cursor with prefix as its first bits, and the bits that were there.
func (c *cursorCodec) swapPrefix(cursor, prefix uint64) (result, previousPrefix uint64) {
	shift := cursorBits - bits.Len(uint(c.shardCount-1))
	return prefix<<shift | cursor%(1<<shift), cursor >> shift
}

// decodeCursor returns no nodeCursor unless isKnown.
func (c *cursorCodec) decodeCursor(cursor uint64) (shardIndex int, nodeCursor uint64, isKnown bool) {
	rest, index := c.swapPrefix(cursor^c.digest, 0)
	switch {
	case cursor == 0 || index >= uint64(c.shardCount):
		return 0, 0, cursor == 0
	case rest == 0:
		return int(index), 0, true
	}
	prefix, isKnown := c.prefixes[cursor>>kv.ScanPositionBits]
	nodeCursor, _ = c.swapPrefix(rest, prefix)
	return int(index), nodeCursor, isKnown
}

// encodeCursor continues with the next shard if nodeCursor is 0.
func (c *cursorCodec) encodeCursor(shardIndex int, nodeCursor uint64) uint64 {
	if nodeCursor == 0 {
		if shardIndex++; shardIndex == c.shardCount {
			return 0
		}
	}
	if len(c.prefixes) >= maxFingerprintCount {
		clear(c.prefixes)
	}
	cursor, prefix := c.swapPrefix(nodeCursor^c.digest, uint64(shardIndex))
	c.prefixes[cursor>>kv.ScanPositionBits] = prefix
	return cursor
}

// queueScan forwards SCAN to the shard that its cursor names.
func (s *session) queueScan(source *server.DataRequest) error {
	cursor, err := strconv.ParseUint(string(source.Arguments[1]), 10, cursorBits)
	if err != nil {
		return errInvalidCursor
	}
	arguments := copyArguments(source)
	s.queueFanOut(source, routing.Scan, func() ([]part, mergeFunc) { return s.backend.splitScan(cursor, slices.Clone(arguments)) })
	return nil
}

// splitScan modifies arguments. For an unknown cursor, it only asks the node for its fingerprint, and returns no key.
func (b *backend) splitScan(cursor uint64, arguments [][]byte) ([]part, mergeFunc) {
	codec := b.cursors
	shardIndex, nodeCursor, isKnown := codec.decodeCursor(cursor)
	if !isKnown {
		nodeCursor, arguments = 0, append(arguments, []byte("COUNT"), []byte("1"))
	}
	shard := b.table.Shards[shardIndex]
	arguments[1] = strconv.AppendUint(nil, nodeCursor, 10)
	return []part{{slot.Count + shard.Number, arguments}}, func(replies []resp.Reply) []byte {
		page, slots := routing.SplitSlotReport(replies[0], shard.Slots)
		mayHaveMoved := routing.HasSlotTable(replies[0])
		if _, index := codec.swapPrefix(cursor, 0); index >= uint64(codec.shardCount) && !mayHaveMoved {
			return resp.AppendError(nil, "ERR "+errInvalidCursor.Error())
		}
		if !slices.Equal(slots, shard.Slots) {
			shard.RequestSlotMaps(b.requestSlotMap)
		}
		if !slots.ContainsAll(shard.Slots) {
			return nil
		}
		nodeCursor, err := strconv.ParseUint(string(page.PopElement().Bytes), 10, cursorBits)
		if err != nil {
			return resp.AppendError(nil, "ERR the cursor of the node is invalid: "+err.Error())
		}
		next, keys := codec.encodeCursor(shardIndex, nodeCursor), page.Bytes
		if !isKnown {
			next, keys = codec.digest, resp.AppendArrayHeader(nil, 0)
			if _, _, isValid := codec.decodeCursor(cursor); isValid {
				next = cursor
			} else {
				shard.RequestSlotMaps(b.requestSlotMap) // The cursor may be from a gateway with a newer map.
			}
		}
		return append(resp.AppendBulk(resp.AppendArrayHeader(nil, 2), strconv.FormatUint(next, 10)), keys...)
	}
}
