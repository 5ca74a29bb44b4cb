package storage

import (
	"bytes"
	"encoding/binary"
)

// The label of the directory holds the DirectoryID and the number of a synced batch. It outlasts a reboot, and a
// program that overwrites files leaves it alone, so a log that ends earlier is proved to be rolled back.
// It is written after the batch and is not synced: it may lag, but is never ahead (journal/bug-rollback-without-holders.md).

// maxLabelWriteCount bounds the writes of the label between two calls of VerifyFiles.
const maxLabelWriteCount = 8

// labelWriter belongs to the event loop, except that the running job owns hasWarned.
type labelWriter struct {
	batchNumber       uint64
	writeCount        int
	isBusy, hasWarned bool
}

// readLabelledBatch returns 0 unless the directory has a label of id.
func (s *Store) readLabelledBatch(id DirectoryID) uint64 {
	const numberSize = 8
	// updateLabel reports a file system without labels.
	label, _ := s.directory.GetLabel()
	if number, found := bytes.CutPrefix(label, id[:]); found && len(number) == numberSize {
		return binary.LittleEndian.Uint64(number)
	}
	return 0
}

// updateLabel starts to record the last synced batch. No batch waits for that.
func (w *logWriter) updateLabel() {
	s, state := w.store, &w.label
	if w.err != nil || state.isBusy || state.batchNumber == w.nextBatch-1 || state.writeCount == maxLabelWriteCount {
		return
	}
	state.isBusy, state.batchNumber = true, w.nextBatch-1
	state.writeCount++
	id := s.GetDirectoryID()
	label := binary.LittleEndian.AppendUint64(id[:], state.batchNumber)
	s.options.Executor.Run(func() error {
		return s.runUnlessClosed(func() error {
			if err := s.directory.SetLabel(label); err != nil && !state.hasWarned {
				state.hasWarned = true
				s.options.Logger.Warn("overwritten segments may go undetected after a reboot", "error", err)
			}
			return nil
		})
	}, func(error) {
		state.isBusy = false
		w.updateLabel()
	})
}
