package vfs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloneDoesNotKnowLaterLocksOfItsOriginal(t *testing.T) {
	defer func(previous string) { volatileDirectory = previous }(volatileDirectory)
	path, originalMemory, cloneMemory := t.TempDir(), t.TempDir(), t.TempDir()
	lockDirectory := func(memory string) (LockToken, []LockToken) {
		volatileDirectory = memory
		directory, err := OS.LockDirectory(path)
		require.NoError(t, err)
		defer directory.Close()
		return directory.GetLockTokens()
	}
	beforeClone, _ := lockDirectory(originalMemory)
	require.NoError(t, exec.Command("cp", "-a", originalMemory+"/.", cloneMemory).Run())
	afterClone, _ := lockDirectory(originalMemory)

	_, actual := lockDirectory(cloneMemory)
	require.Equal(t, []LockToken{beforeClone}, actual)
	_, actual = lockDirectory(originalMemory)
	require.Equal(t, []LockToken{afterClone, beforeClone}, actual)
}
