package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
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
