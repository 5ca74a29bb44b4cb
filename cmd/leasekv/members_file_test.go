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
