package grant

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const lengthSize = 4

// Ring passes records from one writing process to one reading process. Positions count bytes and never wrap.
type Ring struct {
	data []byte
	// end belongs to the writer, and start to the reader.
	end, start *Word
}

func (r *Ring) copyIn(position uint64, source []byte) {
	size := copy(r.data[position%uint64(len(r.data)):], source)
	copy(r.data, source[size:])
}

func (r *Ring) copyOut(target []byte, position uint64) {
	size := copy(target, r.data[position%uint64(len(r.data)):])
	copy(target[size:], r.data)
}

// PublishRecord reports whether the reader will find record. It fails if the ring is full or its end is closed.
func (r *Ring) PublishRecord(record []byte) bool {
	_, isPublished := r.PublishRecordAt(r.end.GetPosition(), record)
	return isPublished
}

// PublishRecordAt is PublishRecord, and also fails unless the ring ends at end. It returns the next end.
func (r *Ring) PublishRecordAt(end uint64, record []byte) (next uint64, isPublished bool) {
	next = end + lengthSize + uint64(len(record))
	if next-r.start.GetPosition() > uint64(len(r.data)) {
		return 0, false
	}
	var length [lengthSize]byte
	binary.LittleEndian.PutUint32(length[:], uint32(len(record)))
	r.copyIn(end, length[:])
	r.copyIn(end+lengthSize, record)
	return next, r.end.Publish(end, next)
}

// GapSize is the size of what InsertGap adds.
const GapSize = 1

// InsertGap lets the reader move the end without waiting, so that PublishRecordAt fails. It then consumes all but GapSize bytes, and calls SkipGap.
func (r *Ring) InsertGap() { r.end.addToPosition(GapSize) }

// SkipGap returns the end at which the writer may continue.
func (r *Ring) SkipGap() (end uint64) { return r.start.addToPosition(GapSize) }

// IsEmpty reports whether the reader has consumed every published record.
func (r *Ring) IsEmpty() bool { return r.GetUsedSize() == 0 }

// GetUsedSize returns the size of the records that the reader has not consumed.
func (r *Ring) GetUsedSize() uint64 {
	start := r.start.GetPosition()
	return r.end.GetPosition() - start
}

// GetConsumedSize returns the size of all records that the reader has consumed.
func (r *Ring) GetConsumedSize() uint64 { return r.start.GetPosition() }

// ConsumeRecord copies the next record of a ring that is not empty into buffer. It trusts nothing in the shared memory.
func (r *Ring) ConsumeRecord(buffer []byte) ([]byte, error) {
	start, _ := r.start.Load()
	end, _ := r.end.Load()
	var length [lengthSize]byte
	r.copyOut(length[:], start)
	size := uint64(binary.LittleEndian.Uint32(length[:]))
	if end-start > uint64(len(r.data)) || lengthSize+size > end-start {
		return nil, fmt.Errorf("a record of %d bytes does not fit between positions %d and %d of a ring of %d bytes", size, start, end, len(r.data))
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	r.copyOut(buffer, start+lengthSize)
	if !r.start.Publish(start, start+lengthSize+size) {
		return nil, fmt.Errorf("the start %d of a ring was changed by its writer", start)
	}
	return buffer, nil
}
