package storage

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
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
	return s.wrapError(s.updateManifest(func(m *manifest) {
		m.isSealed, m.syncedBatch, m.state = true, s.log.nextBatch-1, s.log.state
	}))
}

// renewStamps makes the change times of a sealed directory valid evidence again, and returns that
// of the stamp file.
func (s *Store) renewStamps(m *manifest) (stampChangeTime int64, err error) {
	if !m.isSealed {
		return m.stampChangeTime, nil
	}
	for _, record := range m.segments {
		if _, err := s.equalizeTimes(record.getName()); err != nil {
			return 0, err
		}
	}
	attributes, err := s.equalizeTimes(stampName)
	return attributes.ChangeTime, err
}

// equalizeTimes durably sets the modification time of a file to its change time, if they differ.
func (s *Store) equalizeTimes(name string) (vfs.Attributes, error) {
	file, attributes, err := openWithAttributes(s.directory, name)
	if err != nil {
		return attributes, err
	}
	defer file.Close()
	if attributes.ChangeTime != attributes.ModifyTime {
		err = file.UpdateTimes()
	}
	// Equal times may be from a process that was killed before this sync.
	if err := errors.Join(err, file.Sync()); err != nil {
		return attributes, err
	}
	return file.Stat()
}
