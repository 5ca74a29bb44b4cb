package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstalledExecutableKeepsASymbolicLink(t *testing.T) {
	running, err := os.Executable()
	require.NoError(t, err)
	link := filepath.Join(t.TempDir(), "leasekv")
	require.NoError(t, os.Symlink(running, link))
	for name, expected := range map[string]string{link: link, "sh": running, "missing-program": running} {
		actual, err := findInstalledExecutable(name)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
