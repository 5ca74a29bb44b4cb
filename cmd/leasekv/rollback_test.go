package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// captureSegments returns a function that writes the present log and label of a node back in place. An erasure file
// explains the new modification times. So after removeBootRecords this looks like a power loss, as a rollback
// at block level does, provided that the node has not restarted since.
func captureSegments(t *testing.T, directory string) (rollBack func()) {
	t.Helper()
	const labelAttribute = "user.leasekv"
	label := make([]byte, vfs.BlockSize)
	labelSize, labelErr := unix.Getxattr(directory, labelAttribute, label) // fails without extended attributes
	paths, err := filepath.Glob(filepath.Join(directory, "segment-*"))
	require.NoError(t, err)
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		contents[index], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return func() {
		// A modification within 250 ms of the last batch needs no explanation, and would leave the erasure file untested.
		time.Sleep(300 * time.Millisecond)
		if labelErr == nil {
			require.NoError(t, unix.Setxattr(directory, labelAttribute, label[:labelSize], 0))
		}
		for index, path := range paths {
			require.NoError(t, os.WriteFile(path, contents[index], 0o600))
		}
		createErasureFile(t, directory)
	}
}

// useOwnLogs precedes the start of a cluster for captureSegments, because a shared log would restore the erased entries.
func useOwnLogs(t *testing.T) { t.Setenv(servicelink.Variable, servicelink.ModeReads) }

// createErasureFile creates the file that a start leaves if it is interrupted after it has erased a torn batch.
func createErasureFile(t *testing.T, directory string) {
	t.Helper()
	var manifest unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, filepath.Join(directory, "manifest"), 0, unix.STATX_BTIME|unix.STATX_MTIME, &manifest))
	creationTime := manifest.Mtime
	if manifest.Mask&unix.STATX_BTIME != 0 {
		creationTime = manifest.Btime
	}
	name := fmt.Sprintf("temporary-%020d", 1<<62+time.Unix(creationTime.Sec, int64(creationTime.Nsec)).UnixNano())
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
}

// removeBootRecords makes the next start of each of nodes, which are running, the first after a reboot.
func removeBootRecords(t *testing.T, client *adminclient.Client, nodes ...topology.Node) {
	t.Helper()
	for _, node := range nodes {
		path, err := vfs.GetVolatilePath(getStatus(t, client, node).Replica.DirectoryID.String())
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
	}
}

func waitForKnownCommit(t *testing.T, client *adminclient.Client, node topology.Node, minIndex raft.Index) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if actual := getStatus(t, client, node).Replica.KnownCommitIndex; actual < minIndex {
			return fmt.Errorf("node %d: expected a known commit index of at least %d, actual %d", node.ID, minIndex, actual)
		}
		return nil
	})
}

func TestRecoverAShardThatWaitsForALostCommit(t *testing.T) {
	useOwnLogs(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes, testcluster.NewContext(t)
	holder, rolledBack, lagging := nodes[0], nodes[1], nodes[2]
	writeKey(t, cluster.Admin, 0, "kept")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
	rollBack := captureSegments(t, cluster.Directory.GetNodeDirectory(rolledBack.ID))
	// A node stores the commit index of one write with the next.
	for range 5 {
		writeKey(t, cluster.Admin, 0, "lost")
	}
	removeBootRecords(t, cluster.Admin, holder, rolledBack)
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[:2]))
	rollBack()
	// Changed file attributes make the holder recover: it answers from its log, but cannot pass it on.
	require.NoError(t, exec.Command("chmod", "-R", "g+rX", cluster.Directory.GetNodeDirectory(holder.ID)).Run())
	releaseNodes(t, cluster, holder, rolledBack)
	waitForKnownCommit(t, cluster.Admin, rolledBack, 1)
	wipeNodes(t, cluster, holder)
	releaseNodes(t, cluster, lagging)

	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", location), "no responding node holds the committed entries", "node 2 votes only")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "MAY BE LOST", "was committed", "shard 0 serves in epoch")
	requireKey(t, cluster.Admin, 0, "kept")
	waitUntilHealthy(t, cluster.Admin)
}

func TestRemovedNodeCannotVoteAfterARestartWithoutPeers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 4})
	removed, oldClusterFile := cluster.Topology.Nodes[3], writeClusterFile(t, cluster.Topology)
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{removed}))
	testcluster.RequireSuccess(t, "member", "remove", "--data-dir", string(cluster.Directory), "--node", fmt.Sprint(removed.ID))

	arguments := []string{"node", oldClusterFile, "--id", fmt.Sprint(removed.ID), "--data-dir", cluster.Directory.GetNodeDirectory(removed.ID)}
	process := testcluster.StartCommand(t, arguments...)
	testcluster.WaitForOutput(t, process, "has been removed")
	testcluster.WaitUntil(t, func() error {
		// The cause appears once the state is durable.
		if status := getStatus(t, cluster.Admin, removed).Replica; status.RecoveryCause == "" {
			return fmt.Errorf("expected a recovery cause, actual status %+v", status)
		}
		return nil
	})

	require.NoError(t, process.Stop())
	require.NoError(t, cluster.Process.Stop())
	testcluster.StartCommand(t, arguments...)
	statuses, err := cluster.Admin.WaitForNodes(testcluster.NewContext(t), []topology.Node{removed})
	require.NoError(t, err)
	require.True(t, statuses[0].Replica.IsRecovering, "a node that is not recovering may vote")
}
