// Package idfile stores request IDs and finished payments in immutable files, each with a filter and a page index in memory.
// It knows a record only as a digest, a slot, an expiry time and opaque data (journal/sealed-request-ids.md).
//
// A file is a sequence of frames: the pages in order of slot and digest, the filter, the page index, and a trailer of one block.
// A frame is padded with zeros to a multiple of vfs.BlockSize:
//
//	uint32  CRC-32C of the file's ID, the frame's offset, and the rest of the frame
//	uint32  size of the payload times frameKindCount, plus the frameKind
//	        payload
package idfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// ErrDamaged means that a file is missing, or is not the one that its ID names.
var ErrDamaged = errors.New("damaged file of request IDs")

// ID identifies the records of a file, and is equal on all replicas.
type ID struct {
	// Time is the log time at which the records were sealed, and Hash their part of the state hash.
	Time raft.LogTime
	Hash uint64
}

var namePattern = regexp.MustCompile(`^ids-[0-9a-f]{16}-[0-9a-f]{16}$`)

// GetName returns the name of the file.
func (id ID) GetName() string { return fmt.Sprintf("ids-%016x-%016x", uint64(id.Time), id.Hash) }

// IsFileName reports whether name is a result of ID.GetName.
func IsFileName(name string) bool { return namePattern.MatchString(name) }

// AppendID appends id.
func AppendID(buffer []byte, id ID) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, id.Time), id.Hash)
}

// ReadID reads a value of AppendID.
func ReadID(reader *wire.Reader) ID {
	return ID{Time: raft.LogTime(reader.ReadBounded(math.MaxInt64)), Hash: reader.ReadUint()}
}

func (id ID) formatDamage(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, id.GetName(), fmt.Sprintf(format, arguments...))
}

// DigestSize is the size of the uniformly distributed bytes that identify a request ID.
const DigestSize = 16

// Record is a remembered request ID. A file may have a payment and a request with one digest.
type Record struct {
	Expiry    raft.LogTime
	IsPayment bool
	// Data begins with the digest.
	Data []byte
}

// SortKey orders the records of a file: the slot, above the first bits of the digest.
type SortKey uint64

const sortKeyDigestBits = 49

// ComputeSortKey takes data that begins with a digest.
func ComputeSortKey(slotNumber int, data []byte) SortKey {
	return computeSlotStart(slotNumber) | SortKey(binary.LittleEndian.Uint64(data)>>(64-sortKeyDigestBits))
}

func computeSlotStart(slotNumber int) SortKey { return SortKey(slotNumber) << sortKeyDigestBits }

// endKey exceeds the SortKey of every record.
const endKey SortKey = slot.Count << sortKeyDigestBits

func computeFilterKey(data []byte) uint64 { return binary.LittleEndian.Uint64(data[DigestSize/2:]) }

type frameKind uint32

const (
	// framePage holds two little-endian SortKeys, from and before which it has all records, the base and the unit of their
	// expiry times as varints, and the records. Each has 2*len(Data) + IsPayment and its expiry time as varints, and Data.
	framePage frameKind = iota
	// frameSummary holds the next bytes of the filter and the page index.
	frameSummary
	// frameTrailer holds the varints of appendTrailer.
	frameTrailer
	frameKindCount = 4
)

const (
	frameHeaderSize = 8
	pageBoundsSize  = 16
	// maxFrameSize exceeds a page with the largest payment.
	maxFrameSize = 4 << 20
	// transferSize is that of one read or write, so that a log write never queues behind a long one.
	transferSize = 256 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func (id ID) computeChecksum(frame []byte, offset int64) uint32 {
	seed := uint64(offset)
	if defect.Sealed != defect.IDFileOfAnyName {
		seed ^= id.Hash ^ uint64(id.Time)
	}
	return crc32.Update(uint32(seed)^uint32(seed>>32), checksumTable, frame[4:])
}

// appendFrame appends a frame that will be at offset.
func (id ID) appendFrame(buffer []byte, offset int64, kind frameKind, payload []byte) []byte {
	start := len(buffer)
	buffer = append(binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(len(payload))*frameKindCount+uint32(kind)), payload...)
	buffer = append(buffer, make([]byte, vfs.RoundUpToBlock(len(buffer)-start)-(len(buffer)-start))...)
	binary.LittleEndian.PutUint32(buffer[start:], id.computeChecksum(buffer[start:], offset))
	return buffer
}

