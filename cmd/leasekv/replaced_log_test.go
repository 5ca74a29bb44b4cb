package main_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// TestReplacedLogCanBeBroughtBack follows "Undoing a restore or recover" in docs/backup.md.
func TestReplacedLogCanBeBroughtBack(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.GetShardNodes(0)
	holderDirectory, unmountedDirectory := cluster.Directory.GetNodeDirectory(nodes[0].ID), filepath.Join(t.TempDir(), "unmounted")
	writeKey(t, cluster.Admin, 0, "in the backup")
	backupDirectory := createBackup(t, cluster)
	writeKey(t, cluster.Admin, 0, "after the backup")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	require.NoError(t, os.Rename(holderDirectory, unmountedDirectory))
	for _, node := range nodes[1:] {
		require.NoError(t, os.RemoveAll(cluster.Directory.GetNodeDirectory(node.ID)))
	}
	releaseNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, "restore", location, "--shard=0", "--input", backupDirectory)
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes[:1]))
	require.NoError(t, os.RemoveAll(holderDirectory))
	require.NoError(t, os.Rename(unmountedDirectory, holderDirectory))
	releaseNodes(t, cluster, nodes[0])
	waitUntilHealthy(t, cluster.Admin)
	requireKey(t, cluster.Admin, 0, "in the backup")
	testcluster.WaitUntil(t, func() error {
		return findInFile(cluster.Directory.GetLogFile(nodes[0].ID), "the log of a replaced epoch was set aside")
	})

	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.Rename(directory, directory+".saved"))
		require.NoError(t, os.Mkdir(directory, 0o700))
	}
	const script = `cd "$0".saved; for file in replaced-*; do cp "$file" "$0/${file#replaced-*-*-}"; done`
	output, err := exec.Command("sh", "-ec", script, holderDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	releaseNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, "recover", location, "--force")
	requireKey(t, cluster.Admin, 0, "after the backup")
	waitUntilHealthy(t, cluster.Admin)
}
