package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// ErrNoData means that a directory holds no log, perhaps because its volume is not mounted.
var ErrNoData = errors.New("it holds no data of a node: mount the restored volume first")

// MarkRestored makes the next Open of the directory at path start recovery, as a new Options.RecoveryID does.
// It returns ErrLocked while a node runs there.
func MarkRestored(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.LockDirectory(path)
	if err == nil {
		err = errors.Join(createRestoreMarker(directory), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", path, err)
	}
	return nil
}

// GetRestoreMarkerPath returns the file that exists from MarkRestored of the directory at path until its next Open.
func GetRestoreMarkerPath(path string) string { return filepath.Join(path, restoreMarkerName) }

func createRestoreMarker(directory vfs.Directory) error {
	names, err := directory.List()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, isDataName) {
		return ErrNoData
	}
	file, err := directory.Create(restoreMarkerName)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(file), file.Close())
}

// findRecoveryRequest returns errMarked or errForced if the operator has declared the directory restored.
func (s *Store) findRecoveryRequest(m *manifest, isEmpty bool) (request, err error) {
	names, err := s.directory.List()
	switch id := s.options.RecoveryID; {
	case err != nil:
		return nil, err
	case slices.Contains(names, restoreMarkerName):
		return errMarked, nil
	case id == "":
	case id == m.recoveryID:
		// A power loss with a leftover flag gives the same input, and that shard must serve.
		s.isRecoveryIDIgnored = true
		s.options.Logger.Warn("--recover was already applied with this ID: after another rollback, run leasekv mark-restored", "id", id)
	case isEmpty && !s.options.AllowsEmptyRecovery:
		return nil, ErrNothingToRecover
	default:
		request = errForced
	}
	return request, nil
}

// GetIgnoredRecoveryID returns Options.RecoveryID if it had no effect, because an earlier start has applied it.
func (s *Store) GetIgnoredRecoveryID() string {
	if !s.isRecoveryIDIgnored {
		return ""
	}
	return s.options.RecoveryID
}
