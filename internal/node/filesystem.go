package node

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// checkFileSystem refuses a data directory that is held in memory, where a sync makes nothing
// durable. A node on a loopback address belongs to a trial on one host, and only logs a warning.
func (n *node) checkFileSystem() error {
	var status unix.Statfs_t
	if err := unix.Statfs(n.options.DataDirectory, &status); err != nil {
		return fmt.Errorf("statfs %s: %w", n.options.DataDirectory, err)
	}
	if status.Type != unix.TMPFS_MAGIC {
		return nil
	}
	err := fmt.Errorf("data directory %s is on tmpfs, so a reboot loses acknowledged writes: use a directory on a disk", n.options.DataDirectory)
	if !topology.IsLoopback(n.self.Host) {
		return err
	}
	n.logger.Warn("writes are not durable", "cause", err)
	return nil
}
