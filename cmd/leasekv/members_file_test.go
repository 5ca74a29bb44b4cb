package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMachineRebuildsATruncatedDocument(t *testing.T) {
	d := newDeployment(t)
	original, machines := d.client.GetCluster().Format(), d.startMachinesByName()
	d.runCommand("init")
	writeKey(t, d.client, 1, "value")
	machines["d"] = d.startMachine("d", "--join")
	d.runCommand("member", "move", "--from", "c", "d=127.0.0.1")
	current, err := d.client.DiscoverCluster(t.Context())
	require.NoError(t, err)
	d.client = d.client.WithCluster(current)
	// From here on, only the documents name machine d.
	require.NoError(t, os.WriteFile(d.clusterFile, original, 0o600))
	for _, name := range []string{"a", "d"} {
		require.NoError(t, machines[name].Stop())
		require.NoError(t, os.Truncate(filepath.Join(d.directory, name, "configuration/document"), 20))
		machines[name] = d.startMachine(name)
		waitUntilHealthy(t, d.client)
		requireKey(t, d.client, 1, "value")
	}
}

func TestSupervisorThatOutlastsAnInitDiscardsTheEarlierLayouts(t *testing.T) {
	for name, shard := range map[string]int{"first node in an unchanged shard": 1, "first node below an earlier revision": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			d.moveDirectories(machines)
			d.resetMachines()
			// The second history uses this ID again.
			removedDirectory := supervisor.Directory(filepath.Join(d.directory, "spare")).GetNodeDirectory(7)
			testcluster.WaitForValue(t, "[]", func() string { return fmt.Sprint(findProcesses(t, removedDirectory)) })
			require.NoError(t, os.RemoveAll(removedDirectory))
			d.runCommand("machine", "reset", "--name=spare")
			require.NoError(t, os.WriteFile(d.clusterFile, original.Format(), 0o600))
			d.startMachinesByName()
			d.runCommand("init")

			addNode(shard)
			current, err := topology.LoadCluster(d.clusterFile)
			require.NoError(t, err)
			actual, err := d.client.FetchCluster(t.Context(), current.GetShardNodes(shard)[3])
			require.NoError(t, err)
			require.Equal(t, original.GetLayout(1-shard), actual.GetLayout(1-shard))
		})
	}
}

func TestClusterFileOfAnotherInitStopsNoVoter(t *testing.T) {
	for name, test := range map[string]struct {
		incarnation raft.HistoryID
		isWiped     bool
	}{
		"file without an incarnation": {0, false},
		"file with an incarnation":    {1, false},
		"empty machine":               {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeployment(t)
			original, foreign, machines := d.client.GetCluster(), *d, d.startMachinesByName()
			d.runCommand("init")
			waitUntilHealthy(t, d.client)

			// In this file, node 3 on machine c is the only voter of shard 0.
			layout := original.GetLayout(0).GetNextRevision()
			layout.Revision.Number, layout.Nodes, layout.PreferredLeader = 10, layout.Nodes[2:], 3
			foreign.clusterFile = filepath.Join(d.directory, "foreign.toml")
			require.NoError(t, os.WriteFile(foreign.clusterFile, original.MergeLayouts(layout).WithIncarnation(test.incarnation).Format(), 0o600))
			if test.isWiped {
				d.moveDirectories(map[string]*supervisor.Process{"c": machines["c"]})
			} else {
				require.NoError(t, machines["c"].Stop())
			}
			foreign.startMachine("c")
			reported, err := d.client.FetchCluster(t.Context(), original.GetShardNodes(1)[2])
			require.NoError(t, err)
			if !test.isWiped {
				require.Equal(t, original.GetLayout(0), reported.GetLayout(0))
			}
			waitUntilHealthy(t, d.client)
			d.requireOriginalLayouts()

			// A revision from the log replaces the higher one of the file.
			d.runCommand("drain", "a")
			testcluster.WaitForValue(t, "3 voters", func() string {
				actual, _ := d.client.FetchLayout(t.Context(), original.GetShardNodes(0)[2])
				return fmt.Sprint(actual.CountVoters(), " voters")
			})
			for _, name := range []string{"a", "b"} {
				require.NotContains(t, machines[name].GetOutput(), "stopping a removed node")
			}
		})
	}
}

func TestSupervisorKeepsLayoutsThatTheRunningNodesShare(t *testing.T) {
	d := newDeployment(t)
	original, machines := *d, d.startMachinesByName()
	original.clusterFile = filepath.Join(d.directory, "original.toml")
	require.NoError(t, os.WriteFile(original.clusterFile, d.client.GetCluster().Format(), 0o600))
	waitForOrigin := func(name string) {
		expected := d.client.DiscoverIncarnation(t.Context())
		require.NotZero(t, expected)
		testcluster.WaitForValue(t, fmt.Sprint(expected), func() string {
			base, err := topology.LoadCluster(map[string]string{"retired": original.clusterFile, "spare": d.clusterFile}[name])
			require.NoError(t, err)
			directory := supervisor.Directory(filepath.Join(d.directory, name))
			stored, _, err := supervisor.LoadMachineCluster(base, directory.GetDocumentCache(), directory.GetMembersFile())
			require.NoError(t, err)
			return fmt.Sprint(stored.Incarnation)
		})
	}
	d.runCommand("init")
	retired := original.startMachine("retired", "--join")
	d.runCommand("member", "add", "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "retired=127.0.0.1")
	d.runCommand("member", "remove", "--node=7", "--keep-leaders")
	testcluster.WaitForOutput(t, retired, "stopping a removed node")
	testcluster.WaitForValue(t, "[]", func() string { return fmt.Sprint(findProcesses(t, filepath.Join(d.directory, "retired", "node-"))) })
	d.runCommand("machine", "reset", "--name=retired")

	d.moveDirectories(machines)
	d.resetMachines()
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

func TestMachineWithANodeOfAnEarlierInitPassesOnNoLayout(t *testing.T) {
	d := newDeployment(t)
	original, machines := d.client.GetCluster(), d.startMachinesByName()
	listAddition := func(shard int) []string {
		return []string{"member", "add", fmt.Sprint("--shard=", shard), fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "spare=127.0.0.1"}
	}
	d.runCommand("init")
	d.startMachine("spare", "--join")
	d.runCommand(listAddition(0)...)
	d.moveDirectories(machines)
	d.resetMachines()
	// init refuses while that node is connected.
	for _, id := range findProcesses(t, filepath.Join(d.directory, "spare", "node-")) {
		require.NoError(t, exec.Command("sh", "-c", "kill -STOP "+id).Run())
	}
	require.NoError(t, os.WriteFile(d.clusterFile, original.Format(), 0o600))
	d.startMachinesByName()
	d.runCommand("init")

	testcluster.RequireFailure(t, append(listAddition(1), "--timeout=5s", "--config", d.clusterFile)...)
	for _, node := range original.Nodes {
		actual, err := d.client.FetchCluster(t.Context(), node)
		require.NoError(t, err)
		require.Equal(t, original.GetLayout(0), actual.GetLayout(0))
		require.Equal(t, original.GetLayout(1).ListVoters(), actual.GetLayout(1).ListVoters())
	}
}
