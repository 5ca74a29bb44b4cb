package gateway_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func needsSharedLog(cluster *testcluster.Cluster, member topology.Node) (bool, error) {
	return storage.NeedsSharedLog(vfs.OS, cluster.Directory.GetNodeDirectory(member.ID), storage.Identity{ClusterID: cluster.Topology.ID, Shard: member.Shard, Node: member.ID})
}

// crashWithOpenGrant returns a stopped cluster, whose node on m1 continues in the shared log at logPath.
func crashWithOpenGrant(t *testing.T) (cluster *testcluster.Cluster, crashed topology.Node, logPath string) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster = testcluster.Start(t, testcluster.Options{})
	address := startGateway(t, cluster).address
	load := startWorkload(t, false, func() *connection { return dialServer(t, address) })
	crashed = cluster.Topology.GetMachineNodes("m1")[0]
	for needsLog := false; !needsLog; {
		require.NoError(t, cluster.Directory.ReleaseNode(crashed.ID))
		_, err := cluster.Admin.WaitForNodes(testcluster.NewContext(t), []topology.Node{crashed})
		require.NoError(t, err)
		load.waitForProgress()
		require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{crashed}))
		testcluster.WaitUntil(t, func() (err error) {
			needsLog, err = needsSharedLog(cluster, crashed)
			return err
		})
	}
	load.stopWorkers()
	logPath = waitForNewSharedLog(t, cluster, "")
	require.Error(t, cluster.Process.Stop())
	require.Contains(t, cluster.Process.GetOutput(), "the stop was not clean")
	require.NoError(t, cluster.Directory.ReleaseNode(crashed.ID))
	return cluster, crashed, logPath
}

func TestSharedLogIsKeptForADirectoryThatWasSetAside(t *testing.T) {
	cluster, crashed, logPath := crashWithOpenGrant(t)
	path, keptPath := cluster.Directory.GetNodeDirectory(crashed.ID), filepath.Join(t.TempDir(), "kept")
	require.NoError(t, os.Rename(path, keptPath))
	cluster.Reopen()
	testcluster.WaitForValue(t, "true", func() string {
		_, err := os.Stat(filepath.Join(logPath, fmt.Sprint("node-", crashed.ID)))
		return fmt.Sprint(os.IsNotExist(err))
	})
	require.NoError(t, cluster.Process.Stop())
	require.DirExists(t, logPath)

	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Rename(keptPath, path))
	cluster.Reopen()
	waitForNewSharedLog(t, cluster, logPath)
	require.NotContains(t, readNodeLogs(t, cluster), "shared log "+logPath)
}

func TestStopBeforeTheLoadCompletesTheDirectoryOrFails(t *testing.T) {
	cluster, crashed, _ := crashWithOpenGrant(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runErr := node.Run(ctx, node.Options{Cluster: cluster.Topology, ID: crashed.ID, DataDirectory: cluster.Directory.GetNodeDirectory(crashed.ID), Logger: slog.New(slog.DiscardHandler)})
	needsLog, err := needsSharedLog(cluster, crashed)
	require.NoError(t, err)
	if runErr != nil { // A saturated host has not loaded the node within its stop timeout.
		require.ErrorContains(t, runErr, "keep service/")
	} else {
		require.False(t, needsLog)
	}
}

func TestNodeOnAnotherFileSystemReleasesSharedLogs(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{})
	require.NoError(t, cluster.Process.Stop())
	volume, err := os.MkdirTemp("/dev/shm", "leasekv-test-") //nolint:usetesting // t.TempDir is on the file system of service/.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(volume)) })
	path := cluster.Directory.GetNodeDirectory(cluster.Topology.GetMachineNodes("m1")[0].ID)
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(volume, path))
	logPaths, _ := filepath.Glob(filepath.Join(cluster.Directory.GetServiceDirectory("m1"), "log-*"))
	logPath := append(logPaths, "")[0]
	for range 2 {
		cluster.Reopen()
		logPath = waitForNewSharedLog(t, cluster, logPath)
		require.NoError(t, cluster.Process.Stop())
	}
	require.Contains(t, readNodeLogs(t, cluster), "the shared log is on another file system")
}
