package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplaceFileKeepsOwnerAndGroup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, ReplaceFile(path, nil, 0o640))
	if err := os.Chown(path, 1, 2); err != nil {
		t.Skipf("this user cannot change owners: %v", err)
	}
	require.NoError(t, ReplaceFile(path, []byte("new"), 0o640))
	var actual unix.Stat_t
	require.NoError(t, unix.Stat(path, &actual))
	require.Equal(t, []uint32{1, 2}, []uint32{actual.Uid, actual.Gid})
}
