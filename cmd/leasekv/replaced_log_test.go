package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// TestReplacedLogCanBeBroughtBack follows "Undoing a restore or recover" in docs/repair.md.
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

// TestWritesOfRemovedNodesCanBeBroughtBack follows "Undoing a removal by recover" in docs/repair.md.
func TestWritesOfRemovedNodesCanBeBroughtBack(t *testing.T) {
	t.Run("removed nodes have restarted", func(t *testing.T) {
		t.Parallel()
		checkUndoneRemoval(t, false, func(d *deployment, machines map[string]*supervisor.Process) {
			for _, name := range []string{"b", "c"} {
				machines[name] = d.startMachine(name)
				// A supervisor that has the document before it starts any node has none to stop.
				if !strings.Contains(machines[name].GetOutput(), "runs 0 nodes") {
					testcluster.WaitForOutput(t, machines[name], "stopping a removed node")
				}
			}
		})
	})
	for name, isReplacementDown := range map[string]bool{"survivor was replaced": false, "replacement of the survivor is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkUndoneRemoval(t, isReplacementDown, func(d *deployment, machines map[string]*supervisor.Process) {
				machines["d"] = d.startMachine("d", "--join")
				d.runCommand("member", "move", "--from=a", "d=127.0.0.1", d.formatSparePortFlag())
			})
		})
	}
}

// checkUndoneRemoval removes the machines b and c, calls afterRemoval, undoes the removal, and adds a node on machine d.
// If isReplacementDown is true, machine d misses the undo.
func checkUndoneRemoval(t *testing.T, isReplacementDown bool, afterRemoval func(*deployment, map[string]*supervisor.Process)) {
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
	for _, name := range []string{"b", "c"} {
		machines[name].Kill()
		delete(machines, name)
	}
	machines["a"] = d.startMachine("a")
	testcluster.WaitUntil(t, func() error {
		if output, _ := testcluster.RunCommand(t, "recover", "--config", d.clusterFile); strings.Count(output, "unreachable (") != 4 {
			return fmt.Errorf("expected 4 unreachable nodes, actual:\n%s", output)
		}
		return nil
	})
	d.runCommand("recover", "--force", "--remove-unreachable")
	forEachKey(writeKey, "after the removal")
	afterRemoval(d, machines)

	abandoned := d.undoRemoval(machines, isReplacementDown)
	forEachKey(requireKey, "on the removed nodes")
	if machines["d"] != nil && !isReplacementDown {
		for _, node := range abandoned.Nodes {
			d.runCommand("member", "remove", fmt.Sprint("--node=", node.ID))
		}
		require.NoError(t, machines["d"].Stop())
	}
	waitUntilHealthy(t, d.client)
	for shard, revision := range abandoned.Revisions {
		actual, err := d.client.FetchLayout(t.Context(), d.client.GetCluster().GetShardNodes(shard)[0])
		require.NoError(t, err)
		require.Greater(t, actual.Revision.Number, revision.Number)
		require.GreaterOrEqual(t, actual.GetLastNodeID(), revision.LastNodeID)
	}
	forEachKey(writeKey, "after the undo")
	d.startMachine("d", "--join")
	d.runCommand("member", "add", "--shard=0", "d=127.0.0.1")
	forEachKey(requireKey, "after the undo")
}

// formatSparePortFlag returns a flag that keeps new nodes off the ports of the original ones.
func (d *deployment) formatSparePortFlag() string {
	lastPort := 0
	for _, node := range d.client.GetCluster().Nodes {
		lastPort = max(lastPort, slices.Max(node.ListPorts()))
	}
	return fmt.Sprintf("--base-port=%d", lastPort+1)
}

// undoRemoval gives every shard its original members again, and returns the cluster from before that. Machine a is the survivor.
func (d *deployment) undoRemoval(machines map[string]*supervisor.Process, isReplacementDown bool) (abandoned *topology.Cluster) {
	d.runCommand("member", "list")
	for _, machine := range machines {
		require.NoError(d.t, machine.Stop())
	}
	abandoned, err := topology.LoadCluster(d.clusterFile)
	require.NoError(d.t, err)
	edited, original := *abandoned, d.client.GetCluster()
	edited.PreferredLeaders, edited.Nodes = original.PreferredLeaders, nil
	for shard := range edited.ShardCount {
		edited.Nodes = append(edited.Nodes, original.GetShardNodes(shard)...)
		for _, node := range abandoned.GetShardNodes(shard) {
			if node.Machine == "d" {
				edited.Nodes = append(edited.Nodes, node)
			}
		}
	}
	require.NoError(d.t, os.WriteFile(d.clusterFile, edited.Format(), 0o600))
	for _, node := range edited.Nodes {
		if node.Machine == "d" && isReplacementDown {
			continue
		}
		machineDirectory := supervisor.Directory(filepath.Join(d.directory, node.Machine))
		directory := machineDirectory.GetNodeDirectory(node.ID)
		require.NoError(d.t, os.Rename(directory, directory+".saved"))
		if node.Machine == "b" || node.Machine == "c" {
			output, err := exec.Command("cp", "-r", directory+".saved", directory).CombinedOutput()
			require.NoError(d.t, err, "%s", output)
		}
		require.NoError(d.t, os.RemoveAll(machineDirectory.GetMembersFile()))
	}
	d.startMachinesByName()
	var output string
	if isReplacementDown {
		testcluster.RequireSubstrings(d.t, testcluster.RequireFailure(d.t, "recover", "--config", d.clusterFile), "the voters that do not respond")
		// The kept document gives nodes only to machine d, so the shards recover and the configuration group does not.
		output = testcluster.RequireFailure(d.t, "recover", "--force", "--remove-unreachable", "--config", d.clusterFile)
		require.Contains(d.t, output, "reassigned the slots: each is served by one shard\nleasekv: no running machine can take a node of the configuration group\n")
	} else {
		if machines["d"] != nil {
			machines["d"] = d.startMachine("d")
		}
		output = d.runCommand("recover", "--force")
	}
	testcluster.RequireSubstrings(d.t, output, "shard 0 serves in epoch", "shard 1 serves in epoch")
	return abandoned
}
