package main_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// recordedNode is the only node of a cluster, with an identity directory.
type recordedNode struct {
	*deployment
	node                       topology.Node
	process                    *supervisor.Process
	identityDirectory          string
	logEndPath, bootRecordPath string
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
	n.logEndPath = path.GetLogEndPath(id)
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
		"rollback":    {func(_ *recordedNode, rollBack func()) { rollBack() }, ""},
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
