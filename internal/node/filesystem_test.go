package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestUnsafeFileSystemsAreRefused(t *testing.T) {
	checkType := func(host string, fileSystemType uint32) error {
		n := node{self: topology.Node{Host: host}, logger: slog.New(slog.DiscardHandler)}
		return n.checkFileSystemType(fileSystemType)
	}
	require.NoError(t, checkType("db1.example", unix.EXT4_SUPER_MAGIC))
	require.ErrorContains(t, checkType("db1.example", unix.OVERLAYFS_SUPER_MAGIC), "is on overlayfs")
	require.NoError(t, checkType("127.0.0.1", unix.OVERLAYFS_SUPER_MAGIC))
	require.ErrorContains(t, checkType("127.0.0.1", unix.NFS_SUPER_MAGIC), "is on NFS")
}

func TestMissingDirectoryHasTheFileSystemOfItsAncestor(t *testing.T) {
	actual, err := getFileSystemType("/proc/missing/node")
	require.NoError(t, err)
	require.EqualValues(t, unix.PROC_SUPER_MAGIC, actual)
}
