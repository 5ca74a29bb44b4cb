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

// createObjectWithMode creates the object name in the working directory, while mode restricts the access to directory.
func createObjectWithMode(t *testing.T, directory string, mode fs.FileMode, name string) error {
	require.NoError(t, os.Chmod(directory, mode))
	// The mode restricts root only on a thread with another file system user ID.
	const nobodyID = 65534
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previousID, err := unix.SetfsuidRetUid(nobodyID)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Setfsuid(previousID)) }()
	return Directory(".").CreateObject(t.Context(), name, strings.NewReader("a"), 1)
}

// A writer that repeats a creation takes fs.ErrExist as proof that its earlier attempt is durable.
func TestObjectDoesNotExistUntilItsDirectoryIsSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("segments", 0o700))
	require.NoError(t, os.Chmod(".", 0o777))
	// A directory without read permission accepts a link, but cannot be opened for its sync.
	for range 2 {
		err := createObjectWithMode(t, "segments", 0o333, "segments/1")
		require.ErrorIs(t, err, fs.ErrPermission)
		require.NotErrorIs(t, err, fs.ErrExist)
	}
	require.ErrorIs(t, createObjectWithMode(t, "segments", 0o777, "segments/1"), fs.ErrExist)
}

func TestCreationFailsUntilTheParentOfANewDirectoryIsSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("segments", 0o700))
	require.NoError(t, os.Chmod(".", 0o777))
	for range 2 {
		require.ErrorIs(t, createObjectWithMode(t, "segments", 0o333, "segments/0/1"), fs.ErrPermission)
	}
	require.NoError(t, createObjectWithMode(t, "segments", 0o777, "segments/0/1"))
}
