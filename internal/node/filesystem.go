package node

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// unsafeFileSystem is a type of file system on which a sync or the directory lock proves nothing.
type unsafeFileSystem struct {
	name, hazard string
	// allowsTrial is true if a node on a loopback address may use it. Such a cluster is on one host, often in a container.
	allowsTrial bool
}

const (
	volatileHazard  = "a reboot loses acknowledged writes"
	localLockHazard = "the directory lock does not exclude a process on another host"
)

// unsafeFileSystems is indexed by the type that statfs(2) reports. Every overlayfs is listed, because
// a container cannot inspect its upper layer (journal/crash-release.md).
var unsafeFileSystems = map[uint32]unsafeFileSystem{
	unix.TMPFS_MAGIC:           {"tmpfs", volatileHazard, true},
	unix.RAMFS_MAGIC:           {"ramfs", volatileHazard, true},
	unix.OVERLAYFS_SUPER_MAGIC: {"overlayfs", "the upper layer may be in memory, ignore syncs or be deleted with its container", true},
	unix.FUSE_SUPER_MAGIC:      {"FUSE", localLockHazard, true},
	unix.V9FS_MAGIC:            {"9p", localLockHazard, true},
	unix.NFS_SUPER_MAGIC:       {"NFS", localLockHazard, false},
	unix.CIFS_SUPER_MAGIC:      {"SMB", localLockHazard, false},
	unix.SMB2_SUPER_MAGIC:      {"SMB", localLockHazard, false},
}

// checkFileSystem refuses an unsafe data directory before anything is written to it.
func (n *node) checkFileSystem() error {
	fileSystemType, err := getFileSystemType(n.options.DataDirectory)
	if err != nil {
		return fmt.Errorf("data directory %s: statfs: %w", n.options.DataDirectory, err)
	}
	return n.checkFileSystemType(fileSystemType)
}

func (n *node) checkFileSystemType(fileSystemType uint32) error {
	fileSystem, isUnsafe := unsafeFileSystems[fileSystemType]
	if !isUnsafe {
		return nil
	}
	err := fmt.Errorf("data directory %s is on %s, where %s: use a directory on a block device, such as a volume with ext4 or XFS",
		n.options.DataDirectory, fileSystem.name, fileSystem.hazard)
	if !fileSystem.allowsTrial || !topology.IsLoopback(n.self.Host) {
		return err
	}
	n.logger.Warn("writes are not durable", "cause", err)
	return nil
}

// getFileSystemType returns the type of the file system that holds path, or will once it is created.
func getFileSystemType(path string) (uint32, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	if parent := filepath.Dir(path); errors.Is(err, unix.ENOENT) && parent != path {
		return getFileSystemType(parent)
	}
	return uint32(status.Type), err
}
