package kv

import (
	"bytes"
	"encoding/hex"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// holdEntry is one hold in a leaf of a holdTable. Integers are varints:
//
//	len(id)*entryFlagsLimit + flags, with a length of 0 for a UUID
//	id
//	deadline less the expiry time of the leaf, with entryHasDelay
//	len(payment), unless entryIsLast
//	payment
type holdEntry struct {
	id       packedID
	deadline raft.LogTime
	payment  []byte
}

const (
	entryHasDelay = 1 << iota
	entryIsLast
	entryFlagsLimit
)

// packedID is a request ID. A UUID in lower case, the most common long form, takes uuidSize bytes.
type packedID struct {
	data   []byte
	isUUID bool
}

const uuidSize, uuidTextSize = 16, 36

var uuidGroupSizes = [...]int{4, 2, 2, 2, 6}

// packID returns a value that aliases id or buffer.
func packID(id []byte, buffer *[uuidSize]byte) packedID {
	if len(id) != uuidTextSize {
		return packedID{data: id}
	}
	packed := packedID{data: buffer[:0], isUUID: true}
	for index, size := range uuidGroupSizes {
		var err error
		if packed.data, err = hex.AppendDecode(packed.data, id[2*len(packed.data)+index:][:2*size]); err != nil {
			return packedID{data: id}
		}
	}
	if !bytes.Equal(packed.unpackID(new([uuidTextSize]byte)), id) {
		return packedID{data: id}
	}
	return packed
}

// unpackID returns the request ID, which aliases p or buffer.
func (p packedID) unpackID(buffer *[uuidTextSize]byte) []byte {
	if !p.isUUID {
		return p.data
	}
	text, rest := buffer[:0], p.data
	for _, size := range uuidGroupSizes {
		if text, rest = hex.AppendEncode(text, rest[:size]), rest[size:]; len(rest) > 0 {
			text = append(text, '-')
		}
	}
	return text
}

// appendLeaf returns the value of a leaf with entries, and its expiry time.
func appendLeaf(buffer []byte, entries []holdEntry) (value []byte, earliest raft.LogTime) {
	earliest = entries[0].deadline
	for index := range entries {
		earliest = min(earliest, entries[index].deadline)
	}
	for index, entry := range entries {
		flagsIndex, idField := len(buffer), len(entry.id.data)*entryFlagsLimit
		if entry.id.isUUID {
			idField = 0
		}
		if buffer = append(wire.AppendUint(buffer, idField), entry.id.data...); entry.deadline > earliest {
			buffer[flagsIndex] |= entryHasDelay
			buffer = wire.AppendUint(buffer, entry.deadline-earliest)
		}
		if index == len(entries)-1 {
			buffer[flagsIndex] |= entryIsLast
		} else {
			buffer = wire.AppendUint(buffer, len(entry.payment))
		}
		buffer = append(buffer, entry.payment...)
	}
	return buffer, earliest
}

// appendHoldEntries appends the holds of node, which they alias. A branch has none. After an error, the entries must be discarded.
func appendHoldEntries(entries []holdEntry, node *keyRecord) ([]holdEntry, error) {
	if node.isBranch() {
		return entries, nil
	}
	reader := wire.NewReader(node.value)
	for reader.Len() > 0 {
		flags := int(reader.ReadBounded((MaxRequestIDSize+1)*entryFlagsLimit - 1))
		entry, idSize := holdEntry{deadline: node.expiry}, flags/entryFlagsLimit
		if idSize == 0 {
			entry.id.isUUID, idSize = true, uuidSize
		}
		if entry.id.data = reader.ReadFixed(idSize); flags&entryHasDelay != 0 {
			entry.deadline += min(raft.LogTime(readAmount(&reader)), math.MaxInt64-node.expiry)
		}
		if flags&entryIsLast != 0 {
			entry.payment = reader.ReadFixed(reader.Len())
		} else {
			entry.payment = reader.ReadBytes()
		}
		entries = append(entries, entry)
	}
	return entries, reader.Err()
}
