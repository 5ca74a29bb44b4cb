package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// batch is the stored form of one raft.Write. Each batch repeats the hard state and the snapshot
// position, so the newest batch alone gives both.
type batch struct {
	state             raft.HardState
	recoveryCause     string
	commit, commitAck raft.Index
	snapshot          raft.Position
	discardsLog       bool
	entries           []raft.Entry
	grant             grantReference
}

func appendBatch(buffer []byte, b *batch) []byte {
	buffer = wire.AppendBytes(raft.AppendHardState(buffer, b.state), b.recoveryCause)
	buffer = wire.AppendUint(buffer, b.commit)
	buffer = wire.AppendUint(wire.AppendUint(buffer, b.snapshot.Index), b.snapshot.Term)
	buffer = raft.AppendEntries(wire.AppendBool(buffer, b.discardsLog), b.entries)
	buffer = wire.AppendUint(raft.AppendChecksums(buffer, b.entries), b.commitAck)
	if b.grant.id == 0 {
		return buffer
	}
	return grantReferenceFields.AppendFields(buffer, new(b.grant))
}

func decodeBatch(payload []byte) (batch, error) {
	fields := wire.NewReader(payload)
	b := batch{
		state:         raft.ReadHardState(&fields),
		recoveryCause: string(fields.ReadBytes()),
		commit:        raft.Index(fields.ReadUint()),
		snapshot:      raft.Position{Index: raft.Index(fields.ReadBounded(math.MaxInt64)), Term: raft.Term(fields.ReadUint())},
		discardsLog:   fields.ReadBool(),
		entries:       raft.ReadEntries(&fields, nil),
	}
	// Before version 3, a batch ends with its entries.
	if fields.Len() > 0 {
		raft.ReadChecksums(&fields, b.entries)
	}
	// Before version 5, it ends here.
	if fields.Len() > 0 {
		b.commitAck = raft.Index(fields.ReadUint())
	}
	if fields.Len() > 0 {
		b.grant = readGrantReference(&fields)
	}
	return b, fields.Finish()
}

// getFirstIndex returns the index of the first entry, or 0 if there is none.
func (b *batch) getFirstIndex() raft.Index {
	if len(b.entries) == 0 {
		return 0
	}
	return b.entries[0].Index
}

// getLastIndex returns the index of the last entry, or 0 if there is none.
func (b *batch) getLastIndex() raft.Index {
	if len(b.entries) == 0 {
		return 0
	}
	return b.entries[len(b.entries)-1].Index
}

// An encoded batch, its payload, starts on a block boundary and is split into sectors:
//
//	checksum (4 bytes) | segment ID (8) | batch number (8) | sector index (4) | sector count (4) |
//	part size (2) | part of the payload, padded with zeros (482)
//
// The last 8 bytes of the padding of the last sector hold the write time (write_time.go), or 0 if it is unknown.
//
// Integers are little-endian. The checksum is the CRC-32C of the rest of the sector, with the
// sector's position in the file as its initial value. Zero sectors fill the last block.
//
// A disk writes a sector atomically. So after a power loss each sector of the last batch is either
// valid or blank, while a flipped bit gives a sector that is neither.
const (
	sectorHeaderSize  = 30
	sectorPayloadSize = vfs.SectorSize - sectorHeaderSize
	writeTimeSize     = 8
)

type sectorKind uint8

const (
	// sectorBlank holds zeros, or a valid sector of an earlier segment in a recycled file.
	sectorBlank sectorKind = iota
	sectorValid
	sectorCorrupt
)

type sector struct {
	kind         sectorKind
	batchNumber  uint64
	index, count int64
	part         []byte
}

// getWriteTime returns the write time of the batch that s ends. An earlier release may have left no room for it.
func (s sector) getWriteTime() int64 {
	if len(s.part) > sectorPayloadSize-writeTimeSize {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(s.part[:sectorPayloadSize][sectorPayloadSize-writeTimeSize:]))
}

// zeroBlocks is never modified, so it occupies no resident memory.
var zeroBlocks = vfs.AllocateBlocks(transferSize)

