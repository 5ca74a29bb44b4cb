package storage

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// InvalidateFrom durably records that the stored data from index onward is wrong, although its
// checksums are valid. The next LoadContents omits that data, sets the files aside and starts
// recovery. It blocks, and the caller must then end the process.
func (s *Store) InvalidateFrom(index raft.Index, cause string) error {
	return s.runUnlessClosed(func() error {
		return s.updateManifest(func(m *manifest) { m.invalidIndex, m.repairCause = index, cause })
	})
}

// omitInvalidData removes from contents what InvalidateFrom has recorded in m.
func (s *Store) omitInvalidData(m *manifest, replay *logReplay, contents *Contents) error {
	if m.invalidIndex == 0 {
		return nil
	}
	replay.recordDamage(errors.New(m.repairCause))
	if m.invalidIndex <= contents.getLastIndex() {
		contents.Entries = contents.Entries[:m.invalidIndex-1-contents.Snapshot.Index]
		contents.Commit = min(contents.Commit, contents.getLastIndex())
	}
	return s.requireRepair(errors.New(m.repairCause))
}

func (m *manifest) isIndexInvalid(index raft.Index) bool {
	return m.invalidIndex != 0 && index >= m.invalidIndex
}
