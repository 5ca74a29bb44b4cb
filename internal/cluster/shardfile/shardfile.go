// Package shardfile encodes the data of one shard, in a backup and on the admin port:
//
//	"leasekv shard\n"
//	frame   header: version, index and log time, as varints
//	frame   one chunk of a kv snapshot; any number
//	frame   empty
//
// A frame is the size of its payload and the CRC-32C of that size and the payload, as
// little-endian uint32s, and then the payload.
package shardfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	magic   = "leasekv shard\n"
	version = 1
	// MaxChunkSize bounds the payload of a frame.
	MaxChunkSize    = 4 << 20
	frameHeaderSize = 8
)

// ErrInvalid is the class of damaged, truncated and unsupported input.
var ErrInvalid = errors.New("invalid shard data")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Header identifies the last log entry that the data includes.
type Header struct {
	Index   raft.Index
	LogTime raft.LogTime
}

func computeChecksum(sizeField, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(sizeField, castagnoliTable), castagnoliTable, payload)
}

// WriteChunks encodes header and the chunks that readChunk returns until io.EOF. After any other error
// the output lacks its last frame.
func WriteChunks(output io.Writer, header Header, readChunk func() ([]byte, error)) error {
	if _, err := io.WriteString(output, magic); err != nil {
		return err
	}
	if err := writeFrame(output, wire.AppendUint(wire.AppendUint([]byte{version}, header.Index), header.LogTime)); err != nil {
		return err
	}
	for {
		chunk, err := readChunk()
		if errors.Is(err, io.EOF) {
			return writeFrame(output, nil)
		}
		if err == nil && len(chunk) > 0 {
			err = writeFrame(output, chunk)
		}
		if err != nil {
			return err
		}
	}
}

func writeFrame(output io.Writer, payload []byte) error {
	if len(payload) > MaxChunkSize {
		return fmt.Errorf("chunk of %d bytes exceeds the limit of %d", len(payload), MaxChunkSize)
	}
	sizeField := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize), uint32(len(payload)))
	if _, err := output.Write(binary.LittleEndian.AppendUint32(sizeField, computeChecksum(sizeField, payload))); err != nil {
		return err
	}
	_, err := output.Write(payload)
	return err
}

// Reader decodes the output of Write.
type Reader struct {
	Header Header
	input  io.Reader
	offset int64
	buffer []byte
}

// NewReader reads the header of input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: input}
	if start, err := r.readBytes(len(magic)); err != nil {
		return nil, err
	} else if string(start) != magic {
		return nil, fmt.Errorf("%w: it does not start with %q", ErrInvalid, magic)
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	fields := wire.NewReader(payload)
	if actual := fields.ReadUint(); actual != version {
		return nil, fmt.Errorf("%w: format version %d is not the supported version %d", ErrInvalid, actual, version)
	}
	r.Header = Header{Index: raft.Index(fields.ReadBounded(math.MaxInt64)), LogTime: raft.LogTime(fields.ReadBounded(math.MaxInt64))}
	if err := fields.Finish(); err != nil {
		return nil, fmt.Errorf("%w: header: %w", ErrInvalid, err)
	}
	return r, nil
}

// ReadChunk returns the next verified chunk, which is valid until the next call. It returns
// io.EOF only if the input ends right after the last frame.
func (r *Reader) ReadChunk() ([]byte, error) {
	chunk, err := r.readFrame()
	if err != nil || len(chunk) > 0 {
		return chunk, err
	}
	if _, err := io.ReadFull(r.input, make([]byte, 1)); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: bytes follow the last frame at offset %d", ErrInvalid, r.offset)
}

// VisitChunks calls visit for each remaining chunk.
func (r *Reader) VisitChunks(visit func(chunk []byte) error) error {
	for {
		chunk, err := r.ReadChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(chunk)
		}
		if err != nil {
			return err
		}
	}
}

func (r *Reader) readFrame() ([]byte, error) {
	start := r.offset
	fields, err := r.readBytes(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	header := [frameHeaderSize]byte(fields)
	size := binary.LittleEndian.Uint32(header[:])
	if size > MaxChunkSize {
		return nil, fmt.Errorf("%w: the frame at offset %d has %d bytes, above the limit of %d", ErrInvalid, start, size, MaxChunkSize)
	}
	payload, err := r.readBytes(int(size))
	if err == nil && computeChecksum(header[:4], payload) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: the frame at offset %d has a wrong checksum", ErrInvalid, start)
	}
	return payload, err
}

func (r *Reader) readBytes(size int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	count, err := io.ReadFull(r.input, r.buffer)
	r.offset += int64(count)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it is truncated at offset %d", ErrInvalid, r.offset)
	}
	return r.buffer, err
}
