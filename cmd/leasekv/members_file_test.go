package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/stretchr/testify/require"
)

func TestMachineRebuildsATruncatedMembersFile(t *testing.T) {
	d := newDeployment(t)
	original, machines := d.client.GetCluster().Format(), d.startMachinesByName()
	d.runCommand("init")
	writeKey(t, d.client, 1, "value")
	machines["d"] = d.startMachine("d", "--join")
	d.runCommand("member", "move", "--from", "c", "d=127.0.0.1")
	current, err := d.client.DiscoverCluster(t.Context())
	require.NoError(t, err)
	d.client = d.client.WithCluster(current)
	// From here on, only the members files name machine d.
	require.NoError(t, os.WriteFile(d.clusterFile, original, 0o600))
	for _, name := range []string{"a", "d"} {
		require.NoError(t, machines[name].Stop())
		require.NoError(t, os.Truncate(filepath.Join(d.directory, name, "members.json"), 20))
		machines[name] = d.startMachine(name)
		waitUntilHealthy(t, d.client)
		requireKey(t, d.client, 1, "value")
	}
}

func TestSupervisorThatOutlastsAnInitDiscardsTheEarlierLayouts(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierNode bool
		shard          int
	}{
		"first node in an unchanged shard":     {false, 1},
		"first node below an earlier revision": {false, 0},
		"second node":                          {true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeployment(t)
			original, machines := d.client.GetCluster(), d.startMachinesByName()
			addNode := func(shard int) {
				d.runCommand("member", "add", fmt.Sprint("--shard=", shard), fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "spare=127.0.0.1")
			}
			d.runCommand("init")
			spare := d.startMachine("spare", "--join")
			addNode(0)
			d.runCommand("member", "remove", "--node=7", "--keep-leaders")
			testcluster.WaitForOutput(t, spare, "stopping a removed node")
			if test.hasEarlierNode {
				addNode(0)
			}
			d.moveDirectories(machines)
			// The second history uses this ID again.
			removedDirectory := supervisor.Directory(filepath.Join(d.directory, "spare")).GetNodeDirectory(7)
			testcluster.WaitForValue(t, "[]", func() string { return fmt.Sprint(findProcesses(t, removedDirectory)) })
			require.NoError(t, os.RemoveAll(removedDirectory))
			require.NoError(t, os.WriteFile(d.clusterFile, original.Format(), 0o600))
			if test.hasEarlierNode {
				// init refuses while that node is connected.
				for _, id := range findProcesses(t, filepath.Join(d.directory, "spare", "node-")) {
					require.NoError(t, exec.Command("sh", "-c", "kill -STOP "+id).Run())
				}
			}
			d.startMachinesByName()
			d.runCommand("init")

			addNode(test.shard)
			current, err := topology.LoadCluster(d.clusterFile)
			require.NoError(t, err)
			actual, err := d.client.FetchCluster(t.Context(), current.GetShardNodes(test.shard)[3])
			require.NoError(t, err)
			require.Equal(t, original.GetLayout(1-test.shard), actual.GetLayout(1-test.shard))
		})
	}
}

func TestEmptyMachineRefusesTheClusterFileOfAnotherInit(t *testing.T) {
	const refusal = "are from another init or restore"
	d := newDeployment(t)
	original, foreign := d.client.GetCluster(), *d
	// The check needs a lease, which a short pause ends under the fast profile.
	defaults, err := topology.GenerateCluster(topology.Plan{ShardCount: 1})
	require.NoError(t, err)
	original.Timing = defaults.Timing
	require.NoError(t, os.WriteFile(d.clusterFile, original.Format(), 0o600))
	foreign.clusterFile = filepath.Join(d.directory, "foreign.toml")
	foreignLayout := original.GetLayout(0).GetNextRevision()
	foreignLayout.Revision.Number = 10
	require.NoError(t, os.WriteFile(foreign.clusterFile, original.MergeLayouts(foreignLayout).Format(), 0o600))
	spare := foreign.startMachine("spare", "--join")
	machines := d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)

	// This supervisor started before any shard had a leader.
	addition := []string{"member", "add", "--shard=1", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "spare=127.0.0.1"}
	command := testcluster.StartCommand(t, append(addition, "--config", d.clusterFile)...)
	testcluster.WaitForOutput(t, spare, refusal)
	command.Kill()
	require.NoError(t, spare.Stop())
	require.NoError(t, os.RemoveAll(supervisor.Directory(filepath.Join(d.directory, "spare")).GetMembersFile()))
	d.startMachine("spare", "--join")
	d.runCommand(addition...)

	d.moveDirectories(map[string]*supervisor.Process{"c": machines["c"]})
	for _, name := range []string{"c", "new"} {
		require.NoError(t, d.client.WaitUntilServing(testcluster.NewContext(t)))
		output := testcluster.RequireFailure(t, "machine", "--config", foreign.clusterFile, "--name", name, "--join", "--data-dir", t.TempDir())
		testcluster.RequireSubstrings(t, output, refusal, "shard 0")
	}
	discovered, err := d.client.DiscoverCluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, original.GetLayout(0), discovered.GetLayout(0))
}

func TestSupervisorKeepsLayoutsThatTheRunningNodesShare(t *testing.T) {
	d := newDeployment(t)
	original, machines := *d, d.startMachinesByName()
	original.clusterFile = filepath.Join(d.directory, "original.toml")
	require.NoError(t, os.WriteFile(original.clusterFile, d.client.GetCluster().Format(), 0o600))
	waitForOrigin := func(name string) {
		_, expected, err := d.client.FetchClusterAndOrigin(t.Context(), d.client.GetCluster().Nodes[0])
		require.NoError(t, err)
		require.NotNil(t, expected)
		testcluster.WaitForValue(t, fmt.Sprint(*expected), func() string {
			stored, err := d.client.GetCluster().MergeMembersFile(supervisor.Directory(filepath.Join(d.directory, name)).GetMembersFile())
			require.NoError(t, err)
			return fmt.Sprint(stored.LayoutOrigin)
		})
	}
	d.runCommand("init")
	retired := original.startMachine("retired", "--join")
	d.runCommand("member", "add", "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "retired=127.0.0.1")
	d.runCommand("member", "remove", "--node=7", "--keep-leaders")
	testcluster.WaitForOutput(t, retired, "stopping a removed node")
	testcluster.WaitForValue(t, "[]", func() string { return fmt.Sprint(findProcesses(t, filepath.Join(d.directory, "retired", "node-"))) })

	d.moveDirectories(machines)
	d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	for name, machine := range map[string]*supervisor.Process{"retired": retired, "spare": d.startMachine("spare", "--join")} {
		waitForOrigin(name)
		require.NoError(t, machine.Stop())
		require.NotContains(t, machine.GetOutput(), "from another init or restore")
	}
	original.startMachine("retired")
}
