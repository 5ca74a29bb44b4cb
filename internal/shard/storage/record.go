package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Every file starts with a record stream: a header record, any number of further records, an end
// marker, and zeros up to the next block boundary. A record is
//
//	size (4 bytes, little-endian) | checksum (4) | data (size)
//
// The checksum is the CRC-32C of the size and data of all records so far, so records cannot be
// reordered or dropped. The end marker has the size endMarker and no data. This framing and the
// first two fields of the header are the same in all format versions.
const (
	recordHeaderSize = 8
	endMarker        = math.MaxUint32
	// MaxChunkSize bounds a snapshot chunk, as it does any record.
	MaxChunkSize = 16 << 20
	// Files of version 1 are read alike: they only lack the known commit of the hard state.
	oldestFormatVersion, formatVersion = 1, 5
	// transferSize bounds one read or write, so that a log write never queues behind a long one.
	transferSize = 256 << 10
)

// The first field of each kind of file.
const (
	manifestMagic = "leasekv manifest"
	stampMagic    = "leasekv stamp"
	segmentMagic  = "leasekv segment"
	snapshotMagic = "leasekv snapshot"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendFileHeader appends the fields with which every header record starts.
func appendFileHeader(buffer []byte, magic string, identity Identity) []byte {
	buffer = wire.AppendUint(wire.AppendBytes(buffer, magic), formatVersion)
	buffer = wire.AppendBytes(buffer, identity.ClusterID)
	return wire.AppendUint(wire.AppendUint(buffer, identity.Shard), identity.Node)
}

// recordWriter writes a record stream from the start of a file.
type recordWriter struct {
	file     vfs.File
	buffer   []byte // aligned; holds the bytes from offset onward
	offset   int64
	checksum uint32
}

func (w *recordWriter) writeRecord(data []byte) error {
	if len(data) > MaxChunkSize {
		return fmt.Errorf("record of %d bytes exceeds the limit of %d", len(data), MaxChunkSize)
	}
	return w.writeFrame(uint32(len(data)), data)
}

func (w *recordWriter) writeFrame(size uint32, data []byte) error {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, recordHeaderSize), size)
	w.checksum = crc32.Update(crc32.Update(w.checksum, checksumTable, header), checksumTable, data)
	if err := w.writeBytes(binary.LittleEndian.AppendUint32(header, w.checksum)); err != nil {
		return err
	}
	return w.writeBytes(data)
}

