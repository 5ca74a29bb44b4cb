package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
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

// TestWritesOfRemovedNodesCanBeBroughtBack follows "Undoing a removal by recover" in docs/backup.md.
func TestWritesOfRemovedNodesCanBeBroughtBack(t *testing.T) {
	const keyCount = 8
	d := newDeployment(t)
	machines := d.startMachinesByName()
	d.runCommand("init")
	forEachKey := func(access func(*testing.T, *adminclient.Client, int, string), value string) {
		for index := range keyCount {
			access(t, d.client, index, value)
		}
	}
	forEachKey(writeKey, "on all nodes")
	waitUntilHealthy(t, d.client)
	require.NoError(t, machines["a"].Stop())
	forEachKey(writeKey, "on the removed nodes")
	machines["b"].Kill()
	machines["c"].Kill()
	machines["a"] = d.startMachine("a")
	testcluster.WaitUntil(t, func() error {
		if output, _ := testcluster.RunCommand(t, "recover", "--config", d.clusterFile); strings.Count(output, "unreachable (") != 4 {
			return fmt.Errorf("expected 4 unreachable nodes, actual:\n%s", output)
		}
		return nil
	})
	d.runCommand("recover", "--force", "--remove-unreachable")
	forEachKey(writeKey, "after the removal")
	for _, name := range []string{"b", "c"} {
		machines[name] = d.startMachine(name)
		testcluster.WaitForOutput(t, machines[name], "stopping a removed node")
	}

	for name, machine := range machines {
		require.NoError(t, machine.Stop())
		require.NoError(t, os.RemoveAll(supervisor.Directory(filepath.Join(d.directory, name)).GetMembersFile()))
	}
	for _, member := range d.client.GetCluster().GetMachineNodes("a") {
		directory := supervisor.Directory(filepath.Join(d.directory, "a")).GetNodeDirectory(member.ID)
		require.NoError(t, os.Rename(directory, directory+".saved"))
	}
	d.startMachinesByName()
	d.runCommand("recover", "--force")
	forEachKey(requireKey, "on the removed nodes")
	waitUntilHealthy(t, d.client)
}
