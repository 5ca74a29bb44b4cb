package sharedlog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// On a full disk, the service repeats the creation every few seconds.
func TestLogWhoseCreationHasFailedIsRemoved(t *testing.T) {
	const fileSize = 256 << 10
	for _, sizes := range [][2]int{{0, 0}, {vfs.BlockSize, 0}, {fileSize, 0}, {fileSize, 100}, {fileSize, fileSize}} {
		log, err := storage.CreateSharedLog(storage.SharedLogOptions{FS: vfs.OS, ParentDirectory: t.TempDir(), ID: rand.Uint64() | 1, FileSize: fileSize})
		require.NoError(t, err)
		require.NoError(t, log.Close())
		path := log.GetReference().Path
		files, err := filepath.Glob(filepath.Join(path, "records-*"))
		require.NoError(t, err)
		require.Len(t, files, len(sizes))
		for index, file := range files {
			require.NoError(t, os.WriteFile(file, make([]byte, sizes[index]), 0o600))
		}
		removeUnusedLog(path)
		require.NoDirExists(t, path, "sizes=%v", sizes)
	}
}
