package storage

import (
	"errors"
	"fmt"
)

// chmod -R moves the same change times as a restore in place. A clean stop makes them unnecessary
// as evidence: it seals the directory with a new manifest that names the last synced batch, and the
// next start replaces that manifest before it writes a batch. An older manifest then fails the check
// of its inode stamp, and an older segment lacks the batch (journal/copy-detection.md).

// SealDirectory records a clean stop. It blocks. No AppendWrite may start or complete afterwards.
// It does nothing if the log was not loaded or has failed.
func (s *Store) SealDirectory() error {
	// The lock excludes LoadContents and the background jobs.
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed || s.log.store == nil || s.log.err != nil {
		return nil
	}
	// A job that is still queued would replace the seal's batch with an earlier one.
	s.isSealed = true
	return s.wrapError(s.updateManifest(func(m *manifest) {
		m.isSealed, m.syncedBatch, m.state = true, s.log.nextBatch-1, s.log.state
		m.sealedCommit = s.bootRecord.getCommit()
	}))
}

// checkSeal detects a sealed manifest beside segments that a later process has extended, as through hard
// links. The write in flight at the stop may have added one batch.
func (m *manifest) checkSeal(newestBatch uint64) error {
	if m.isSealed && newestBatch > m.syncedBatch+1 {
		return fmt.Errorf("the data directory is a restored copy: it was sealed at batch %d, but holds batch %d", m.syncedBatch, newestBatch)
	}
	return nil
}

// renewStamps makes the change times that Open did not need valid evidence again, and returns that
// of the stamp file.
func (s *Store) renewStamps(m *manifest) (stampChangeTime int64, err error) {
	if !s.isLogEndKnown {
		return m.stampChangeTime, nil
	}
	for _, record := range m.segments {
		if _, err := s.equalizeTimes(record.getName(), false); err != nil {
			return 0, err
		}
	}
	return s.equalizeTimes(stampName, false)
}

// equalizeTimes durably sets the modification and change times of a file to the present, if they differ or isForced is true.
func (s *Store) equalizeTimes(name string, isForced bool) (changeTime int64, err error) {
	file, attributes, err := openWithAttributes(s.directory, name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if isForced || attributes.ChangeTime != attributes.ModifyTime {
		err = file.UpdateTimes()
	}
	// Equal times may be from a process that was killed before this sync.
	if err := errors.Join(err, file.Sync()); err != nil {
		return 0, err
	}
	attributes, err = file.Stat()
	return attributes.ChangeTime, err
}
