package sharedlog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// The directory of a log has an empty file for each user that may name it. The log is deleted once it has no such file
// and no writer. A failed deletion only costs space, and the creation of the next log repeats it.
//
// The service adds a user for each node. A node adds one for its data directory, which another directory of that node does not remove.
// A node of 0.4.0 adds none, so each directory with records in the log must also have left a release marker there.
const (
	userPrefix = "node-"
	// directoryUserPrefix extends userPrefix, so that a service of 0.4.0 keeps the log too.
	directoryUserPrefix = userPrefix + "directory-"
	releasePrefix       = "released-directory-"
)

// FormatNodeUser returns the name of the user that the service adds for node.
func FormatNodeUser(node raft.NodeID) string { return fmt.Sprint(userPrefix, node) }

// FormatDirectoryUser returns the name of the user that a node adds for the data directory id.
func FormatDirectoryUser(id storage.DirectoryID) string { return directoryUserPrefix + id.String() }

// FormatReleaseMarker returns the name of the marker with which the data directory id releases a log.
func FormatReleaseMarker(id storage.DirectoryID) string { return releasePrefix + id.String() }

func addUser(logPath, user string) error {
	if err := os.WriteFile(filepath.Join(logPath, user), nil, 0o600); err != nil {
		return err
	}
	return vfs.SyncDirectory(logPath)
}

func removeUser(logPaths []string, user string) {
	for _, path := range logPaths {
		if os.Remove(filepath.Join(path, user)) == nil {
			removeUnusedLog(path)
		}
	}
}

// releaseDirectory records that the data directory id names none of the logs.
func releaseDirectory(logPaths []string, id storage.DirectoryID) {
	for _, path := range logPaths {
		markerPath := filepath.Join(path, FormatReleaseMarker(id))
		// The rename needs no free inode.
		if os.Rename(filepath.Join(path, FormatDirectoryUser(id)), markerPath) == nil || createMarker(markerPath) == nil {
			removeUnusedLog(path)
		}
	}
}

// createMarker fails if path exists.
func createMarker(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// ForgetNode removes the user of node, which has been removed from its shard, from the logs in directory.
func ForgetNode(directory string, node raft.NodeID) {
	removeUser(listLogs(directory), FormatNodeUser(node))
}

// removeUnusedLogs also reports each log whose only users are data directories that were set aside or deleted.
// It keeps those without a limit, because such a directory may lack acknowledged writes that no other node has.
func removeUnusedLogs(logPaths []string, logger *slog.Logger) {
	for _, path := range logPaths {
		users, _ := fs.Glob(os.DirFS(path), userPrefix+"*") // The pattern is valid.
		hasNodeUser := slices.ContainsFunc(users, func(user string) bool { return !strings.HasPrefix(user, directoryUserPrefix) })
		if !hasNodeUser && (len(users) > 0 || removeUnusedLog(path)) {
			logger.Warn("keeping the shared log of a data directory that was replaced after a crash: delete it once that directory is not needed", "path", path)
		}
	}
}

func listLogs(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), storage.SharedLogPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

// removeUnusedLog reports whether it has kept the log only for the records of a directory without a release marker.
func removeUnusedLog(path string) (hasUnreleasedRecords bool) {
	directory, err := os.Open(path)
	if err != nil {
		return false
	}
	defer directory.Close()
	if unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		return false
	}
	names, err := directory.Readdirnames(-1)
	if err != nil {
		return false
	}
	if hasUser, hasUnreleasedRecords := CheckLogUse(vfs.OS, path, names); hasUser || hasUnreleasedRecords {
		return hasUnreleasedRecords
	}
	_ = os.RemoveAll(path)
	if bootRecordPath, err := vfs.GetVolatilePath(filepath.Base(path)); err == nil {
		_ = os.Remove(bootRecordPath)
	}
	return false
}

// CheckLogUse examines the log at path, which has no writer and the files names. It may be deleted if both results are false.
func CheckLogUse(fileSystem vfs.FS, path string, names []string) (hasUser, hasUnreleasedRecords bool) {
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, userPrefix) }) && !defect.SharedLogUsersIgnored {
		return true, false
	}
	// No node can replay a log whose creation or deletion was interrupted.
	ids, err := storage.ListSharedLogDirectories(fileSystem, path)
	return false, err != nil && !errors.Is(err, fs.ErrNotExist) ||
		slices.ContainsFunc(ids, func(id storage.DirectoryID) bool { return !slices.Contains(names, FormatReleaseMarker(id)) })
}
