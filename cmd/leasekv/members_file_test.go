package main_test

import (
	"os"
	"path/filepath"
	"testing"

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