// measureFrame returns the unverified size of the frame with which data begins.
func measureFrame(data []byte) int {
	return vfs.RoundUpToBlock(frameHeaderSize + int(binary.LittleEndian.Uint32(data[4:])/frameKindCount))
}

// visitFrames verifies and visits the frames of data, which is at offset in the file.
func (id ID) visitFrames(data []byte, offset int64, visit func(kind frameKind, payload []byte) error) error {
	for len(data) > 0 {
		if len(data) < frameHeaderSize || measureFrame(data) > len(data) {
			return id.formatDamage("has an incomplete frame at offset %d", offset)
		}
		frame, field := data[:measureFrame(data)], binary.LittleEndian.Uint32(data[4:])
		if binary.LittleEndian.Uint32(frame) != id.computeChecksum(frame, offset) {
			return id.formatDamage("has a checksum mismatch at offset %d", offset)
		}
		if err := visit(frameKind(field%frameKindCount), frame[frameHeaderSize:][:field/frameKindCount]); err != nil {
			return err
		}
		data, offset = data[len(frame):], offset+int64(len(frame))
	}
	return nil
}

// VisitRecords verifies frames, a result of FrameReader.ReadFrames at offset, and visits the records of its pages. Their Data aliases frames.
func (id ID) VisitRecords(frames []byte, offset int64, visit func(Record) error) error {
	return id.visitFrames(frames, offset, func(kind frameKind, payload []byte) error {
		if kind != framePage {
			return nil
		}
		return id.visitPage(payload, visit)
	})
}

func (id ID) visitPage(payload []byte, visit func(Record) error) error {
	reader := wire.NewReader(payload)
	reader.ReadFixed(pageBoundsSize)
	for base, unit := reader.ReadUint(), reader.ReadUint(); reader.Len() > 0; {
		field, expiry := reader.ReadBounded(2*maxFrameSize), raft.LogTime(base+unit*reader.ReadUint())
		record := Record{Expiry: expiry, IsPayment: field%2 == 1, Data: reader.ReadFixed(int(field / 2))}
		if len(record.Data) < DigestSize {
			return id.formatDamage("has a malformed record")
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// trailer locates and describes the summary.
type trailer struct {
	// pagesSize is the offset of the first frameSummary.
	pagesSize int64
	pageCount int
	filterShape
}

func (t *trailer) appendTrailer(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, t.pagesSize), t.pageCount)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, t.seed), t.segmentLength), t.segmentCount)
}

func decodeTrailer(payload []byte, fileSize int64) (t trailer, err error) {
	reader, limit := wire.NewReader(payload), uint64(min(fileSize, math.MaxInt32))
	t.pagesSize, t.pageCount = int64(reader.ReadBounded(uint64(fileSize))), int(reader.ReadBounded(limit))
	t.filterShape = filterShape{seed: reader.ReadUint(), segmentLength: uint32(reader.ReadBounded(limit)), segmentCount: uint32(reader.ReadBounded(limit))}
	if int64(t.measureSummary()) > fileSize || t.pageCount == 0 || t.segmentCount == 0 || t.segmentLength == 0 || t.segmentLength&(t.segmentLength-1) != 0 {
		reader.Fail("the trailer's sizes are impossible")
	}
	return t, reader.Finish()
}

// indexEntrySize is that of a page's first SortKey and its offset in blocks, both little-endian.
const indexEntrySize = 12

func (t *trailer) measureSummary() int { return t.pageCount*indexEntrySize + t.measureFilter() }
