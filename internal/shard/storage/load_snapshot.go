package storage

import (
	"errors"
	"io"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// loadBatchSize is the size of the chunks that LoadContents delivers together, while it reads the next.
const loadBatchSize = 8 << 20

// GetStoredSize returns the size of the files that LoadContents reads, as Open has found them.
func (s *Store) GetStoredSize() int64 { return s.storedSize }

func (s *Store) measureStoredSize(m *manifest, snapshotIndex raft.Index) (size int64) {
	for _, record := range m.segments {
		size += record.size
	}
	if snapshotIndex > 0 {
		// LoadContents handles a snapshot that cannot be opened.
		attributes, _ := s.statFile(formatSnapshotName(snapshotIndex))
		size += attributes.Size
	}
	return size
}

// readSnapshotMetadata returns the header of the snapshot that the newest batch names. If that is damaged, it records
// the damage in replay and returns the zero value.
func (s *Store) readSnapshotMetadata(replay *logReplay) (raft.SnapshotMetadata, error) {
	position := replay.newest.snapshot
	if position.Index == 0 || s.manifest.Load().isIndexInvalid(position.Index) {
		return raft.SnapshotMetadata{}, nil
	}
	reader, err := s.openSnapshotAt(position)
	if err != nil {
		return raft.SnapshotMetadata{}, replay.recordIfDamage(err)
	}
	defer reader.Close()
	return reader.metadata, nil
}

func (s *Store) openSnapshotAt(position raft.Position) (*SnapshotReader, error) {
	name := formatSnapshotName(position.Index)
	reader, err := s.openSnapshotFile(name)
	if err == nil && reader.metadata.Position != position {
		defer reader.Close()
		return nil, formatDamage("%s ends at %+v instead of %+v", name, reader.metadata.Position, position)
	}
	return reader, err
}

// splitDamage returns err as its first result if it is damage, and otherwise as its second.
func splitDamage(err error) (damage, other error) {
	if isDamage(err) {
		return err, nil
	}
	return nil, err
}

// restoreSnapshot delivers the chunks of snapshot, unless that is the zero value.
func (s *Store) restoreSnapshot(snapshot raft.SnapshotMetadata, restoreChunks func(chunks [][]byte) error) (damage, err error) {
	if snapshot.Index == 0 {
		return nil, nil
	}
	reader, err := s.openSnapshotAt(snapshot.Position)
	if err != nil {
		return splitDamage(err)
	}
	defer reader.Close()
	var buffer loadBuffer
	defer buffer.freeMemory()
	reader.records.buffer = buffer.selectBuffer(reader.records.size, reader.records.buffer)
	var current, next [][]byte
	var readErr, restoreErr error
	for readErr == nil || len(current) > 0 {
		s.options.Runner.RunTasks(2, func(task int) {
			if task == 0 {
				next, readErr = reader.ReadChunks(next, loadBatchSize)
			} else if len(current) > 0 {
				restoreErr = restoreChunks(current)
			}
		})
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return splitDamage(readErr)
		}
		if restoreErr != nil {
			return splitDamage(restoreErr)
		}
		current, next = next, current
	}
	s.snapshots.addFile(snapshotFile{snapshot.Position, reader.records.size})
	s.snapshotSize.Store(reader.records.size)
	return nil, nil
}

// ReadChunks returns the next chunks, up to about size bytes, in the memory of buffers. Its error is that of the ReadChunk after them.
func (r *SnapshotReader) ReadChunks(buffers [][]byte, size int) (chunks [][]byte, err error) {
	for chunks = buffers[:0]; size > 0; size -= len(chunks[len(chunks)-1]) + recordHeaderSize {
		var chunk []byte
		if len(chunks) < len(buffers) {
			chunk = buffers[len(chunks)]
		}
		if chunk, err = r.ReadChunk(chunk); err != nil {
			break
		}
		chunks = append(chunks, chunk)
	}
	return chunks, err
}
