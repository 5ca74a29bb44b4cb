package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestRestoreRefusesANodeOfAnotherOriginUntilItIsEmptied(t *testing.T) {
	d := newDeployment(t)
	machines := d.startMachinesByName()
	d.runCommand("init")
	archive := d.moveDirectories(machines)
	d.resetMachines()
	machines = d.startMachinesByName()
	d.runCommand("init")

	directory := filepath.Join(d.directory, "c")
	require.NoError(t, machines["c"].Stop())
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(filepath.Join(archive, "c"), directory))
	machine := d.startMachine("c")
	output := testcluster.RequireFailure(t, "restore", "--config", d.clusterFile, "--input", fixtureBackup)
	testcluster.RequireSubstrings(t, output, "directories of another init or restore", "start them on empty directories")
	// The command of an earlier release sends the fence without that check.
	nodes := d.client.GetCluster().GetShardNodes(0)
	request := replica.FenceRequest{
		Epoch: 1, RequiresNoData: true,
		DirectoryID: getStatus(t, d.client, nodes[2]).Replica.DirectoryID, History: *getStatus(t, d.client, nodes[0]).Replica.History,
	}
	require.ErrorContains(t, d.client.FenceEpoch(t.Context(), nodes[2], request), "another init or restore")
	for _, node := range d.client.GetCluster().Nodes {
		require.Zero(t, getStatus(t, d.client, node).Replica.Epoch, "node %d must not be fenced", node.ID)
	}

	require.NoError(t, machine.Stop())
	require.NoError(t, os.RemoveAll(directory))
	d.startMachine("c")
	d.runCommand("restore", "--input", fixtureBackup)
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}
