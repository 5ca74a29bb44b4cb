package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestMarkedDirectoryRecoversOnce(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	nodes, ctx := cluster.Topology.Nodes, testcluster.NewContext(t)
	location := "--data-dir=" + cluster.Directory.GetNodeDirectory(nodes[2].ID)
	writeKey(t, cluster.Admin, 0, "kept")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "mark-restored", "--data-dir", string(cluster.Directory)), "node-1", "node-3", "locked")
	for _, isMarked := range []bool{true, false} {
		previous := getStatus(t, cluster.Admin, nodes[2]).Replica
		require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
		if isMarked {
			testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "mark-restored", location), "marked")
		}
		releaseNodes(t, cluster, nodes[2])
		waitUntilHealthy(t, cluster.Admin)
		require.Equal(t, isMarked, previous.Generation.IsBefore(getStatus(t, cluster.Admin, nodes[2]).Replica.Generation))
	}
	requireKey(t, cluster.Admin, 0, "kept")
}

func TestMarkRestoredRefusesDirectoryWithoutData(t *testing.T) {
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "mark-restored", "--data-dir", t.TempDir()), "mount the restored volume")
	missing := filepath.Join(t.TempDir(), "missing")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "mark-restored", "--data-dir", missing), "no such file")
	require.NoDirExists(t, missing)
}

func TestStatusReportsReusedRecoveryID(t *testing.T) {
	directory := t.TempDir()
	clusterFile, adminClient, stop := startFixtureNode(t, directory, "--recover=restore-1", "--allow-empty-recovery")
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	require.NotContains(t, testcluster.RequireSuccess(t, "status", "--config", clusterFile), "restore-1")
	require.NoError(t, stop())
	process := testcluster.StartCommand(t, "node", "--config", clusterFile, "--id", "1", "--data-dir", directory, "--recover=restore-1")
	testcluster.WaitForOutput(t, process, "already applied")
	waitUntilHealthy(t, adminClient)
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "status", "--config", clusterFile), "node 1 has ignored --recover=restore-1")
}

func TestMarkRestoredFindsTheGroupWithoutItsDocument(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	cache := cluster.Directory.GetDocumentCache()
	require.NoError(t, cluster.Process.Stop())
	document, err := cache.LoadDocument()
	require.NoError(t, err)
	expected := "marked " + cache.GetNodeDirectory(document, document.Group.Nodes[0].ID)
	require.NoError(t, os.Truncate(string(cache), 1))
	require.Contains(t, testcluster.RequireSuccess(t, "mark-restored", "--data-dir", string(cluster.Directory)), expected)
}
