package sharedlog

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestNewLogKeepsEveryLogOfAReplacedDirectory(t *testing.T) {
	const replacementCount = 20
	directory := t.TempDir()
	createLog := func(id int, users ...string) string {
		path := filepath.Join(directory, storage.FormatSharedLogName(uint64(id)))
		require.NoError(t, os.Mkdir(path, 0o700))
		for _, user := range users {
			require.NoError(t, os.WriteFile(filepath.Join(path, user), nil, 0o600))
		}
		return path
	}
	var orphanPaths []string
	for index := range replacementCount {
		orphanPaths = append(orphanPaths, createLog(index+1, FormatDirectoryUser(storage.DirectoryID{byte(index)}), FormatNodeUser(1)))
	}
	ForgetNode(directory, 1)
	usedPath, unusedPath := createLog(replacementCount+1, FormatNodeUser(2)), createLog(replacementCount+2)

	var output strings.Builder
	log := &activeLog{}
	require.NoError(t, log.createFiles(directory, storage.DefaultSharedFileSize, slog.New(slog.NewTextHandler(&output, nil))))
	require.NoError(t, log.closeFiles())
	removeUnusedLog(log.GetReference().Path)

	require.ElementsMatch(t, append(orphanPaths, usedPath), listLogs(directory))
	for _, path := range orphanPaths {
		require.Contains(t, output.String(), path)
	}
	require.NotContains(t, output.String(), usedPath)
	require.NotContains(t, output.String(), unusedPath)
}

// A node of 0.4.0 adds no user for its directory.
func TestLogIsKeptUntilEachDirectoryWithRecordsHasReleasedIt(t *testing.T) {
	writerIDs, emptyID := []storage.DirectoryID{{1}, {2}}, storage.DirectoryID{3}
	for name, removeNodeUser := range map[string]func(directory string){
		"start on an empty directory": func(directory string) {
			releaseDirectory(listLogs(directory), emptyID)
			removeUser(listLogs(directory), FormatNodeUser(1))
		},
		"removal of the node": func(directory string) { ForgetNode(directory, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			log, err := storage.CreateSharedLog(storage.SharedLogOptions{FS: vfs.OS, ParentDirectory: directory, ID: rand.Uint64() | 1, FileSize: 256 << 10})
			require.NoError(t, err)
			path := log.GetReference().Path
			require.NoError(t, addUser(path, FormatNodeUser(1)))
			for _, id := range writerIDs {
				require.NoError(t, log.AddRecord(&grant.Terms{ID: 1, DirectoryID: string(id[:]), OpeningBatch: 1}, grant.Checkpoint{}, 1, []byte("record")))
			}
			require.NoError(t, log.WriteBatch())
			require.NoError(t, log.Close())

			removeNodeUser(directory)
			for _, id := range writerIDs {
				var output strings.Builder
				removeUnusedLogs(listLogs(directory), slog.New(slog.NewTextHandler(&output, nil)))
				require.DirExists(t, path, "before the release by directory %v", id)
				require.Contains(t, output.String(), path)
				releaseDirectory(listLogs(directory), id)
			}
			require.NoDirExists(t, path)
		})
	}
}
