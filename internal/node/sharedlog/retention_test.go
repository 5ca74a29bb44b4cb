package sharedlog

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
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
		orphanPaths = append(orphanPaths, createLog(index+1, formatDirectoryUser(storage.DirectoryID{byte(index)}), formatNodeUser(1)))
	}
	ForgetNode(directory, 1)
	usedPath, unusedPath := createLog(replacementCount+1, formatNodeUser(2)), createLog(replacementCount+2)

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
