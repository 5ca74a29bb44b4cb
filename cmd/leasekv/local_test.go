package main_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestLocalLeavesNoProcessAndReopens(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	directory := string(cluster.Directory)
	requireProcessCount(t, directory, 13) // The supervisor, 6 nodes, 3 gateways and the configuration group.

	writeKey(t, cluster.Admin, 1, "before SIGTERM")
	require.NoError(t, cluster.Faults.PauseNodes(cluster.Topology.Nodes[5:]))
	require.NoError(t, cluster.Process.Stop())
	requireProcessCount(t, directory, 0)

	cluster.Reopen()
	writeKey(t, cluster.Admin, 2, "before SIGKILL")
	require.NoError(t, cluster.Faults.PauseNodes(cluster.Topology.Nodes[5:]))
	cluster.Process.Kill()
	testcluster.WaitUntil(t, func() error {
		if actual := findProcesses(t, directory); len(actual) > 0 {
			return fmt.Errorf("expected no process, actual %v", actual)
		}
		return nil
	})

	require.NoError(t, testcluster.StartCommand(t, "local", "--data-dir", directory).WaitUntilReady(testcluster.NewContext(t)))
	requireKey(t, cluster.Admin, 1, "before SIGTERM")
	requireKey(t, cluster.Admin, 2, "before SIGKILL")
}

func TestLocalRestartsKilledNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for index := range 3 {
		writeKey(t, cluster.Admin, index, "value")
		leader := cluster.WaitForLeader(0)
		killedID := getStatus(t, cluster.Admin, leader).ProcessID
		require.NoError(t, cluster.Faults.KillNodes(t.Context(), []topology.Node{leader}))
		if actual := getStatus(t, cluster.Admin, leader).ProcessID; actual == killedID {
			t.Fatalf("expected a new process, actual %d", actual)
		}
		requireKey(t, cluster.Admin, index, "value")
	}
}

func TestLocalRefusesUnusableDirectoriesAndPorts(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	directory := string(cluster.Directory)
	writeKey(t, cluster.Admin, 1, "value")
	requireFailedStart := func(expected ...string) {
		t.Helper()
		testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "local", "--data-dir", directory), expected...)
		requireProcessCount(t, directory, 0)
	}

	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "local", "--data-dir", directory), directory, "locked")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "node", "--config", cluster.Directory.GetClusterFile(),
		"--id", "1", "--data-dir", cluster.Directory.GetNodeDirectory(1)), "node-1", "locked")
	require.NoError(t, cluster.Process.Stop())

	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "local", "--data-dir", directory, "--shards", "2", "--profile", "default"),
		"shard count 2 was requested, but the cluster has 1", "profile default")

	node := cluster.Topology.Nodes[1]
	for _, address := range []string{node.GetClientAddress(), node.GetPeerAddress(), node.GetAdminAddress()} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		requireFailedStart("node 2", address, "address already in use")
		listener.Close()
	}

	swapDirectories := func() {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, cluster.Directory.GetNodeDirectory(1),
			unix.AT_FDCWD, cluster.Directory.GetNodeDirectory(2), unix.RENAME_EXCHANGE))
	}
	swapDirectories()
	requireFailedStart("belongs to")
	swapDirectories()

	original := cluster.Topology.Format()
	require.NoError(t, os.WriteFile(cluster.Directory.GetClusterFile(), append([]byte("shards = 3\n"), original...), 0o600))
	requireFailedStart("cluster.toml", "line 1", "shards = 3")
	require.NoError(t, os.Remove(cluster.Directory.GetClusterFile()))
	requireFailedStart("is foreign", "no cluster.toml")
	require.NoError(t, os.WriteFile(cluster.Directory.GetClusterFile(), original, 0o600))

	cluster.Reopen()
	requireKey(t, cluster.Admin, 1, "value")
}

