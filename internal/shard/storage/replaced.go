package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A snapshot of another epoch may lack acknowledged writes of the log that it replaces. That log is therefore
// renamed, not deleted or recycled. The batch that adopts the snapshot starts a segment, so the earlier
// segments and their snapshot are a complete log, which loads without a manifest (docs/repair.md).

// replacedFile is a segment or the snapshot of a log that a snapshot of epoch has replaced.
type replacedFile struct {
	name  string
	epoch raft.Epoch
}

// replacesEpoch reports whether b discards a log of another epoch, whose snapshot ends at base.
func (b *batch) replacesEpoch(base raft.Position, hasEntries bool) bool {
	return b.discardsLog && (hasEntries || base.Index > 0) && b.snapshot.Term.GetEpoch() != base.Term.GetEpoch()
}

// markReplaced records that epoch has replaced segments and the snapshot that ends at base.
func markReplaced(segments []*segment, base raft.Position, epoch raft.Epoch) {
	for _, current := range segments {
		if current.replacedFiles == nil {
			current.replacedFiles = []replacedFile{{current.getName(), epoch}}
		}
	}
	if last := segments[len(segments)-1]; base.Index > 0 {
		last.replacedFiles = append(last.replacedFiles, replacedFile{formatSnapshotName(base.Index), epoch})
	}
}

// listReplacedFiles returns the marks of markReplaced, and the number of segments that have any, which are the first ones.
func listReplacedFiles(segments []*segment) (files []replacedFile, segmentCount int) {
	for _, current := range segments {
		if current.replacedFiles != nil {
			files = append(files, current.replacedFiles...)
			segmentCount++
		}
	}
	return files, segmentCount
}

// pendingRename is in the manifest from the unlisting of a replaced file until its new name is durable.
type pendingRename struct{ oldName, newName string }

func (m *manifest) addPendingRenames(files []replacedFile) {
	for _, file := range files {
		newName := fmt.Sprintf("%s%d-%.8s-%s", replacedPrefix, file.epoch, m.directoryID, file.name)
		m.pendingRenames = append(m.pendingRenames, pendingRename{file.name, newName})
	}
}

// completeRenames performs the pending renames of the manifest. It can be repeated after a crash.
func (s *Store) completeRenames() error {
	renames := s.manifest.Load().pendingRenames
	if len(renames) == 0 {
		return nil
	}
	for _, rename := range renames {
		if err := s.endStep(s.directory.Rename(rename.oldName, rename.newName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := s.endStep(s.directory.Sync()); err != nil {
		return err
	}
	s.options.Logger.Info("the log of a replaced epoch was set aside", "first_file", renames[0].newName, "file_count", len(renames))
	return s.updateManifest(func(m *manifest) { m.pendingRenames = nil })
}

// setReplacedLogAside finishes, during a load, what the previous process left undone.
func (s *Store) setReplacedLogAside() error {
	if files, count := listReplacedFiles(s.log.segments); count > 0 {
		s.log.segments, s.log.activeIndex = s.log.segments[count:], s.log.activeIndex-count
		err := s.updateManifest(func(m *manifest) {
			m.segments, m.firstBatch = m.segments[count:], s.log.segments[0].firstBatch
			m.addPendingRenames(files)
		})
		if err != nil {
			return err
		}
	}
	return s.completeRenames()
}
