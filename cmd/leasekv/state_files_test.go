package main_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// truncateFiles halves the files that match pattern.
func truncateFiles(t *testing.T, pattern ...string) {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, info.Size()/2))
	}
}

func TestMachineRepairsItsTruncatedStateFiles(t *testing.T) {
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
	for _, pattern := range []string{"a/members.json", "d/members.json", "a/node-*/manifest", "a/node-*/stamp", "a/service-log-a/manifest", "a/service-log-a/stamp"} {
		name := pattern[:1]
		require.NoError(t, machines[name].Stop())
		truncateFiles(t, d.directory, pattern)
		machines[name] = d.startMachine(name)
		waitUntilHealthy(t, d.client)
		requireKey(t, d.client, 1, "value")
	}
}

func TestTruncatedOperatorFilesAreReportedWithARemedy(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesTLS: true})
	require.NoError(t, cluster.Process.Stop())
	for name, expected := range map[string]string{
		"cluster.toml": "copy it from", "security/users.toml": "copy it from", "security/ca.pem": "copy the file from", "security/machine-m1.pem": "certs --renew",
	} {
		path := filepath.Join(string(cluster.Directory), name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		truncateFiles(t, path)
		output := testcluster.RequireFailure(t, "machine", "--config", cluster.Directory.GetClusterFile(), "--name", "m1", "--data-dir", t.TempDir())
		testcluster.RequireSubstrings(t, output, path, expected)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}
