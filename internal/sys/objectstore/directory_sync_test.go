package objectstore

import (
	"io/fs"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A writer that repeats a creation takes fs.ErrExist as proof that its earlier attempt is durable.
func TestObjectDoesNotExistUntilItsDirectoryIsSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("segments", 0o700))
	require.NoError(t, os.Chmod(".", 0o777))
	createObject := func(mode fs.FileMode) error {
		require.NoError(t, os.Chmod("segments", mode))
		// The mode restricts root only on a thread with another file system user ID.
		const nobodyID = 65534
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		previousID, err := unix.SetfsuidRetUid(nobodyID)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Setfsuid(previousID)) }()
		return Directory(".").CreateObject(t.Context(), "segments/1", strings.NewReader("a"), 1)
	}
	// A directory without read permission accepts a link, but cannot be opened for its sync.
	for range 2 {
		err := createObject(0o333)
		require.ErrorIs(t, err, fs.ErrPermission)
		require.NotErrorIs(t, err, fs.ErrExist)
	}
	require.ErrorIs(t, createObject(0o777), fs.ErrExist)
}
