package testcluster

import (
	"testing"

	"golang.org/x/sys/unix"
)

const memoryDirectory, minFreeMemorySize = "/dev/shm", 1 << 30

// UseMemoryFileSystem puts the temporary directories of t on tmpfs, unless that lacks space. It is for a test that
// permits no failed write, because a sync that outlasts request_timeout on a busy host ends a write as UNCERTAIN.
// It must precede the first t.TempDir, and excludes t.Parallel.
func UseMemoryFileSystem(t testing.TB) {
	var status unix.Statfs_t
	if err := unix.Statfs(memoryDirectory, &status); err != nil || status.Bavail*uint64(status.Bsize) < minFreeMemorySize {
		t.Logf("using the disk, because %s has less than %d free bytes", memoryDirectory, minFreeMemorySize)
		return
	}
	t.Setenv("TMPDIR", memoryDirectory)
	t.Setenv("GOTMPDIR", "")
}
