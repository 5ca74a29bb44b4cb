package kv

import (
	"encoding/binary"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// noExpiry is the expiry time of a key that does not expire.
const noExpiry raft.LogTime = 0

// valueType says how to interpret the value of a key. The values are part of the snapshot format, which has space for four.
type valueType uint8

const (
	typeString valueType = iota
	typeHash
	valueTypeLimit
)

const (
	// The records of holds and payments exceed the limits of a client's key and value by less than these.
	maxRecordKeySize   = MaxKeySize + 31
	maxRecordValueSize = MaxValueSize + 64
	// descriptorFlag exceeds the first field of every record without a descriptor.
	descriptorFlag = 2 * (maxRecordKeySize + 1)
	// attributeSizeLimit exceeds the size of the attributes of every record.
	attributeSizeLimit = 64
)

// keyRecord is a key with its value. Memory and snapshots share its encoding:
//
//	varint  2*len(key) + (1 if there is an expiry time) + (descriptorFlag if there is a descriptor)
//	varint  len(value)
//	byte    descriptor, unless it is 0: valueType*attributeSizeLimit + len(attributes)
//	uint64  expiry time, little endian, if any
//	attributes, key, value
//
// The attributes are those of a balance (balance.go) and a Unix time (unix_expiry.go). A record without a descriptor is encoded as in release 0.1.0.
type keyRecord struct {
	key, value []byte
	expiry     raft.LogTime
	// encoded is the whole encoding. key and value alias it.
	encoded    []byte
	descriptor byte
}

// keyContents is everything that a record stores under its key.
type keyContents struct {
	value, attributes []byte
	valueType         valueType
	expiry            raft.LogTime
}

func (r *keyRecord) isExpired(now raft.LogTime) bool { return r.expiry != noExpiry && r.expiry <= now }

// isWithinKeyLimits reports whether a client could have stored r.
func (r *keyRecord) isWithinKeyLimits() bool {
	return len(r.key) <= MaxKeySize && len(r.value) <= MaxValueSize
}

func (r *keyRecord) getAttributes() []byte {
	end := len(r.encoded) - len(r.value) - len(r.key)
	return r.encoded[end-int(r.descriptor%attributeSizeLimit) : end]
}

// replaceExpiry returns the contents of r, which they alias, with another expiry time.
func (r *keyRecord) replaceExpiry(expiry raft.LogTime) *keyContents {
	return &keyContents{value: r.value, attributes: r.getAttributes(), valueType: r.getValueType(), expiry: expiry}
}

func (c *keyContents) computeDescriptor() byte {
	return byte(c.valueType)*attributeSizeLimit + byte(len(c.attributes))
}

func appendKeyRecord(buffer, key []byte, contents *keyContents) []byte {
	keyField, descriptor := 2*len(key), contents.computeDescriptor()
	if contents.expiry != noExpiry {
		keyField++
	}
	if descriptor == 0 {
		buffer = wire.AppendUint(wire.AppendUint(buffer, keyField), len(contents.value))
	} else {
		buffer = append(wire.AppendUint(wire.AppendUint(buffer, keyField+descriptorFlag), len(contents.value)), descriptor)
	}
	if contents.expiry != noExpiry {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(contents.expiry))
	}
	return append(append(append(buffer, contents.attributes...), key...), contents.value...)
}

// decodeRecord decodes the record at the start of data, and reports whether it is valid.
func (r *keyRecord) decodeRecord(data []byte) (isValid bool) {
	keyField, keyFieldSize := binary.Uvarint(data)
	if keyFieldSize <= 0 {
		return false
	}
	valueSize, valueFieldSize := binary.Uvarint(data[keyFieldSize:])
	if valueFieldSize <= 0 || keyField >= 2*descriptorFlag || valueSize > maxRecordValueSize {
		return false
	}
	expiryStart := keyFieldSize + valueFieldSize
	if r.descriptor = 0; keyField >= descriptorFlag {
		if expiryStart == len(data) || data[expiryStart] == 0 || valueType(data[expiryStart]/attributeSizeLimit) >= valueTypeLimit {
			return false
		}
		r.descriptor, keyField, expiryStart = data[expiryStart], keyField-descriptorFlag, expiryStart+1
	}
	const expirySize = 8
	hasExpiry := keyField % 2
	keyStart := expiryStart + int(hasExpiry)*expirySize + int(r.descriptor%attributeSizeLimit)
	valueStart := keyStart + int(keyField/2)
	end := valueStart + int(valueSize)
	if end > len(data) {
		return false
	}
	r.key, r.value, r.encoded, r.expiry = data[keyStart:valueStart:valueStart], data[valueStart:end:end], data[:end:end], noExpiry
	if hasExpiry == 0 {
		return true
	}
	r.expiry = raft.LogTime(binary.LittleEndian.Uint64(data[expiryStart:]))
	return r.expiry > 0
}
