package sharedlog

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// The directory of a log has an empty file for each node that may name it. The log is deleted once it has no such file
// and no writer. A failed deletion only costs space, and the creation of the next log repeats it.
const userPrefix = "node-"

func getUserPath(logPath string, node raft.NodeID) string {
	return filepath.Join(logPath, fmt.Sprint(userPrefix, node))
}

func addUser(logPath string, node raft.NodeID) error {
	if err := os.WriteFile(getUserPath(logPath, node), nil, 0o600); err != nil {
		return err
	}
	return vfs.SyncDirectory(logPath)
}

func removeUser(logPaths []string, node raft.NodeID) {
	for _, path := range logPaths {
		if os.Remove(getUserPath(path, node)) == nil {
			removeUnusedLog(path)
		}
	}
}

// ForgetNode lets the logs in directory be deleted although node, which has been removed from its shard, may name them.
func ForgetNode(directory string, node raft.NodeID) { removeUser(listLogs(directory), node) }

func listLogs(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), storage.SharedLogPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

func removeUnusedLog(path string) {
	directory, err := os.Open(path)
	if err != nil {
		return
	}
	defer directory.Close()
	if unix.Flock(int(directory.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		return
	}
	names, err := directory.Readdirnames(-1)
	if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, userPrefix) }) {
		return
	}
	_ = os.RemoveAll(path)
	if bootRecordPath, err := vfs.GetVolatilePath(filepath.Base(path)); err == nil {
		_ = os.Remove(bootRecordPath)
	}
}
