package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestDrainIgnoresTheLayoutsOfTheClusterFile(t *testing.T) {
	d := newDeployment(t)
	original := d.client.GetCluster()
	d.startMachinesByName()
	d.runCommand("init")
	// The first revision equals the leader's, and the second exceeds it.
	for _, revision := range []uint64{1, 40, 0} {
		d.runCommand("drain", "a")
		waitUntilHealthy(t, d.client)
		layout := original.GetLayout(0) // No machine is drained in it.
		layout.Revision.Number, layout.Revision.LastNodeID = revision, layout.GetLastNodeID()
		path := filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, os.WriteFile(path, original.MergeLayouts(layout).Format(), 0o600))
		testcluster.RequireSuccess(t, "drain", "a", "--undo", "--config", path)

		leader, err := d.client.WaitForLeader(testcluster.NewContext(t), 0)
		require.NoError(t, err)
		actual, err := d.client.FetchLayout(t.Context(), leader)
		require.NoError(t, err)
		require.False(t, actual.Nodes[0].IsDrained, "revision %d in the file", revision)
	}
}
