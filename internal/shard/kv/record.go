package kv

import (
	"encoding/binary"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// noExpiry is the expiry time of a key that does not expire.
const noExpiry raft.LogTime = 0

// keyRecord is a key with its value. Memory and snapshots share its encoding:
//
//	varint  2*len(key) + (1 if there is an expiry time)
//	varint  len(value)
//	uint64  expiry time, little endian, if any
//	key, value
type keyRecord struct {
	key, value []byte
	expiry     raft.LogTime
	// encoded is the whole encoding. key and value alias it.
	encoded []byte
}

func (r *keyRecord) isExpired(now raft.LogTime) bool { return r.expiry != noExpiry && r.expiry <= now }

func appendKeyRecord(buffer, key, value []byte, expiry raft.LogTime) []byte {
	if expiry == noExpiry {
		buffer = wire.AppendUint(wire.AppendUint(buffer, 2*len(key)), len(value))
	} else {
		buffer = wire.AppendUint(wire.AppendUint(buffer, 2*len(key)+1), len(value))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(expiry))
	}
	return append(append(buffer, key...), value...)
}

// decodeRecord decodes the record at the start of data, and reports whether it is valid.
func (r *keyRecord) decodeRecord(data []byte) (isValid bool) {
	keyField, keyFieldSize := binary.Uvarint(data)
	if keyFieldSize <= 0 {
		return false
	}
	valueSize, valueFieldSize := binary.Uvarint(data[keyFieldSize:])
	if valueFieldSize <= 0 || keyField/2 > MaxKeySize || valueSize > MaxValueSize {
		return false
	}
	const expirySize = 8
	hasExpiry := keyField % 2
	keyStart := keyFieldSize + valueFieldSize + int(hasExpiry)*expirySize
	valueStart := keyStart + int(keyField/2)
	end := valueStart + int(valueSize)
	if end > len(data) {
		return false
	}
	r.key, r.value, r.encoded, r.expiry = data[keyStart:valueStart:valueStart], data[valueStart:end:end], data[:end:end], noExpiry
	if hasExpiry == 0 {
		return true
	}
	r.expiry = raft.LogTime(binary.LittleEndian.Uint64(data[keyStart-expirySize:]))
	return r.expiry > 0
}
