package sharedlog

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

func TestOnlyTheOldestLogsOfReplacedDirectoriesAreDeleted(t *testing.T) {
	directory := t.TempDir()
	var paths []string
	for index := range maxOrphanCount + 2 {
		path := filepath.Join(directory, storage.FormatSharedLogName(uint64(index+1)))
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, addUser(path, formatDirectoryUser(storage.DirectoryID{byte(index)})))
		require.NoError(t, addUser(path, formatNodeUser(1)))
		paths = append(paths, path)
	}
	require.NoError(t, addUser(paths[0], formatNodeUser(2)))
	ForgetNode(directory, 1)
	for index, path := range paths {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(int64(index+1), 0)))
	}
	removeOldOrphans(paths, slog.Default())
	require.Equal(t, append(paths[:1:1], paths[2:]...), listLogs(directory))
}
