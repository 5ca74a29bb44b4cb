package storage

import "github.com/bellhaven-pay/leasekv/internal/sys/vfs"

// NamedGrantAtOpen is NamesGrant as of Open. Unlike that, it may be called during LoadContents.
func (s *Store) NamedGrantAtOpen() bool { return s.namedGrantAtOpen }

// NeedsSharedLog reports whether the log of a stopped node continues in a shared log. It modifies no existing directory.
func NeedsSharedLog(fileSystem vfs.FS, path string, identity Identity) (bool, error) {
	directory, err := fileSystem.LockDirectory(path)
	if err != nil {
		return false, err
	}
	defer directory.Close()
	s := &Store{options: Options{Identity: identity}, directory: directory}
	m, _, err := s.readManifest()
	if err != nil {
		return false, err
	}
	search, err := s.findNewestBatch(m)
	return search.batch.grant.id != 0, err
}
