package kv

import (
	"encoding/binary"
	"math"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	feedBlockSize = 256 << 10
	// maxSpareCount blocks take the record of the largest command without page faults.
	maxSpareCount = MaxCommandSize/feedBlockSize + 2
	// feedMarkSpacing is the unit in which the ring is trimmed and searched. It is part of the replicated state.
	feedMarkSpacing = 4 << 10
)

// feedMark describes the boundary before a record.
type feedMark struct {
	// recordCount, offset and hash sum up all earlier records, whether or not they are retained.
	recordCount uint64
	offset      int64
	hash        uint64
}

// computeRecordHash uses an odd factor, which makes the hash depend on number and loses none of its bits.
func computeRecordHash(encoded []byte, number uint64) uint64 {
	return xxhash.Sum64(encoded) * (2*number + 1)
}

// feedRing retains the newest records as a stream of frames: the size as a varint, the record, and its checksum.
// A frame may span blocks, which are allocated as the stream grows. The zero value is empty.
type feedRing struct {
	// The retained records lie between start and end.
	start, end feedMark
	// marks holds the first boundary at or after each multiple of feedMarkSpacing that follows start.
	marks fifo.Queue[feedMark]
	// blocks holds the stream from blockOffset. spares were trimmed.
	blocks, spares fifo.Queue[region]
	blockOffset    int64
	// A snapshot has yet to copy the stream from pinnedStart to pinnedEnd.
	pinnedStart, pinnedEnd int64
	scratch                []byte
	// isCorrupt is set by the first checksum mismatch.
	isCorrupt bool
}

// appendRecord adds the next record.
func (r *feedRing) appendRecord(encoded []byte) {
	var field [binary.MaxVarintLen64]byte
	startOffset, hash := r.end.offset, computeRecordHash(encoded, r.end.recordCount+1)
	r.appendBytes(binary.AppendUvarint(field[:0], uint64(len(encoded))))
	r.appendBytes(encoded)
	putChecksum(field[:], hash)
	r.appendBytes(field[:checksumSize])
	r.end.recordCount++
	if r.end.hash += hash; r.end.offset/feedMarkSpacing != startOffset/feedMarkSpacing {
		r.marks.Push(r.end)
	}
}

func (r *feedRing) appendBytes(data []byte) {
	for len(data) > 0 {
		index, position := r.locateOffset(r.end.offset)
		if index == r.blocks.GetLength() && r.spares.GetLength() > 0 {
			r.blocks.Push(r.spares.Pop())
		} else if index == r.blocks.GetLength() {
			r.blocks.Push(region{})
		}
		block, size := r.blocks.PeekAt(index), feedBlockSize
		if index == 0 {
			size = min(position+len(data), feedBlockSize)
		}
		block.growMemory(size)
		copiedSize := copy(block.data[position:], data)
		data, r.end.offset = data[copiedSize:], r.end.offset+int64(copiedSize)
	}
}

func (r *feedRing) locateOffset(offset int64) (blockIndex, position int) {
	distance := uint64(offset - r.blockOffset)
	return int(distance / feedBlockSize), int(distance % feedBlockSize)
}

// trimRecords drops the oldest records until at most capacity bytes remain. It never drops the newest.
func (r *feedRing) trimRecords(capacity int64) {
	for r.end.offset-r.start.offset > capacity && r.marks.GetLength() > 0 && r.marks.Peek().offset < r.end.offset {
		r.start = r.marks.Pop()
		r.freeUnusedBlocks()
	}
}

// getNeededOffset returns the start of the part of the stream that is retained or pinned.
func (r *feedRing) getNeededOffset() int64 {
	if r.isPinned() {
		return min(r.start.offset, r.pinnedStart)
	}
	return r.start.offset
}

func (r *feedRing) freeUnusedBlocks() {
	for ; r.blockOffset+feedBlockSize <= r.getNeededOffset() && r.blocks.GetLength() > 0; r.blockOffset += feedBlockSize {
		r.spares.Push(r.blocks.Pop())
	}
	freeBlocks(&r.spares, maxSpareCount)
}

// readBytes returns size bytes of the stream from offset, or fewer at its end. They are valid until the next call.
func (r *feedRing) readBytes(offset int64, size int) []byte {
	if size = int(min(int64(size), r.end.offset-offset)); offset < r.blockOffset {
		return nil
	}
	for r.scratch = r.scratch[:0]; len(r.scratch) < size; {
		index, position := r.locateOffset(offset + int64(len(r.scratch)))
		data := r.blocks.PeekAt(index).data[position:min(position+size-len(r.scratch), feedBlockSize)]
		if len(data) == size {
			return data
		}
		r.scratch = append(r.scratch, data...)
	}
	return r.scratch
}

// skipRecord moves the offset and the count of mark past a record, and returns the location of that record.
func (r *feedRing) skipRecord(mark *feedMark) (offset int64, size int) {
	sizeField, fieldSize := binary.Uvarint(r.readBytes(mark.offset, binary.MaxVarintLen32))
	offset, size = mark.offset+int64(fieldSize), int(min(sizeField, math.MaxInt32))
	mark.recordCount, mark.offset = mark.recordCount+1, offset+int64(size+checksumSize)
	return offset, size
}

// visitRecords visits the records after the first recordCount, until visit returns false or a record is corrupt.
// recordCount must lie between start and end.
func (r *feedRing) visitRecords(recordCount uint64, visit func(number uint64, encoded []byte) bool) {
	if recordCount == r.end.recordCount {
		return
	}
	mark := r.start
	if index := sort.Search(r.marks.GetLength(), func(index int) bool { return r.marks.PeekAt(index).recordCount > recordCount }); index > 0 {
		mark = *r.marks.PeekAt(index - 1)
	}
	for mark.recordCount < recordCount && mark.offset < r.end.offset {
		r.skipRecord(&mark)
	}
	for number := recordCount + 1; number <= r.end.recordCount; number++ {
		offset, size := r.skipRecord(&mark)
		frame := r.readBytes(offset, size+checksumSize)
		if len(frame) != size+checksumSize || !hasChecksum(frame[size:], computeRecordHash(frame[:size], number)) {
			r.isCorrupt = true
			return
		}
		if !visit(number, frame[:size:size]) {
			return
		}
	}
}

func (r *feedRing) freeMemory() {
	freeBlocks(&r.blocks, 0)
	freeBlocks(&r.spares, 0)
}

func freeBlocks(blocks *fifo.Queue[region], keptCount int) {
	for blocks.GetLength() > keptCount {
		block := blocks.Pop()
		block.freeMemory()
	}
}
