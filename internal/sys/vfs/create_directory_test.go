package vfs

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first call ends before one of its syncs, as a killed process does. The second one may be for any path below the root.
func TestCreateDirectorySyncsTheEntriesOfAKilledCall(t *testing.T) {
	const firstPath = "a/b/c"
	for killIndex := range 5 {
		for _, secondPath := range []string{"a", "a/b", firstPath, "a/b/c/d", "a/sibling", "a/b/sibling/child"} {
			root, isDurable, syncCount := t.TempDir(), map[string]bool{}, 0
			recordEntries := func(path string) error {
				entries, err := os.ReadDir(path)
				for _, entry := range entries {
					isDurable[filepath.Join(path, entry.Name())] = true
				}
				return err
			}
			var firstCall sync.WaitGroup
			firstCall.Go(func() {
				_ = createDirectory(filepath.Join(root, firstPath), func(path string) error {
					if syncCount++; syncCount > killIndex {
						runtime.Goexit()
					}
					return recordEntries(path)
				})
			})
			firstCall.Wait()
			require.NoError(t, createDirectory(filepath.Join(root, secondPath), recordEntries))
			for path := filepath.Join(root, secondPath); path != root; path = filepath.Dir(path) {
				require.True(t, isDurable[path], "%s after a kill at sync %d and the creation of %s", path, killIndex, secondPath)
			}
		}
	}
}

// The file system above a mount point may be read-only or stalled.
func TestCreateDirectorySyncsNothingAboveAMountPoint(t *testing.T) {
	require.NoError(t, createDirectory("/proc", func(string) error { return os.ErrInvalid }))
}

// Landlock can refuse to open a parent that access(2) reports as readable.
func TestCreateDirectoryAcceptsOnlyAnExistingDirectoryInAParentThatCannotBeOpened(t *testing.T) {
	root, refuseSync := t.TempDir(), func(string) error { return os.ErrPermission }
	require.NoError(t, createDirectory(root, refuseSync))
	require.ErrorIs(t, createDirectory(filepath.Join(root, "new"), refuseSync), os.ErrPermission)
	require.NoDirExists(t, filepath.Join(root, "new"))
	require.ErrorIs(t, createDirectory(root, func(string) error { return os.ErrInvalid }), os.ErrInvalid)
}