func (w *recordWriter) writeBytes(data []byte) error {
	if size := min(len(w.buffer)+len(data), transferSize); size > cap(w.buffer) {
		w.buffer = append(vfs.AllocateBlocks(min(2*size, transferSize))[:0], w.buffer...)
	}
	for len(data) > 0 {
		size := min(len(data), transferSize-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
		if len(w.buffer) == transferSize {
			if err := w.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *recordWriter) flushBuffer() error {
	blocks := w.buffer[:vfs.RoundUpToBlock(len(w.buffer))]
	clear(blocks[len(w.buffer):])
	err := w.file.WriteAt(blocks, w.offset)
	w.buffer, w.offset = w.buffer[:0], w.offset+int64(len(blocks))
	return err
}

// finishStream writes the end marker. The caller syncs the file.
func (w *recordWriter) finishStream() error {
	if err := w.writeFrame(endMarker, nil); err != nil {
		return err
	}
	return w.flushBuffer()
}

// writeHeaderStream writes a stream that has only a header record. The caller syncs the file.
func writeHeaderStream(file vfs.File, header []byte) error {
	writer := recordWriter{file: file}
	if err := writer.writeRecord(header); err != nil {
		return err
	}
	return writer.finishStream()
}

// recordReader reads a record stream that fills the first size bytes of a file.
type recordReader struct {
	directory    vfs.Directory
	name         string
	file         vfs.File
	attributes   vfs.Attributes
	size, offset int64
	buffer       []byte
	unread       []byte
	checksum     uint32
	// version is set by readHeader.
	version uint64
}

// openRecordReader opens a file whose stream ends with the file, or after sizeLimit bytes.
func openRecordReader(directory vfs.Directory, name string, sizeLimit int64) (*recordReader, error) {
	file, attributes, err := openWithAttributes(directory, name)
	if err != nil {
		return nil, err
	}
	return &recordReader{directory: directory, name: name, file: file, attributes: attributes, size: min(attributes.Size, sizeLimit)}, nil
}

func openWithAttributes(directory vfs.Directory, name string) (vfs.File, vfs.Attributes, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, vfs.Attributes{}, err
	}
	attributes, err := file.Stat()
	if err != nil {
		return nil, attributes, errors.Join(err, file.Close())
	}
	return file, attributes, nil
}

func (r *recordReader) countRemaining() int64 { return r.size - r.offset + int64(len(r.unread)) }

// appendBytes appends the next size bytes of the file to buffer.
func (r *recordReader) appendBytes(buffer []byte, size int) ([]byte, error) {
	if int64(size) > r.countRemaining() {
		return nil, formatDamage("%s ends within a record", r.name)
	}
	buffer = slices.Grow(buffer, size)
	for size > 0 {
		if len(r.unread) == 0 {
			if err := r.fillBuffer(); err != nil {
				return nil, err
			}
		}
		partSize := min(size, len(r.unread))
		buffer, r.unread, size = append(buffer, r.unread[:partSize]...), r.unread[partSize:], size-partSize
	}
	return buffer, nil
}

func (r *recordReader) fillBuffer() error {
	if r.buffer == nil {
		r.buffer = vfs.AllocateBlocks(int(min(r.size, transferSize)))
	}
	expectedSize := min(int64(len(r.buffer)), r.size-r.offset)
	readSize, err := readBlocks(r.file, r.buffer, r.offset, r.probeDevice)
	if err != nil {
		return err
	}
	if int64(readSize) < expectedSize {
		return formatDamage("%s was shortened while it was open", r.name)
	}
	r.unread, r.offset = r.buffer[:expectedSize], r.offset+expectedSize
	return nil
}

// readRecord reads the next record into buffer. At the end marker it verifies the padding.
func (r *recordReader) readRecord(buffer []byte) (data []byte, isEnd bool, err error) {
	offset := r.size - r.countRemaining()
	header, err := r.appendBytes(buffer[:0], recordHeaderSize)
	if err != nil {
		return nil, false, err
	}
	size, expectedChecksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	r.checksum = crc32.Update(r.checksum, checksumTable, header[:4])
	if size <= MaxChunkSize {
		if data, err = r.appendBytes(header[:0], int(size)); err != nil {
			return nil, false, err
		}
		r.checksum = crc32.Update(r.checksum, checksumTable, data)
	}
	if r.checksum != expectedChecksum || size > MaxChunkSize && size != endMarker {
		return nil, false, formatDamage("%s has a checksum mismatch in the record at offset %d", r.name, offset)
	}
	if size == endMarker {
		return nil, true, r.verifyPadding()
	}
	return data, false, nil
}

func (r *recordReader) verifyPadding() error {
	if r.size != vfs.RoundUpToBlock(r.size-r.countRemaining()) || !isZero(r.unread) {
		return formatDamage("%s has invalid padding after its last record", r.name)
	}
	return nil
}

// readHeader verifies the fields of appendFileHeader and returns a reader of the remaining ones.
func (r *recordReader) readHeader(magic string, expected Identity) (*wire.Reader, error) {
	data, _, err := r.readRecord(nil)
	if err != nil {
		return nil, err
	}
	fields := wire.NewReader(data)
	if string(fields.ReadBytes()) != magic {
		return nil, formatDamage("%s does not start with %q", r.name, magic)
	}
	if r.version = fields.ReadUint(); r.version < oldestFormatVersion || r.version > formatVersion {
		return nil, fmt.Errorf("%w: %s has version %d, and this build reads versions %d to %d", ErrUnknownVersion, r.name, r.version, oldestFormatVersion, formatVersion)
	}
	actual := Identity{
		ClusterID: string(fields.ReadBytes()),
		Shard:     int(fields.ReadBounded(math.MaxInt32)),
		Node:      raft.ReadNodeID(&fields),
	}
	if fields.Err() != nil {
		return nil, formatDamage("%s: %v", r.name, fields.Err())
	}
	if actual != expected {
		return nil, fmt.Errorf("%w: %s belongs to %v, not to %v", ErrForeignDirectory, r.name, actual, expected)
	}
	return &fields, nil
}

// readHeaderStream reads a value of writeHeaderStream and passes its own fields to decode.
func (s *Store) readHeaderStream(name, magic string, sizeLimit int64, decode func(*wire.Reader)) (vfs.Attributes, error) {
	reader, err := openRecordReader(s.directory, name, sizeLimit)
	if err != nil {
		return vfs.Attributes{}, err
	}
	defer reader.file.Close()
	return reader.attributes, reader.decodeHeaderStream(magic, s.options.Identity, decode)
}

// decodeHeaderStream reads a stream whose only record is the header.
func (r *recordReader) decodeHeaderStream(magic string, expected Identity, decode func(*wire.Reader)) error {
	fields, err := r.readHeader(magic, expected)
	if err != nil {
		return err
	}
	decode(fields)
	if err := fields.Finish(); err != nil {
		return formatDamage("%s: %v", r.name, err)
	}
	_, isEnd, err := r.readRecord(nil)
	if err == nil && !isEnd {
		err = formatDamage("%s has an unexpected record", r.name)
	}
	return err
}
