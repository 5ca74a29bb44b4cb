package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path, subdirectory := filepath.Join(directory, "file"), filepath.Join(directory, "subdirectory")
	for _, expected := range []string{"the first content", "shorter"} {
		require.NoError(t, ReplaceFile(path, []byte(expected), 0o600))
		if actual, err := os.ReadFile(path); string(actual) != expected {
			t.Fatalf("expected %q, actual %q and error %v", expected, actual, err)
		}
	}
	require.NoError(t, os.Mkdir(subdirectory, 0o700))
	if err := ReplaceFile(subdirectory, nil, 0o600); err == nil {
		t.Error("expected an error for a directory, actual nil")
	}
	if actual, err := os.ReadDir(directory); len(actual) != 2 {
		t.Errorf("expected 2 entries, actual %v and error %v", actual, err)
	}
}
