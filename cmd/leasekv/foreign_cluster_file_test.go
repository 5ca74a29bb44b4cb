package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestDrainRefusesClusterFileOfAnotherHistory(t *testing.T) {
	d := newDeployment(t)
	original := d.client.GetCluster()
	d.startMachinesByName()
	d.runCommand("init")
	d.runCommand("drain", "a")
	waitUntilHealthy(t, d.client)

	// In this file, no machine is drained.
	undoDrain := func(revision uint64) (string, error) {
		layout := original.GetLayout(0)
		layout.Revision.Number, layout.Revision.LastNodeID = revision, layout.GetLastNodeID()
		path := filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, os.WriteFile(path, original.MergeLayouts(layout).Format(), 0o600))
		return testcluster.RunCommand(t, "drain", "a", "--undo", "--config", path)
	}
	for _, revision := range []uint64{1, 4} {
		output, err := undoDrain(revision)
		require.Error(t, err, "revision %d: %s", revision, output)
		require.Contains(t, output, "the cluster file is from another init, restore or recover")
	}
	output, err := undoDrain(0)
	require.NoError(t, err, "an outdated file: %s", output)
}
func TestMachineWithDataStartsNoNodeWithTheClusterFileOfAnotherInit(t *testing.T) {
	const refusal = "are from another init or restore"
	d := newDeployment(t)
	original, separate := d.client.GetCluster(), *d
	// The check needs a lease, which a short pause ends under the fast profile.
	defaults, err := topology.GenerateCluster(topology.Plan{ShardCount: 1})
	require.NoError(t, err)
	original.Timing = defaults.Timing
	require.NoError(t, os.WriteFile(d.clusterFile, original.Format(), 0o600))
	separate.clusterFile = filepath.Join(d.directory, "spare.toml")
	require.NoError(t, os.WriteFile(separate.clusterFile, original.Format(), 0o600))
	d.startMachinesByName()
	d.runCommand("init")
	spare := separate.startMachine("spare", "--join")
	d.runCommand("member", "add", "--shard=1", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--keep-leaders", "spare=127.0.0.1")
	current, err := topology.LoadCluster(d.clusterFile)
	require.NoError(t, err)
	client, spareNode := d.client.WithCluster(current), current.GetMachineNodes("spare")[0]
	foreignLayout := original.GetLayout(0).GetNextRevision()
	foreignLayout.Revision.Number = 10

	requireRefusal := func(startNode func()) {
		waitUntilHealthy(t, client)
		require.NoError(t, os.WriteFile(separate.clusterFile, original.MergeLayouts(foreignLayout).Format(), 0o600))
		startNode()
		testcluster.WaitForOutput(t, spare, refusal)
		_, err := client.GetStatus(t.Context(), spareNode)
		require.Error(t, err)

		require.NoError(t, os.WriteFile(separate.clusterFile, current.Format(), 0o600))
		waitUntilHealthy(t, client)
		actual, err := client.FetchCluster(t.Context(), spareNode)
		require.NoError(t, err)
		require.Equal(t, original.GetLayout(0), actual.GetLayout(0))
	}
	requireRefusal(func() { _ = client.StopNode(t.Context(), spareNode) }) // The node may exit before it responds.
	requireRefusal(func() {
		require.NoError(t, spare.Stop())
		spare = testcluster.StartCommand(t, "machine", "--config", separate.clusterFile, "--name", "spare", "--data-dir", filepath.Join(d.directory, "spare"))
	})
}
