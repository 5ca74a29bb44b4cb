package idfile

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Backend holds files. All methods of these interfaces block. Offsets, lengths and buffers are aligned to vfs.BlockSize.
type Backend interface {
	CreateIDFile(name string) (PendingFile, error)
	// OpenIDFile returns an error that matches fs.ErrNotExist for a missing file. A file is not deleted while it is open.
	OpenIDFile(name string) (Source, error)
}

// PendingFile has no name until CommitFile. Either that or AbortFile ends it.
type PendingFile interface {
	WriteAt(data []byte, offset int64) error
	// CommitFile durably replaces any file of the same name, and opens the result.
	CommitFile() (Source, error)
	AbortFile()
}

// Source is an open file.
type Source interface {
	// ReadAt returns fewer than len(buffer) bytes, and no error, only at the end of the file.
	ReadAt(buffer []byte, offset int64) (int, error)
	GetSize() int64
	CloseSource()
}

// Directory is a Backend that remembers damage to the files in use. It is safe for concurrent use.
type Directory struct {
	backend Backend
	damage  atomic.Pointer[error]
}

// NewDirectory returns a Directory of backend.
func NewDirectory(backend Backend) *Directory { return &Directory{backend: backend} }

// GetDamage returns the first ErrDamaged of a file that was intact when it was opened or written, or nil.
func (d *Directory) GetDamage() error {
	if damage := d.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

func (d *Directory) recordDamage(err error) error {
	if errors.Is(err, ErrDamaged) && defect.Sealed != defect.DamagedIDPageIsEmpty {
		d.damage.CompareAndSwap(nil, new(err))
	}
	return err
}

// FrameReader reads the frames of a file in order. Its methods block.
type FrameReader struct {
	directory   *Directory
	id          ID
	source      Source
	offset, end int64
	buffer      []byte
}

// OpenFrames returns a reader of a whole file.
func (d *Directory) OpenFrames(id ID) (*FrameReader, error) {
	source, err := d.backend.OpenIDFile(id.GetName())
	if err != nil {
		return nil, err
	}
	return &FrameReader{directory: d, id: id, source: source, end: source.GetSize()}, nil
}

// Close ends a result of OpenFrames.
func (r *FrameReader) Close() { r.source.CloseSource() }

// ReadFrames returns the next verified frames, of at most maxSize bytes unless there is only one, or io.EOF. They are valid until the next call.
func (r *FrameReader) ReadFrames(maxSize int) (frames []byte, offset int64, err error) {
	offset, hasTrailer := r.offset, false
	frames, err = r.readFrames(maxSize, func(kind frameKind, _ []byte) error {
		hasTrailer = kind == frameTrailer
		return nil
	})
	if isEnd := offset+int64(len(frames)) == r.source.GetSize(); isEnd && (err == nil && !hasTrailer || offset == 0 && errors.Is(err, io.EOF)) {
		err = r.id.formatDamage("ends at offset %d without a trailer", r.offset)
	}
	return frames, offset, r.directory.recordDamage(err)
}

func (r *FrameReader) readFrames(maxSize int, visit func(frameKind, []byte) error) ([]byte, error) {
	if r.offset >= r.end {
		return nil, io.EOF
	}
	data, err := r.readBlocks(min(maxSize, transferSize))
	if err == nil && measureFrame(data) > len(data) {
		data, err = r.readBlocks(min(measureFrame(data), maxFrameSize))
	}
	if err != nil {
		return nil, err
	}
	size := min(measureFrame(data), len(data))
	for size < len(data) && size+measureFrame(data[size:]) <= len(data) {
		size += measureFrame(data[size:])
	}
	err = r.id.visitFrames(data[:size], r.offset, visit)
	r.offset += int64(size)
	return data[:size], err
}

func (r *FrameReader) readBlocks(maxSize int) ([]byte, error) {
	size := int(vfs.RoundUpToBlock(min(int64(max(maxSize, 1)), r.end-r.offset)))
	if len(r.buffer) < size {
		r.buffer = vfs.AllocateBlocks(size)
	}
	readSize, err := r.source.ReadAt(r.buffer[:size], r.offset)
	if err == nil && readSize < size {
		err = r.id.formatDamage("ends within the frame at offset %d", r.offset)
	}
	return r.buffer[:size], err
}

// ScrubFile verifies that the file still has its name, and the frames from offset on. It returns the offset for the next call, and blocks.
func (f *File) ScrubFile(offset int64) (nextOffset int64, err error) {
	// A received copy may have replaced the file, so the name need not lead to f.source.
	named, err := f.directory.openSource(f.id)
	if err == nil {
		_, err = f.directory.readTrailer(f.id, named)
		named.CloseSource()
	}
	if err != nil {
		return offset, f.directory.recordDamage(err)
	}
	reader := f.newReader(offset, f.source.GetSize())
	if _, _, err := reader.ReadFrames(transferSize); err != nil {
		return offset, err
	}
	return reader.offset % reader.end, nil
}
