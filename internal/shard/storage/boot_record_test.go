package storage

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestOnlyOneDirectoryWithAnIDIsOpenOnAMachine(t *testing.T) {
	for _, fileSystem := range []vfs.FS{vfs.OS, vfs.NewMemory(1)} {
		node := newNode(t, 1, fileSystem, filepath.Join(t.TempDir(), "node"))
		require.NoError(t, node.restartIntact())
		id := node.store.manifest.Load().directoryID.String()
		other, err := fileSystem.LockDirectory(t.TempDir())
		require.NoError(t, err)
		require.ErrorIs(t, other.LockVolatileBlock(id), ErrLocked)
		require.NoError(t, other.Close())
		node.stopNode()

		other, err = fileSystem.LockDirectory(t.TempDir())
		require.NoError(t, err)
		require.NoError(t, other.LockVolatileBlock(id))
		_, err = Open(node.options)
		require.ErrorIs(t, err, ErrLocked)
		require.NoError(t, other.Close())
		require.NoError(t, node.restartIntact())
		require.Equal(t, id, node.store.manifest.Load().directoryID.String())
		node.stopNode()
	}
}