func TestLocalResumesInterruptedInitialization(t *testing.T) {
	directory, basePort := t.TempDir(), strconv.Itoa(testcluster.ReservePorts(t, 3))
	listener, err := net.Listen("tcp", "127.0.0.1:"+basePort)
	require.NoError(t, err)
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "local", "--data-dir", directory, "--shards", "1", "--replicas", "3",
		"--profile", "fast", "--base-port", basePort), "address already in use")
	listener.Close()
	require.NoError(t, testcluster.StartCommand(t, "local", "--data-dir", directory).WaitUntilReady(testcluster.NewContext(t)))
}

func TestLocalNeverReinitializesWipedShard(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	writeKey(t, cluster.Admin, 1, "value")
	require.NoError(t, cluster.Process.Stop())
	for _, node := range cluster.Topology.GetShardNodes(1) {
		require.NoError(t, os.RemoveAll(cluster.Directory.GetNodeDirectory(node.ID)))
	}
	process := testcluster.StartCommand(t, "local", "--data-dir", string(cluster.Directory))
	testcluster.WaitUntil(t, func() error {
		if output := process.GetOutput(); !strings.Contains(output, "shard 1: every node is empty") {
			return fmt.Errorf("expected a warning about shard 1, actual %q", output)
		}
		return nil
	})
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", "--data-dir", string(cluster.Directory)), "1 of 2 shards are not serving")
	requireKey(t, cluster.Admin, 1, "value")
}

func TestLocalReportsFullDiskAndLosesNothing(t *testing.T) {
	const diskSize, valueSize = 256 << 20, 512 << 10
	mountPoint := t.TempDir()
	err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, fmt.Sprintf("size=%d", diskSize))
	if errors.Is(err, unix.EPERM) {
		t.Skip("mounting a tmpfs needs CAP_SYS_ADMIN")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	cluster := testcluster.Start(t, testcluster.Options{Directory: filepath.Join(mountPoint, "data"), DisableFaults: true})
	formatValue := func(index int) string { return strconv.Itoa(index) + strings.Repeat("v", valueSize) }
	writeKey(t, cluster.Admin, 0, formatValue(0))

	filler := filepath.Join(mountPoint, "filler")
	if actual := os.WriteFile(filler, make([]byte, diskSize), 0o600); !errors.Is(actual, unix.ENOSPC) {
		t.Fatalf("expected ENOSPC, actual %v", actual)
	}
	// Writes succeed until the space that the logs have already allocated is used.
	acknowledgedCount := 1
	for ; !strings.Contains(cluster.Process.GetOutput(), "no space left on device"); acknowledgedCount++ {
		if _, err := sendCommand(t, cluster.Admin, "SET", formatKey(acknowledgedCount), formatValue(acknowledgedCount)); err != nil {
			break
		}
		if acknowledgedCount*valueSize > diskSize {
			t.Fatalf("expected a failed write, actual %d acknowledged writes", acknowledgedCount)
		}
	}
	testcluster.WaitUntil(t, func() error {
		if output := cluster.Process.GetOutput(); !strings.Contains(output, "no space left on device") {
			return fmt.Errorf("expected ENOSPC in the output, actual %q", output)
		}
		return nil
	})
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "local", "--data-dir", filepath.Join(mountPoint, "new")), "no space left on device")

	require.NoError(t, os.Remove(filler))
	for index := range acknowledgedCount {
		requireKey(t, cluster.Admin, index, formatValue(index))
	}
	writeKey(t, cluster.Admin, 0, "after the disk was freed")
}

func TestLocalRefusesRunningCopyOfItsDirectory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.toml"), cluster.Topology.Format(), 0o600))
	output := testcluster.RequireFailure(t, "local", "--data-dir", directory)
	testcluster.RequireSubstrings(t, output, "address already in use")
	if strings.HasPrefix(output, "ready") {
		t.Errorf("expected no ready line, actual %q", output)
	}
	require.NoError(t, cluster.Admin.WaitUntilServing(testcluster.NewContext(t)))
}
