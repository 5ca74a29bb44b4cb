package shm

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"
)

const (
	// RingHeaderSize is the part of a ring's memory that holds no records.
	RingHeaderSize = int(unsafe.Sizeof(ringHeader{}))
	// A record starts with its size, and is padded to a multiple of recordHeaderSize.
	recordHeaderSize = 8
	// wrapMarker replaces a size if the next record is at the start of the memory.
	wrapMarker = math.MaxUint64
)

// ringHeader holds byte counts that never wrap, each in a cache line of its own.
type ringHeader struct {
	writePosition atomic.Uint64
	_             [120]byte
	readPosition  atomic.Uint64
	_             [120]byte
}

// Ring is a queue of records from one producer to one consumer. A record appears atomically, and is contiguous.
type Ring struct {
	header  *ringHeader
	records []byte
}

// NewRing returns the ring in memory, which is empty if memory is zero. The address and size must be multiples of 8.
func NewRing(memory []byte) Ring {
	return Ring{header: (*ringHeader)(unsafe.Pointer(&memory[0])), records: memory[RingHeaderSize:]}
}

func computeStoredSize(size uint64) uint64 {
	return recordHeaderSize + (size+recordHeaderSize-1)&^(recordHeaderSize-1)
}

// GetMaxRecordSize returns the size up to which Push accepts a record whenever the ring is empty.
func (r Ring) GetMaxRecordSize() int { return len(r.records)/2 - 2*recordHeaderSize }

// IsEmpty reports whether the consumer has removed every record.
func (r Ring) IsEmpty() bool { return r.header.readPosition.Load() == r.header.writePosition.Load() }

// Push appends the concatenation of parts as one record. It reports false if there is no space.
func (r Ring) Push(parts ...[]byte) bool {
	var size, skippedSize uint64
	for _, part := range parts {
		size += uint64(len(part))
	}
	capacity, position := uint64(len(r.records)), r.header.writePosition.Load()
	target := r.records[position%capacity:]
	if computeStoredSize(size) > uint64(len(target)) {
		skippedSize = uint64(len(target))
	}
	end := position + skippedSize + computeStoredSize(size)
	if end-r.header.readPosition.Load() > capacity {
		return false
	}
	if skippedSize > 0 {
		binary.LittleEndian.PutUint64(target, wrapMarker)
		target = r.records
	}
	target = binary.LittleEndian.AppendUint64(target[:0], size)
	for _, part := range parts {
		target = append(target, part...)
	}
	r.header.writePosition.Store(end)
	return true
}

// Consume passes the present records to handle, in order, and removes each for which it returns true. It stops at
// the first other one. A record is valid only during the call. An error means that the memory is damaged.
func (r Ring) Consume(handle func(record []byte) (isConsumed bool)) error {
	for position, end := r.header.readPosition.Load(), r.header.writePosition.Load(); position != end; r.header.readPosition.Store(position) {
		if end-position > uint64(len(r.records)) || position%recordHeaderSize != 0 {
			return fmt.Errorf("ring of %d bytes has read position %d and write position %d", len(r.records), position, end)
		}
		source := r.records[position%uint64(len(r.records)):]
		switch size := binary.LittleEndian.Uint64(source); {
		case size == wrapMarker:
			position += uint64(len(source))
		case size > uint64(len(source)-recordHeaderSize):
			return fmt.Errorf("record of %d bytes at position %d exceeds the ring", size, position)
		case handle(source[recordHeaderSize:][:size:size]):
			position += computeStoredSize(size)
		default:
			return nil
		}
	}
	return nil
}
