package main_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// recordedNode is the only node of a cluster, with an identity directory.
type recordedNode struct {
	*deployment
	node                       topology.Node
	process                    *supervisor.Process
	identityDirectory          string
	logEndPath, bootRecordPath string
	identityFile               identityfile.Path
	directoryID                storage.DirectoryID
}

func startRecordedNode(t *testing.T) *recordedNode {
	cluster, err := topology.ParseCluster([]byte(testcluster.RequireSuccess(t, "config", "--shards=1", "--replicas=1", "--profile=fixed-1s",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)), "127.0.0.1")))
	require.NoError(t, err)
	d := &deployment{t: t, directory: t.TempDir(), clusterFile: filepath.Join(t.TempDir(), "cluster.toml"), client: adminclient.NewClient(cluster)}
	require.NoError(t, os.WriteFile(d.clusterFile, cluster.Format(), 0o600))
	n := &recordedNode{deployment: d, node: cluster.Nodes[0], identityDirectory: t.TempDir()}
	n.startNode()
	n.runCommand("init")
	writeKey(t, n.client, 0, "first")
	path, err := identityfile.GetPath(n.identityDirectory, cluster.ID, n.node.Machine)
	require.NoError(t, err)
	id := getStatus(t, n.client, n.node).Replica.DirectoryID
	n.identityFile, n.directoryID, n.logEndPath = path, id, path.GetLogEndPath(id)
	n.bootRecordPath, err = vfs.GetVolatilePath(id.String())
	require.NoError(t, err)
	return n
}

func (n *recordedNode) startNode() {
	n.process = testcluster.StartCommand(n.t, "node", "--config", n.clusterFile, "--id=1", "--data-dir", n.directory, "--identity-dir", n.identityDirectory)
	testcluster.WaitForOutput(n.t, n.process, "node started")
}

// checkRecordIsCurrent compares the batch in the identity directory, which follows a format version, with that of the boot record.
func (n *recordedNode) checkRecordIsCurrent() error {
	bootRecord, err := os.ReadFile(n.bootRecordPath)
	require.NoError(n.t, err)
	logEnd, err := os.ReadFile(n.logEndPath)
	if err != nil {
		return err
	}
	if expected, actual := binary.LittleEndian.Uint64(bootRecord), binary.LittleEndian.Uint64(logEnd[1:]); actual != expected {
		return fmt.Errorf("expected the recorded batch %d, actual %d", expected, actual)
	}
	return nil
}

func TestStopRecordsTheLastBatch(t *testing.T) {
	t.Parallel()
	n := startRecordedNode(t)
	for index := range 3 {
		writeKey(t, n.client, index, "second")
	}
	require.NoError(t, n.process.Stop())
	require.NoError(t, n.checkRecordIsCurrent())
}

func TestIdentityDirectoryExposesARollbackAcrossAReboot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		afterCrash func(n *recordedNode, rollBack func())
		// expectedValue is empty if the node must recover.
		expectedValue string
	}{
		"rollback": {func(_ *recordedNode, rollBack func()) { rollBack() }, ""},
		"record of the service": {func(n *recordedNode, rollBack func()) {
			rollBack()
			logEnd, err := os.ReadFile(n.logEndPath)
			require.NoError(n.t, err)
			require.NoError(n.t, os.Remove(n.logEndPath))
			require.NoError(n.t, n.identityFile.StoreGrantEnd(n.directoryID, storage.GrantEnd{Batch: binary.LittleEndian.Uint64(logEnd[1:])}))
		}, ""},
		"no rollback": {func(*recordedNode, func()) {}, "second"},
		"damaged record": {func(n *recordedNode, _ func()) {
			require.NoError(n.t, os.WriteFile(n.logEndPath, bytes.Repeat([]byte{0xff}, 100), 0o600))
		}, "second"},
		"rollback and reset": {func(n *recordedNode, rollBack func()) {
			rollBack()
			n.runCommand("machine", "reset", "--name", n.node.Machine, "--identity-dir", n.identityDirectory)
		}, "first"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startRecordedNode(t)
			rollBack := captureSegments(t, n.directory)
			writeKey(t, n.client, 0, "second")
			testcluster.WaitUntil(t, n.checkRecordIsCurrent)
			n.process.Kill()
			require.NoError(t, os.Remove(n.bootRecordPath))
			test.afterCrash(n, rollBack)
			n.startNode()
			if test.expectedValue == "" {
				require.Contains(t, getStatus(t, n.client, n.node).Replica.RecoveryCause, "the identity directory records the synced batch")
				testcluster.RequireSubstrings(t, n.runCommand("recover", "--force"), "MAY BE LOST")
				requireKey(t, n.client, 0, "first")
				return
			}
			requireKey(t, n.client, 0, test.expectedValue)
			testcluster.WaitUntil(t, n.checkRecordIsCurrent)
		})
	}
}

func TestUnwritableIdentityDirectoryIsReported(t *testing.T) {
	t.Parallel()
	n := startRecordedNode(t)
	writeAndCheck := func() string {
		writeKey(t, n.client, 0, "second")
		return fmt.Sprint(slices.ContainsFunc(health.ListProblems(new(getStatus(t, n.client, n.node))), func(problem health.Problem) bool {
			return problem.Kind == health.IdentityUnwritable
		}))
	}
	// A file in place of the directory also stops root. The node may create the directory again in between.
	path := n.identityFile.GetLogEndDirectory()
	testcluster.WaitUntil(t, func() error { return errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)) })
	testcluster.WaitForValue(t, "true", writeAndCheck)
	require.NoError(t, os.Remove(path))
	testcluster.WaitForValue(t, "false", writeAndCheck)
}

func TestServiceRecordsWhatItSyncsForAPausedFollower(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	for _, name := range []string{"a", "b", "c"} {
		d.startMachine(name, "--enable-faults")
	}
	d.runCommand("init")
	// An attempt fails if a slow write has closed a grant.
	testcluster.WaitUntil(t, func() error {
		for range 20 {
			writeKey(t, d.client, 0, "opens the grants")
			time.Sleep(10 * time.Millisecond)
		}
		leader, err := d.client.WaitForLeader(testcluster.NewContext(t), 0)
		require.NoError(t, err)
		nodes := d.client.GetCluster().Nodes
		follower := nodes[slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Shard == 0 && node.ID != leader.ID })]
		status, pausedIndex := getStatus(t, d.client, follower), getStatus(t, d.client, leader).Replica.LastIndex
		processID, err := d.client.FindProcessID(follower)
		require.NoError(t, err)
		require.NoError(t, unix.Kill(processID, unix.SIGSTOP))
		defer func() { require.NoError(t, unix.Kill(processID, unix.SIGCONT)) }()
		for range 20 {
			writeKey(t, d.client, 0, "during the pause")
			data, _ := os.ReadFile(status.Identity.File.GetGrantEndPath(status.Replica.DirectoryID))
			if end, _ := identityfile.DecodeGrantEnd(data); end.Index > pausedIndex {
				return nil
			}
			time.Sleep(100 * time.Millisecond)
		}
		return fmt.Errorf("the service of node %d has recorded no index above %d", follower.ID, pausedIndex)
	})
}