// isZero accepts at most transferSize bytes.
func isZero(data []byte) bool { return bytes.Equal(data, zeroBlocks[:len(data)]) }

func countSectors(payloadSize int) int {
	return (payloadSize + writeTimeSize + sectorPayloadSize - 1) / sectorPayloadSize
}

// getFramedSize returns the disk bytes that a payload occupies.
func getFramedSize(payloadSize int) int64 {
	return vfs.RoundUpToBlock(int64(countSectors(payloadSize)) * vfs.SectorSize)
}

func computeSectorChecksum(data []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset/vfs.SectorSize), checksumTable, data[4:vfs.SectorSize])
}

// framePayload fills blocks, of getFramedSize bytes, for writing at offset.
func framePayload(blocks, payload []byte, segmentID, batchNumber uint64, offset int64) {
	sectorCount := countSectors(len(payload))
	// The sectors before the last are overwritten entirely.
	clear(blocks[max(sectorCount-1, 0)*vfs.SectorSize:])
	for index := range sectorCount {
		data := blocks[index*vfs.SectorSize:][:vfs.SectorSize]
		partSize := copy(data[sectorHeaderSize:], payload[min(index*sectorPayloadSize, len(payload)):])
		binary.LittleEndian.PutUint64(data[4:], segmentID)
		binary.LittleEndian.PutUint64(data[12:], batchNumber)
		binary.LittleEndian.PutUint32(data[20:], uint32(index))
		binary.LittleEndian.PutUint32(data[24:], uint32(sectorCount))
		binary.LittleEndian.PutUint16(data[28:], uint16(partSize))
		binary.LittleEndian.PutUint32(data, computeSectorChecksum(data, offset+int64(index)*vfs.SectorSize))
	}
}

// setWriteTime adds writeTime to the result of framePayload.
func setWriteTime(blocks []byte, payloadSize int, offset, writeTime int64) {
	start := (countSectors(payloadSize) - 1) * vfs.SectorSize
	data := blocks[start:][:vfs.SectorSize]
	binary.LittleEndian.PutUint64(data[vfs.SectorSize-writeTimeSize:], uint64(writeTime))
	binary.LittleEndian.PutUint32(data, computeSectorChecksum(data, offset+int64(start)))
}

// parseSector classifies the sector that was read from offset.
func parseSector(data []byte, segmentID uint64, offset int64) sector {
	if isZero(data) {
		return sector{kind: sectorBlank}
	}
	if binary.LittleEndian.Uint32(data) != computeSectorChecksum(data, offset) {
		return sector{kind: sectorCorrupt}
	}
	if binary.LittleEndian.Uint64(data[4:]) != segmentID {
		return sector{kind: sectorBlank}
	}
	index, count := int64(binary.LittleEndian.Uint32(data[20:])), int64(binary.LittleEndian.Uint32(data[24:]))
	partSize := int(binary.LittleEndian.Uint16(data[28:]))
	if index >= count || partSize > sectorPayloadSize || offset-index*vfs.SectorSize < firstBatchOffset {
		return sector{kind: sectorCorrupt}
	}
	return sector{sectorValid, binary.LittleEndian.Uint64(data[12:]), index, count, data[sectorHeaderSize:][:partSize]}
}

// batchAssembler joins consecutive sectors into a payload.
type batchAssembler struct {
	payload     []byte
	batchNumber uint64
	nextIndex   int64
}

// addSector takes every sector in file order, and reports whether payload is now complete.
func (a *batchAssembler) addSector(current sector) bool {
	if current.kind == sectorValid && current.index == 0 {
		a.payload, a.batchNumber, a.nextIndex = a.payload[:0], current.batchNumber, 0
	}
	if current.kind != sectorValid || current.batchNumber != a.batchNumber || current.index != a.nextIndex {
		a.nextIndex = 0
		return false
	}
	a.payload = append(a.payload, current.part...)
	a.nextIndex++
	return a.nextIndex == current.count
}
