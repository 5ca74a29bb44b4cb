package kv

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// Limits of one hash. Each command on it takes time in proportion to its size (journal/hashes.md).
const (
	// MaxHashFields lets one HSET set all fields.
	MaxHashFields = 2000
	// MaxHashSize bounds the encoding.
	MaxHashSize = 256 << 10
)

// Hash is the value of a key of TypeHash: each field and its value, with a varint length, in the order of insertion.
// A stored Hash is not empty and repeats no field.
type Hash []byte

// AppendField returns h with one more pair.
func (h Hash) AppendField(field, value []byte) Hash {
	return wire.AppendBytes(wire.AppendBytes(h, field), value)
}

// cutString returns a nil text if data does not begin with a complete string.
func cutString(data []byte) (text, rest []byte) {
	size, headerSize := binary.Uvarint(data)
	if headerSize <= 0 || size > uint64(len(data)-headerSize) {
		return nil, nil
	}
	end := headerSize + int(size)
	return data[headerSize:end:end], data[end:]
}

// cutField returns a nil value if h does not begin with a complete pair.
func (h Hash) cutField() (field, value []byte, rest Hash) {
	field, rest = cutString(h)
	value, rest = cutString(rest)
	return field, value, rest
}

// ListFields yields each field and its value, which alias h and are not nil. It stops at a malformed pair.
func (h Hash) ListFields() iter.Seq2[[]byte, []byte] {
	return func(yield func(field, value []byte) bool) {
		for field, value, rest := h.cutField(); value != nil && yield(field, value); {
			field, value, rest = rest.cutField()
		}
	}
}

// CountFields returns the number of pairs.
func (h Hash) CountFields() (fieldCount int) {
	for range h.ListFields() {
		fieldCount++
	}
	return fieldCount
}

// GetField returns the value of the first pair with that field.
func (h Hash) GetField(name []byte) (value []byte, found bool) {
	start, end := h.locatePair(name)
	_, value, _ = h[start:end].cutField()
	return value, value != nil
}

// locatePair returns the offsets of the first pair with that field, or else an empty range.
func (h Hash) locatePair(name []byte) (start, end int) {
	for field, value, rest := h.cutField(); value != nil; field, value, rest = rest.cutField() {
		if start, end = end, len(h)-len(rest); bytes.Equal(field, name) {
			return start, end
		}
	}
	return 0, 0
}

func (h Hash) isWellFormed() bool {
	for len(h) > 0 {
		var value []byte
		if _, value, h = h.cutField(); value == nil {
			return false
		}
	}
	return true
}

// GetFields appends the value of each of names to values, or nil for a missing field, in one pass over h.
func (h Hash) GetFields(values, names [][]byte) [][]byte {
	var set fieldSet
	for _, name := range names {
		set.setField(name, nil)
	}
	for field, value := range h.ListFields() {
		if entry := set.findEntry(field); entry != nil {
			entry.value = value
		}
	}
	for _, name := range names {
		values = append(values, set.findEntry(name).value)
	}
	return values
}

// fieldSet holds the distinct fields of a command, in the order of their first occurrence.
type fieldSet struct {
	entries []fieldEntry
	// indexes is nil while a linear search is faster.
	indexes map[string]int
}

type fieldEntry struct {
	field, value []byte
	isStored     bool
}

func (s *fieldSet) findEntry(field []byte) *fieldEntry {
	if s.indexes != nil {
		if index, found := s.indexes[string(field)]; found {
			return &s.entries[index]
		}
		return nil
	}
	for index := range s.entries {
		if bytes.Equal(s.entries[index].field, field) {
			return &s.entries[index]
		}
	}
	return nil
}

func (s *fieldSet) setField(field, value []byte) {
	const maxLinearCount = 8
	if entry := s.findEntry(field); entry != nil {
		entry.value = value
		return
	}
	if s.entries = append(s.entries, fieldEntry{field: field, value: value}); len(s.entries) == maxLinearCount+1 {
		s.indexes = map[string]int{}
	}
	for index := len(s.indexes); s.indexes != nil && index < len(s.entries); index++ {
		s.indexes[string(s.entries[index].field)] = index
	}
}

func newFieldSet(pairs Hash) (set fieldSet) {
	for field, value := range pairs.ListFields() {
		set.setField(field, value)
	}
	return set
}
