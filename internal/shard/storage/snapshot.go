package storage

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type snapshotFile struct {
	position raft.Position
	size     int64
}

// snapshotCatalog lists the committed snapshot files. Its mutex is never held during I/O.
type snapshotCatalog struct {
	mutex          sync.Mutex
	files          []snapshotFile
	temporaryCount atomic.Uint64
}

func (c *snapshotCatalog) addFile(added snapshotFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = slices.DeleteFunc(c.files, func(file snapshotFile) bool { return file.position.Index == added.position.Index })
	c.files = append(c.files, added)
}

// dropFile unlists the snapshot that ends at index.
func (c *snapshotCatalog) dropFile(index raft.Index) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = slices.DeleteFunc(c.files, func(file snapshotFile) bool { return file.position.Index == index })
}

func (c *snapshotCatalog) findFile(position raft.Position) (snapshotFile, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.files, func(file snapshotFile) bool { return file.position == position })
	if index < 0 {
		return snapshotFile{}, false
	}
	return c.files[index], true
}

// dropFilesBefore unlists the snapshots that end before index, and returns their names.
func (c *snapshotCatalog) dropFilesBefore(index raft.Index) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = slices.DeleteFunc(c.files, func(file snapshotFile) bool {
		if file.position.Index < index {
			names = append(names, formatSnapshotName(file.position.Index))
		}
		return file.position.Index < index
	})
	return names
}

// SnapshotWriter writes one snapshot. Its methods block, and must not overlap each other.
type SnapshotWriter struct {
	store         *Store
	position      raft.Position
	temporaryName string
	records       recordWriter
	// err is the first error. It keeps CommitSnapshot from publishing an incomplete file.
	err error
}

// CreateSnapshot starts a snapshot in a temporary file. It blocks. Call it after LoadContents.
func (s *Store) CreateSnapshot(metadata raft.SnapshotMetadata) (*SnapshotWriter, error) {
	w := &SnapshotWriter{
		store:         s,
		position:      metadata.Position,
		temporaryName: formatNumberedName(temporaryPrefix, s.snapshots.temporaryCount.Add(1)),
	}
	err := w.runStep(func() (err error) {
		if w.records.file, err = s.directory.Create(w.temporaryName); err != nil {
			return err
		}
		header := raft.AppendSnapshotMetadata(appendFileHeader(nil, snapshotMagic, s.options.Identity), metadata)
		return w.records.writeRecord(wire.AppendBytes(header, raft.EncodeRegistry(metadata.Registry)))
	})
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *SnapshotWriter) runStep(step func() error) error {
	if w.err == nil {
		w.err = w.store.runUnlessClosed(step)
	}
	return w.err
}

// WriteChunk appends a chunk of at most MaxChunkSize bytes. It does not retain chunk.
func (w *SnapshotWriter) WriteChunk(chunk []byte) error {
	return w.runStep(func() error { return w.records.writeRecord(chunk) })
}

// CommitSnapshot makes the snapshot durable, so that a Write may name it, and ends the writer.
func (w *SnapshotWriter) CommitSnapshot() error {
	defer w.AbortSnapshot()
	return w.runStep(func() error {
		if err := w.records.finishStream(); err != nil {
			return err
		}
		if err := w.records.file.Sync(); err != nil {
			return err
		}
		if err := w.store.renameDurably(w.temporaryName, formatSnapshotName(w.position.Index)); err != nil {
			return err
		}
		w.temporaryName = ""
		w.store.snapshots.addFile(snapshotFile{w.position, w.records.offset})
		return nil
	})
}

// AbortSnapshot deletes an uncommitted snapshot and ends the writer. A second call does nothing.
func (w *SnapshotWriter) AbortSnapshot() {
	if w.records.file == nil {
		return
	}
	// After an error here, the next LoadContents deletes the file.
	_ = w.records.file.Close()
	if w.temporaryName != "" {
		_ = w.store.runUnlessClosed(func() error { return w.store.directory.Remove(w.temporaryName) })
	}
	w.records = recordWriter{}
	w.err = errors.Join(w.err, fmt.Errorf("the writer of snapshot %d has ended", w.position.Index))
}

// SnapshotReader reads one snapshot, even after its deletion. Its methods block.
type SnapshotReader struct {
	records  *recordReader
	metadata raft.SnapshotMetadata
	// err is the first error, or io.EOF.
	err error
}

// OpenSnapshot opens the committed snapshot that ends at index. It blocks. The error matches
// fs.ErrNotExist if a newer snapshot has replaced that one, and ErrCorrupt if it is damaged.
func (s *Store) OpenSnapshot(index raft.Index) (*SnapshotReader, error) {
	reader, err := s.openSnapshotFile(formatSnapshotName(index))
	return reader, s.wrapError(err)
}

func (s *Store) openSnapshotFile(name string) (*SnapshotReader, error) {
	records, err := openRecordReader(s.directory, name, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	fields, err := records.readHeader(snapshotMagic, s.options.Identity)
	if err != nil {
		return nil, errors.Join(err, records.file.Close())
	}
	metadata := raft.ReadSnapshotMetadata(fields)
	// Before version 3, the header ends here.
	if fields.Len() > 0 {
		metadata.Registry = raft.ReadRegistry(fields)
	}
	if err := s.checkFeatureVersion(metadata.Registry.FeatureVersion); err != nil {
		return nil, errors.Join(err, records.file.Close())
	}
	if err := fields.Finish(); err != nil {
		return nil, errors.Join(formatDamage("%s: %v", name, err), records.file.Close())
	}
	return &SnapshotReader{records: records, metadata: metadata}, nil
}

// GetMetadata returns the value that was given to CreateSnapshot.
func (r *SnapshotReader) GetMetadata() raft.SnapshotMetadata { return r.metadata }

// ReadChunk returns the next verified chunk, in the memory of buffer if its capacity suffices. It
// returns io.EOF after the last chunk, and ErrCorrupt for damage.
func (r *SnapshotReader) ReadChunk(buffer []byte) ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	chunk, isEnd, err := r.records.readRecord(buffer)
	if r.err = err; err == nil && isEnd {
		r.err = io.EOF
	}
	return chunk, r.err
}

// Close releases the file.
func (r *SnapshotReader) Close() error { return r.records.file.Close() }
