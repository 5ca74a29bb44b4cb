package gateway

import (
	"errors"
	"math/bits"
	"slices"
	"strconv"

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

// cursorCodec converts between the cursors of nodes and those of clients. A node's cursor is a fingerprint of its hash
// order and a position, and already has cursorBits. So the index of the shard replaces the first bits of the fingerprint,
// which the codec remembers. If it does not know them, the node begins its shard again, and its reply reveals them.
type cursorCodec struct {
	shardCount int
	// prefixes holds the replaced bits, by the client's cursor without its position.
	prefixes map[uint64]uint64
}

func newCursorCodec(shardCount int) *cursorCodec {
	return &cursorCodec{shardCount: shardCount, prefixes: map[uint64]uint64{}}
}

// swapPrefix returns cursor with prefix as its first bits, and the bits that were there.
func (c *cursorCodec) swapPrefix(cursor, prefix uint64) (result, previousPrefix uint64) {
	shift := cursorBits - bits.Len(uint(c.shardCount-1))
	return prefix<<shift | cursor%(1<<shift), cursor >> shift
}

func (c *cursorCodec) decodeCursor(text []byte) (shardIndex int, nodeCursor uint64, err error) {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, 0, errInvalidCursor
	}
	nodeCursor, index := c.swapPrefix(cursor, c.prefixes[cursor>>kv.ScanPositionBits])
	if index >= uint64(c.shardCount) {
		return 0, 0, errInvalidCursor
	}
	return int(index), nodeCursor, nil
}

// encodeCursor continues with the next shard if nodeCursor is 0.
func (c *cursorCodec) encodeCursor(shardIndex int, nodeCursor uint64) uint64 {
	if nodeCursor == 0 {
		shardIndex = (shardIndex + 1) % c.shardCount
	}
	if len(c.prefixes) >= maxFingerprintCount {
		clear(c.prefixes)
	}
	cursor, prefix := c.swapPrefix(nodeCursor, uint64(shardIndex))
	c.prefixes[cursor>>kv.ScanPositionBits] = prefix
	return cursor
}

// queueScan forwards SCAN to the shard that its cursor names.
func (s *session) queueScan(source *server.DataRequest) error {
	codec := s.backend.cursors
	shardIndex, nodeCursor, err := codec.decodeCursor(source.Arguments[1])
	if err != nil {
		return err
	}
	arguments := slices.Clone(source.Arguments)
	arguments[1] = strconv.AppendUint(nil, nodeCursor, 10)
	r := s.newRequest(slot.Count+shardIndex, source.Version)
	r.data, r.class, r.filterReply = resp.AppendCommand(r.data, arguments...), routing.Scan, source.FilterReply
	r.merger = &merger{partCount: 1, mergeReplies: func(replies []resp.Reply) []byte {
		nodeCursor, err := strconv.ParseUint(string(replies[0].PopElement().Bytes), 10, cursorBits)
		if err != nil {
			return resp.AppendError(nil, "ERR the cursor of the node is invalid: "+err.Error())
		}
		cursor := strconv.FormatUint(codec.encodeCursor(shardIndex, nodeCursor), 10)
		return append(resp.AppendBulk(resp.AppendArrayHeader(nil, 2), cursor), replies[0].Bytes...)
	}}
	s.pushRequest(r)
	return nil
}
