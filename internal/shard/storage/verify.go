package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// VerifyFiles compares the directory with what the running node depends on, and then calls done on the event
// loop. A segment or snapshot that another program has deleted or replaced is a final error. Stamps that such a
// program has changed are renewed, so that a later crash causes no recovery. Call it after LoadContents.
func (s *Store) VerifyFiles(done func(error)) {
	w := &s.log
	names := []string{manifestName, stampName, formatSnapshotName(w.snapshot.Index)}
	for _, listed := range w.segments {
		names = append(names, listed.getName())
	}
	// A missing file has zero attributes.
	observed := make(map[string]vfs.Attributes, len(names))
	s.options.Executor.Run(func() error {
		return s.runUnlessClosed(func() (err error) {
			for _, name := range names {
				if observed[name], err = s.statFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return s.refreshTruncatedFiles()
		})
	}, func(err error) {
		// An error such as EMFILE says nothing about the files.
		if err == nil && w.err == nil {
			w.err = s.wrapError(w.checkObservedFiles(observed))
			w.startMaintenance()
		}
		w.label.beginInterval(w.nextBatch)
		w.updateLabel()
		done(w.err)
	})
}

// checkObservedFiles ignores the files that the log has gained or stopped needing since the observation began.
func (w *logWriter) checkObservedFiles(observed map[string]vfs.Attributes) error {
	m, snapshotName := w.store.manifest.Load(), formatSnapshotName(w.snapshot.Index)
	if attributes, found := observed[snapshotName]; found && w.snapshot.Index > 0 && attributes.Size == 0 {
		return describeLostFile(snapshotName)
	}
	w.touchedNames = nil
	for index := w.obsoleteCount; index < len(w.segments); index++ {
		listed := w.segments[index]
		switch attributes, found := observed[listed.getName()]; {
		case !found:
		case attributes.Size != listed.size || !listed.stamp.matchesFile(attributes):
			return describeLostFile(listed.getName())
		case attributes.ChangeTime != attributes.ModifyTime || index >= w.activeIndex && isLateModification(attributes.ModifyTime, w.writeTime.Load(), m):
			w.touchedNames = append(w.touchedNames, listed.getName())
		}
	}
	if observed[stampName].ChangeTime != m.stampChangeTime || observed[manifestName].Size == 0 {
		w.touchedNames = append(w.touchedNames, stampName)
	}
	return nil
}

func describeLostFile(name string) error {
	return formatDamage("another program has deleted or overwritten %s", name)
}

// checkActiveLink keeps a batch in a deleted file from being acknowledged.
func (w *logWriter) checkActiveLink() error {
	linkCount, err := w.getActive().file.CountLinks()
	if err == nil && linkCount == 0 {
		return describeLostFile(w.getActive().getName())
	}
	return err
}

// renewTouchedStamps first names the last synced batch in a new manifest, as a seal does. That exposes
// every copy from before the change of attributes, so the renewal erases no evidence of a restore.
func (w *logWriter) renewTouchedStamps() {
	s, recordProgress := w.store, w.captureProgress()
	names := slices.DeleteFunc(w.touchedNames, func(name string) bool { return !s.manifest.Load().listsSegment(name) })
	active, end, nextBatch := *w.getActive(), w.offset, w.nextBatch
	w.touchedNames = nil
	w.runJob(func() error {
		if err := s.updateManifest(recordProgress); err != nil {
			return err
		}
		if err := s.verifyBatches(&active, end, nextBatch); err != nil {
			return err
		}
		for _, name := range names {
			if _, err := s.equalizeTimes(name, true); err != nil {
				return err
			}
		}
		stampChangeTime, err := s.equalizeTimes(stampName, false)
		if errors.Is(err, fs.ErrNotExist) {
			stampChangeTime, err = s.createStampFile()
		}
		if err != nil {
			return err
		}
		return s.updateManifest(func(m *manifest) { m.stampChangeTime = stampChangeTime })
	}, func() {})
}

// verifyBatches checks that the first end bytes of active hold each of its batches before nextBatch.
func (s *Store) verifyBatches(active *segment, end int64, nextBatch uint64) error {
	file, err := s.directory.Open(active.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	var assembler batchAssembler
	expected := active.firstBatch
	err = new(sectorReader).readSectors(file, active.id, firstBatchOffset, end, func(current sector, _ int64) {
		if assembler.addSector(current) && assembler.batchNumber == expected {
			expected++
		}
	})
	if err == nil && expected != nextBatch {
		return fmt.Errorf("%w: it lacks batch %d", describeLostFile(active.getName()), expected)
	}
	return err
}
