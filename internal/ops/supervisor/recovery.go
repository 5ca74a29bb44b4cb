package supervisor

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// checkRecoveryTarget refuses a RecoveryID if the volume of the machine, or that of a node, may not be mounted.
// A node without any directory was added after the snapshot.
func (s *supervisor) checkRecoveryTarget() error {
	if s.RecoveryID == "" {
		return nil
	}
	for _, node := range s.nodes {
		path := s.Directory.GetNodeDirectory(node.ID)
		if entries, err := os.ReadDir(path); err == nil && len(entries) == 0 {
			return fmt.Errorf("data directory %s: %w", path, storage.ErrNothingToRecover)
		}
	}
	paths, err := fs.Glob(os.DirFS(string(s.Directory)), "node-*/*")
	if err == nil && len(paths) == 0 {
		return fmt.Errorf("data directory %s: %w", s.Directory, storage.ErrNothingToRecover)
	}
	return err
}
