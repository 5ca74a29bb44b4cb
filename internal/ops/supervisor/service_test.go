package supervisor

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestStopIsUncleanIfADirectoryIsUnreadable(t *testing.T) {
	s := &supervisor{Options: Options{Directory: Directory(t.TempDir())}}
	s.cluster.Store(&topology.Cluster{Nodes: []topology.Node{{ID: 1}}})
	path := s.Directory.GetNodeDirectory(1)
	manifestPath := filepath.Join(path, "manifest")
	// Unlike a file mode, a link to itself also fails for root.
	requireUncleanStop := func(unreadablePath string) {
		require.NoError(t, os.Symlink(filepath.Base(unreadablePath), unreadablePath))
		err := s.checkDirectoriesAreComplete()
		require.ErrorIs(t, err, ErrUncleanStop)
		require.ErrorIs(t, err, syscall.ELOOP)
		require.NoError(t, os.Remove(unreadablePath))
	}

	require.NoError(t, s.checkDirectoriesAreComplete(), "missing directory")
	requireUncleanStop(path)
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, s.checkDirectoriesAreComplete(), "empty directory")
	requireUncleanStop(manifestPath)
	require.NoError(t, os.WriteFile(manifestPath, []byte("damaged"), 0o600))
	require.NoError(t, s.checkDirectoriesAreComplete(), "damaged manifest")
}
