package idfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// FrameWriter writes a file from the frames of another copy. Its methods block. Either CommitFile or AbortFile ends it.
type FrameWriter struct {
	directory *Directory
	id        ID
	pending   PendingFile
	// buffer is aligned, and holds the bytes from offset on.
	buffer []byte
	offset int64
}

// CreateFile starts a file.
func (d *Directory) CreateFile(id ID) (*FrameWriter, error) {
	pending, err := d.backend.CreateIDFile(id.GetName())
	if err != nil {
		return nil, err
	}
	return &FrameWriter{directory: d, id: id, pending: pending}, nil
}

func (w *FrameWriter) getSize() int64 { return w.offset + int64(len(w.buffer)) }

// WriteFrames verifies and appends a result of FrameReader.ReadFrames, and reports whether it has completed the file.
func (w *FrameWriter) WriteFrames(frames []byte) (isComplete bool, err error) {
	err = w.id.visitFrames(frames, w.getSize(), func(kind frameKind, _ []byte) error {
		isComplete = kind == frameTrailer
		return nil
	})
	if err != nil {
		return false, err
	}
	return isComplete, w.writeBytes(frames)
}

func (w *FrameWriter) writeBytes(data []byte) error {
	if size := min(len(w.buffer)+len(data), transferSize); size > cap(w.buffer) {
		w.buffer = append(vfs.AllocateBlocks(min(4*size, transferSize))[:0], w.buffer...)
	}
	for part := range slices.Chunk(data, vfs.BlockSize) {
		if w.buffer = append(w.buffer, part...); len(w.buffer) == transferSize {
			if err := w.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *FrameWriter) flushBuffer() (err error) {
	if len(w.buffer) > 0 {
		err = w.pending.WriteAt(w.buffer, w.offset)
	}
	w.buffer, w.offset = w.buffer[:0], w.getSize()
	return err
}

// CommitFile makes the file durable, and opens it.
func (w *FrameWriter) CommitFile() (*File, error) {
	if err := w.flushBuffer(); err != nil {
		w.AbortFile()
		return nil, err
	}
	source, err := w.pending.CommitFile()
	if err != nil {
		return nil, err
	}
	return w.directory.loadFile(w.id, source)
}

// AbortFile deletes the incomplete file.
func (w *FrameWriter) AbortFile() { w.pending.AbortFile() }

// ExpiryScale shortens the expiry times of a file, which are few multiples of a large unit.
type ExpiryScale struct{ first, base, unit raft.LogTime }

// AddExpiry must get every expiry time of the file.
func (s *ExpiryScale) AddExpiry(expiry raft.LogTime) {
	if s.first == 0 {
		s.first, s.base = expiry, expiry
	}
	s.base = min(s.base, expiry)
	for remainder := max(expiry-s.first, s.first-expiry); remainder != 0; {
		s.unit, remainder = remainder, s.unit%remainder
	}
}

// Builder writes a file from its records. Its methods block. Either CommitFile or AbortFile ends it.
type Builder struct {
	output *FrameWriter
	scale  ExpiryScale
	// page is the payload of the open page. group holds the encoded records with lastKey, which must share a page.
	page, group, frame []byte
	lastKey            SortKey
	index              []byte
	filterKeys         []uint64
}

// CreateBuilder starts a file of recordCount records, which is at least 1.
func (d *Directory) CreateBuilder(id ID, recordCount int, scale ExpiryScale) (*Builder, error) {
	output, err := d.CreateFile(id)
	if err != nil {
		return nil, err
	}
	scale.unit = max(scale.unit, 1)
	b := &Builder{output: output, scale: scale, filterKeys: make([]uint64, 0, recordCount)}
	b.beginPage(0)
	return b, nil
}

func (b *Builder) beginPage(start SortKey) {
	b.index = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b.index, uint64(start)), uint32(b.output.getSize()/vfs.BlockSize))
	b.page = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b.page[:0], uint64(start)), 0)
	b.page = wire.AppendUint(wire.AppendUint(b.page, b.scale.base), b.scale.unit)
}

func (b *Builder) endPage(end SortKey) error {
	binary.LittleEndian.PutUint64(b.page[pageBoundsSize/2:], uint64(end))
	return b.writeFrame(framePage, b.page)
}

func (b *Builder) writeFrame(kind frameKind, payload []byte) error {
	b.frame = b.output.id.appendFrame(b.frame[:0], b.output.getSize(), kind, payload)
	return b.output.writeBytes(b.frame)
}

// AddRecord takes the records in the order of their keys.
func (b *Builder) AddRecord(key SortKey, record Record) error {
	if key < b.lastKey {
		panic(fmt.Sprintf("idfile: key %#x follows the higher key %#x", key, b.lastKey))
	}
	if key > b.lastKey {
		if err := b.endGroup(); err != nil {
			return err
		}
	}
	field := 2 * len(record.Data)
	if record.IsPayment {
		field++
	}
	b.group, b.lastKey = append(wire.AppendUint(wire.AppendUint(b.group, field), (record.Expiry-b.scale.base)/b.scale.unit), record.Data...), key
	if filterKey := computeFilterKey(record.Data); len(b.filterKeys) == 0 || b.filterKeys[len(b.filterKeys)-1] != filterKey {
		b.filterKeys = append(b.filterKeys, filterKey)
	}
	return nil
}

func (b *Builder) endGroup() error {
	const maxPageHeaderSize = pageBoundsSize + 2*binary.MaxVarintLen64
	if size := frameHeaderSize + len(b.page); size+len(b.group) > vfs.RoundUpToBlock(size) && len(b.page) > maxPageHeaderSize {
		if err := b.endPage(b.lastKey); err != nil {
			return err
		}
		b.beginPage(b.lastKey)
	}
	b.page, b.group = append(b.page, b.group...), b.group[:0]
	return nil
}

// CommitFile adds the summary, makes the file durable, and opens it.
func (b *Builder) CommitFile() (*File, error) {
	if err := b.writeSummary(); err != nil {
		b.AbortFile()
		return nil, err
	}
	file, err := b.output.CommitFile()
	if err != nil {
		return nil, err
	}
	// This covers the library, the memory that it has used, and the way through the disk.
	if !file.filter.containsAll(b.filterKeys) {
		file.Close()
		return nil, ErrCorruptSummary
	}
	return file, nil
}

func (b *Builder) writeSummary() error {
	if err := errors.Join(b.endGroup(), b.endPage(endKey)); err != nil {
		return err
	}
	built, err := buildFilter(b.filterKeys)
	if err != nil {
		return fmt.Errorf("build the filter of %d request IDs: %w", len(b.filterKeys), err)
	}
	t := trailer{pagesSize: b.output.getSize(), pageCount: len(b.index) / indexEntrySize, filterShape: built.filterShape}
	for _, data := range [][]byte{built.cells, b.index} {
		for part := range slices.Chunk(data, transferSize-frameHeaderSize) {
			if err := b.writeFrame(frameSummary, part); err != nil {
				return err
			}
		}
	}
	return b.writeFrame(frameTrailer, t.appendTrailer(nil))
}

// AbortFile deletes the incomplete file.
func (b *Builder) AbortFile() { b.output.AbortFile() }
