package durable

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReplaceFileLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path, subdirectory := filepath.Join(directory, "file"), filepath.Join(directory, "subdirectory")
	for _, expected := range []string{"the first content", "shorter"} {
		if err := ReplaceFile(path, []byte(expected), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(path); string(actual) != expected {
			t.Fatalf("expected %q, actual %q and error %v", expected, actual, err)
		}
	}
	if err := os.Mkdir(subdirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := ReplaceFile(subdirectory, nil, 0o600); err == nil {
		t.Error("expected an error for a directory, actual nil")
	}
	if actual, err := os.ReadDir(directory); len(actual) != 2 {
		t.Errorf("expected 2 entries, actual %v and error %v", actual, err)
	}
}
