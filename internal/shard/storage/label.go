package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"
)

// The label of the directory holds the DirectoryID and the number of a synced batch. It outlasts a reboot, and a
// program that overwrites files leaves it alone, so a log that ends earlier is proved to be rolled back.
// It is written after the batch and is not synced: it may lag, but is never ahead (journal/bugs/rollback-without-holders.md).

// maxLabelWriteCount bounds the writes of the label between two calls of VerifyFiles.
const maxLabelWriteCount = 8

// labelWriter belongs to the event loop.
type labelWriter struct {
	batchNumber uint64
	writeCount  int
	isBusy      bool
	// intervalStart was the next batch number at the last call of VerifyFiles, and is 0 before the first.
	intervalStart uint64
}

// beginInterval renews the limit of writes. A log with more than twice as many batches gets only one, because its
// label would lag for most of the interval anyway.
func (l *labelWriter) beginInterval(nextBatch uint64) {
	if l.writeCount = 0; l.intervalStart != 0 && nextBatch-l.intervalStart > 2*maxLabelWriteCount {
		l.writeCount = maxLabelWriteCount - 1
	}
	l.intervalStart = nextBatch
}

// labelContents holds the fields after the DirectoryID. announcedTime is that of AnnounceWrite.
type labelContents struct {
	batchNumber   uint64
	announcedTime int64
}

// storedLabel is the last label. Its batch number starts at 0, because a repair can reuse numbers under a new DirectoryID.
// Its mutex is held during I/O, so the event loop never takes it.
type storedLabel struct {
	mutex sync.Mutex
	labelContents
	hasWarned bool
}

// readLabel returns the zero value unless the directory has a label of id.
func (s *Store) readLabel(id DirectoryID) labelContents {
	const fieldSize = 8
	// writeLabel reports a file system without labels.
	label, _ := s.directory.GetLabel()
	if fields, found := bytes.CutPrefix(label, id[:]); found && len(fields) == 2*fieldSize {
		return labelContents{binary.LittleEndian.Uint64(fields), int64(binary.LittleEndian.Uint64(fields[fieldSize:]))}
	}
	return labelContents{}
}

// writeLabel blocks. It never lowers the batch number, and keeps the time if announcedTime is 0.
func (s *Store) writeLabel(batchNumber uint64, announcedTime int64) {
	stored, id := &s.storedLabel, s.GetDirectoryID()
	stored.mutex.Lock()
	defer stored.mutex.Unlock()
	stored.labelContents = labelContents{max(batchNumber, stored.batchNumber), cmp.Or(announcedTime, stored.announcedTime)}
	label := binary.LittleEndian.AppendUint64(id[:], stored.batchNumber)
	label = binary.LittleEndian.AppendUint64(label, uint64(stored.announcedTime))
	if err := s.directory.SetLabel(label); err != nil && !stored.hasWarned {
		stored.hasWarned = true
		s.options.Logger.Warn("after a reboot, an interrupted write cannot be distinguished from overwritten segments", "error", err)
	}
}

// updateLabel starts to record the last synced batch. No batch waits for that.
func (w *logWriter) updateLabel() {
	s, state := w.store, &w.label
	if w.err != nil || state.isBusy || state.batchNumber == w.nextBatch-1 || state.writeCount == maxLabelWriteCount {
		return
	}
	state.isBusy, state.batchNumber = true, w.nextBatch-1
	state.writeCount++
	batchNumber := state.batchNumber
	s.options.Executor.Run(func() error {
		return s.runUnlessClosed(func() error {
			s.writeLabel(batchNumber, 0)
			return nil
		})
	}, func(error) {
		state.isBusy = false
		w.updateLabel()
	})
}
