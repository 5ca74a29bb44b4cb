package storage

import (
	"encoding/binary"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// DefaultSegmentSize is the size of the segments of a large or quickly growing log.
	DefaultSegmentSize = 8 << 20
	// initialSegmentSize keeps a new node cheap. computeSegmentSize gives the later sizes.
	initialSegmentSize = 256 << 10
	// firstBatchOffset follows the header block.
	firstBatchOffset = vfs.BlockSize
)

// segment is one file of the log. All its blocks are written before it is used, so a batch needs
// no allocation and no metadata sync.
type segment struct {
	segmentRecord
	// file is open only while the segment can still receive batches.
	file vfs.File
	// firstBatch numbers the first batch in this or any later segment.
	firstBatch uint64
	// maxIndex is the highest entry index written to the segment since the log was last discarded.
	maxIndex raft.Index
	entryExtent
	// replacedFiles are set aside when the segment is unlisted (replaced.go).
	replacedFiles []replacedFile
}

func checkSegmentSize(record segmentRecord, actualSize int64) error {
	if actualSize != record.size {
		return formatDamage("%s has %d bytes instead of %d", record.getName(), actualSize, record.size)
	}
	return nil
}

func (s *Store) writeZeros(file vfs.File, start, end int64) error {
	for offset := start; offset < end; offset += transferSize {
		if err := s.endStep(file.WriteAt(zeroBlocks[:min(transferSize, end-offset)], offset)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) generateSegmentID() (uint64, error) {
	var id [8]byte
	_, err := io.ReadFull(s.options.Random, id[:])
	return binary.LittleEndian.Uint64(id[:]), err
}

// finishSegment writes the header, which sets the change and modification times alike, and returns
// the record to list in the manifest. The caller syncs the file and the directory.
func (s *Store) finishSegment(file vfs.File, sequence, id uint64) (segmentRecord, error) {
	header := appendFileHeader(nil, segmentMagic, s.options.Identity)
	header = wire.AppendUint(wire.AppendUint(header, sequence), id)
	if err := s.endStep(writeHeaderStream(file, header)); err != nil {
		return segmentRecord{}, err
	}
	attributes, err := file.Stat()
	if err != nil {
		return segmentRecord{}, err
	}
	return segmentRecord{sequence, id, attributes.Size, getInodeStamp(attributes)}, nil
}

// readSegmentHeader describes a segment from its own file, without the manifest.
func (s *Store) readSegmentHeader(sequence uint64) (record segmentRecord, err error) {
	name := formatSegmentName(sequence)
	attributes, err := s.readHeaderStream(name, segmentMagic, firstBatchOffset, func(fields *wire.Reader) {
		record.sequence, record.id = fields.ReadUint(), fields.ReadUint()
	})
	if err == nil && record.sequence != sequence {
		err = formatDamage("%s has the header of segment %d", name, record.sequence)
	}
	record.size, record.stamp = attributes.Size, getInodeStamp(attributes)
	return record, err
}

// sectorReader reads the sectors of segments through one buffer.
type sectorReader struct{ buffer []byte }

// readSectors calls visit for each whole sector from start to end, or to the end of the file.
func (r *sectorReader) readSectors(file vfs.File, segmentID uint64, start, end int64, visit func(current sector, offset int64)) error {
	stepSize := int64(max(len(r.buffer), transferSize))
	for offset := start; offset < end; offset += stepSize {
		size := int(vfs.RoundUpToBlock(min(end-offset, stepSize)))
		if len(r.buffer) < size {
			r.buffer = vfs.AllocateBlocks(size)
		}
		readSize, err := readBlocks(file, r.buffer[:size], offset, readOtherBlock)
		if err != nil {
			return err
		}
		for position := 0; position+vfs.SectorSize <= readSize && offset+int64(position) < end; position += vfs.SectorSize {
			sectorOffset := offset + int64(position)
			visit(parseSector(r.buffer[position:][:vfs.SectorSize], segmentID, sectorOffset), sectorOffset)
		}
		if readSize < size {
			break
		}
	}
	return nil
}

// readSector returns a blank sector beyond the end of the file.
func (r *sectorReader) readSector(file vfs.File, segmentID uint64, offset int64) (result sector, err error) {
	err = r.readSectors(file, segmentID, offset, offset+vfs.SectorSize, func(current sector, _ int64) { result = current })
	return result, err
}
