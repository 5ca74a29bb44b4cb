package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const labelAttribute = "user.leasekv"

// captureFiles returns the label of directory, which is nil without extended attributes, and a function that writes the files of pattern back in place.
func captureFiles(t *testing.T, directory, pattern string) (label []byte, restoreFiles func()) {
	t.Helper()
	buffer := make([]byte, vfs.BlockSize)
	if size, err := unix.Getxattr(directory, labelAttribute, buffer); err == nil {
		label = buffer[:size]
	}
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		contents[index], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return label, func() {
		for index, path := range paths {
			require.NoError(t, os.WriteFile(path, contents[index], 0o600))
		}
	}
}

// captureSegments returns a function that writes the present log and label of a node back in place. An erasure file
// explains the new modification times. So after removeBootRecords this looks like a power loss, as a rollback
// at block level does, provided that the node has not restarted since.
func captureSegments(t *testing.T, directory string) (rollBack func()) {
	t.Helper()
	label, restoreFiles := captureFiles(t, directory, "segment-*")
	return func() {
		// A modification within 250 ms of the last batch needs no explanation, and would leave the erasure file untested.
		time.Sleep(300 * time.Millisecond)
		if label != nil {
			require.NoError(t, unix.Setxattr(directory, labelAttribute, label, 0))
		}
		restoreFiles()
		createErasureFile(t, directory)
	}
}

// captureMachine is captureSegments for node and, if its machine has one, the shared log. Its result kills the gateway, as a reboot does.
func captureMachine(t *testing.T, cluster *testcluster.Cluster, node topology.Node) (rollBack func()) {
	t.Helper()
	nodeDirectory := cluster.Directory.GetNodeDirectory(node.ID)
	if servicelink.GetMode() != servicelink.ModeFull {
		return captureSegments(t, nodeDirectory)
	}
	// The node adds this file before it uses a log.
	var userFiles []string
	testcluster.WaitUntil(t, func() (err error) {
		userFiles, err = filepath.Glob(filepath.Join(cluster.Directory.GetServiceDirectory(node.Machine), "log-*", "node-directory-*"))
		if len(userFiles) != 1 {
			return fmt.Errorf("expected one shared log of node %d, actual %v", node.ID, userFiles)
		}
		return err
	})
	// The first of these writes opens a grant, so the captured directory names the shared log, which holds the others.
	for range 3 {
		writeKey(t, cluster.Admin, 1, "in the shared log")
	}
	// The shared log is read first, so that it names no checkpoint that the captured directory lacks.
	logDirectory := filepath.Dir(userFiles[0])
	label, restoreFiles := captureFiles(t, logDirectory, "records-*")
	if label == nil {
		t.Skipf("the file system of %s has no extended attributes", logDirectory)
	}
	rollBackSegments := captureSegments(t, nodeDirectory)
	return func() {
		killGateway(t, cluster, node.Machine)
		rollBackSegments()
		restoreFiles()
		// The time in the label explains the new modification times.
		fields := wire.NewReader(label)
		require.NoError(t, unix.Setxattr(logDirectory, labelAttribute, wire.AppendUint(wire.AppendUint(nil, fields.ReadUint()), time.Now().UnixNano()), 0))
		bootRecordPath, err := vfs.GetVolatilePath(filepath.Base(logDirectory))
		require.NoError(t, err)
		require.NoError(t, os.Remove(bootRecordPath))
	}
}

func killGateway(t *testing.T, cluster *testcluster.Cluster, machineName string) {
	t.Helper()
	ids := findProcesses(t, cluster.Directory.GetMembersFile()+"\x00--machine\x00"+machineName+"\x00--replace")
	require.Len(t, ids, 1)
	id, err := strconv.Atoi(ids[0])
	require.NoError(t, err)
	require.NoError(t, unix.Kill(id, unix.SIGKILL))
}

// runWithEachLog runs test with the default shared logs, and with only the nodes' own logs.
func runWithEachLog(t *testing.T, test func(*testing.T)) {
	for _, mode := range []string{servicelink.ModeFull, servicelink.ModeReads} {
		t.Run("service "+mode, func(t *testing.T) {
			t.Setenv(servicelink.Variable, mode)
			test(t)
		})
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
	runWithEachLog(t, testRecoverAShardThatWaitsForALostCommit)
}

func testRecoverAShardThatWaitsForALostCommit(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes, testcluster.NewContext(t)
	holder, rolledBack, lagging := nodes[0], nodes[1], nodes[2]
	writeKey(t, cluster.Admin, 0, "kept")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
	rollBack := captureMachine(t, cluster, rolledBack)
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
