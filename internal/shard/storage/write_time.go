package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// A program that overwrites only segments, in place, and sets no timestamps changes no stamp. But it leaves a
// modification time that is later than every write of this package. Each batch therefore records when it is
// written, and a new manifest follows every other write to a segment (journal/bugs/rollback-without-holders.md).

// writeTimeTolerance covers the time from reading the clock until the kernel starts the write.
const writeTimeTolerance = int64(250 * time.Millisecond)

// AnnounceWrite is called by an Executor, off the event loop, after everything that can hold the pending write back.
// A kill or a power loss can keep the timestamp of a write and none of its data. After an idle period the label therefore
// gets the time first. It needs no sync, because a journal commits changes of metadata in order.
func (s *Store) AnnounceWrite() {
	// The label can wait for the journal, which outdates its time.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		now := s.directory.GetTime()
		if now <= s.log.explainedTime.Load()+writeTimeTolerance/2 {
			break
		}
		s.writeLabel(s.log.nextBatch-1, now)
		s.log.explainedTime.Store(now)
	}
	s.RenewWriteTime()
}

// GetAnnouncementDeadline returns the time until which the pending write may start without AnnounceWrite:
// the label needs no new time, and the time in the batch is still recent.
func (s *Store) GetAnnouncementDeadline() int64 {
	return min(s.log.explainedTime.Load(), s.log.writeTime.Load()) + writeTimeTolerance/2
}

// RenewWriteTime records the present in the data of the pending Executor.WriteDurably.
func (s *Store) RenewWriteTime() {
	w, now := &s.log, s.directory.GetTime()
	w.writeTime.Store(now)
	setWriteTime(w.blocks, len(w.payload), w.offset, now)
}

// finishWrite completes the pending batch. If a pause has made the write late, a new
// manifest first explains its timestamp.
func (w *logWriter) finishWrite(err error) {
	s, file, writeTime := w.store, w.getActive().file, w.writeTime.Load()
	if err != nil || !isLateModification(s.directory.GetTime(), writeTime, s.manifest.Load()) {
		w.finishBatch(err)
		return
	}
	// A disk that is only slow leaves the timestamp of the start of the write. The inode of an open file is in memory.
	attributes, err := file.Stat()
	if err != nil || !isLateModification(attributes.ModifyTime, writeTime, s.manifest.Load()) {
		w.finishBatch(err)
		return
	}
	w.pending.hasJobEnded = true
	s.options.Executor.Run(func() error {
		return s.runUnlessClosed(func() error { return s.updateManifest(func(*manifest) {}) })
	}, w.finishBatch)
}

// getCreationTime prefers the birth time of a manifest, which a program that also overwrites that file cannot move.
func getCreationTime(attributes vfs.Attributes) int64 {
	if attributes.LacksBirthTime {
		return attributes.ModifyTime
	}
	return attributes.BirthTime
}

// isLateModification reports whether neither the newest batch nor the manifest explains the modification time of a segment.
func isLateModification(modifyTime, batchWriteTime int64, m *manifest) bool {
	return batchWriteTime != 0 && modifyTime > max(batchWriteTime, m.creationTime)+writeTimeTolerance
}

// announceErasure creates a file that stands for the torn batch until the next manifest exists.
func (s *Store) announceErasure() error {
	file, err := s.directory.Create(s.manifest.Load().getErasureName())
	if err != nil {
		return err
	}
	return errors.Join(s.directory.Sync(), file.Close())
}

// checkWriteTimes suspects a rollback if a segment that can hold the end of the log has a late modification.
// That is no proof: without a label, an interrupted write can leave the same timestamp.
// A torn batch explains any time, and so does its erasure by an interrupted start.
func (s *Store) checkWriteTimes(replay *logReplay, names []string) error {
	m := s.manifest.Load()
	wasTorn := replay.tornSegment != nil || slices.Contains(names, m.getErasureName())
	if s.isLogEndKnown || m.repairCause != "" || replay.damage != nil || replay.tailSegment == nil || wasTorn {
		return nil //nolint:nilerr // Damage causes a repair by itself.
	}
	for _, writable := range replay.segments[slices.Index(replay.segments, replay.tailSegment):] {
		attributes, err := s.statFile(writable.getName())
		if err != nil {
			return err
		}
		if isLateModification(attributes.ModifyTime, replay.writeTime, m) && attributes.ModifyTime > s.storedLabel.announcedTime+writeTimeTolerance {
			s.options.Logger.Warn("a segment was modified after its last batch", "file", writable.getName(), "delay", time.Duration(attributes.ModifyTime-replay.writeTime))
			s.isRollbackSuspected, s.isLogEndUnproved = true, false
			return s.storeSuspicion(replay.newestNumber)
		}
	}
	return nil
}
