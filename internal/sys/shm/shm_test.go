package shm

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const lockPathVariable = "LEASEKV_TEST_OWNER_LOCK"

func TestSegmentIsSharedAndSealed(t *testing.T) {
	created, err := CreateSegment("test", 100)
	require.NoError(t, err)
	mapped, err := MapSegment(created.File, false)
	require.NoError(t, err)
	defer mapped.Close()
	created.Data[99] = 7
	require.ErrorIs(t, created.File.Truncate(0), unix.EPERM)
	created.Close()
	require.EqualValues(t, 7, mapped.Data[99])

	unsealed, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	defer unsealed.Close()
	_, err = MapSegment(unsealed, false)
	require.ErrorContains(t, err, "F_SEAL_SHRINK")
}

func TestOwnerEndsBeforeItsLockIsReleased(t *testing.T) {
	if path := os.Getenv(lockPathVariable); path != "" {
		defer lockPath(t, path).Close()
		owner, err := StartOwner()
		require.NoError(t, err)
		fmt.Println(owner.GetFile().Fd())
		_, _ = io.ReadAll(os.Stdin)
		return
	}
	path := t.TempDir()
	for range 20 {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), lockPathVariable+"="+path)
		_, err := child.StdinPipe()
		require.NoError(t, err)
		output, err := child.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, child.Start())
		var fd int
		_, err = fmt.Fscan(output, &fd)
		require.NoError(t, err)
		file, err := os.Open(fmt.Sprintf("/proc/%d/fd/%d", child.Process.Pid, fd))
		require.NoError(t, err)
		view, err := OpenOwnerView(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.True(t, view.IsAlive())

		require.NoError(t, child.Process.Kill())
		lock := lockPath(t, path)
		require.False(t, view.IsAlive())
		require.NoError(t, lock.Close())
		require.Error(t, child.Wait())
	}
}

func lockPath(t *testing.T, path string) *os.File {
	file, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	return file
}
