package main

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// fileVersion changes with any replacement or modification of a file. It is zero for a missing one.
type fileVersion struct {
	inode      uint64
	changeTime unix.Timespec
}

func readFileVersions(paths ...string) (versions []fileVersion) {
	for _, path := range paths {
		var status unix.Stat_t
		_ = unix.Stat(path, &status) // A failure leaves the zero version.
		versions = append(versions, fileVersion{status.Ino, status.Ctim})
	}
	return versions
}

// newFileChangeCheck returns node.Options.AreFilesUnchanged. Call it before reading clusterFile.
func newFileChangeCheck(clusterFile string) func() bool {
	executable, _ := findInstalledExecutable(os.Args[0]) // An unknown path has the zero version.
	initial := readFileVersions(executable, clusterFile)
	return func() bool {
		return !slices.Contains(initial, fileVersion{}) && slices.Equal(initial, readFileVersions(executable, clusterFile))
	}
}
