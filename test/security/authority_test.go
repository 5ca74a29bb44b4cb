package security_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestAuthorityRotationCoversMachinesThatTheClusterFileLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	directory := filepath.Dir(string(c.files))
	content, err := os.ReadFile(filepath.Join(directory, "cluster.toml"))
	require.NoError(t, err)
	outdatedFile := filepath.Join(directory, "outdated.toml")
	require.NoError(t, os.WriteFile(outdatedFile, content, 0o600))
	c.runCommand("member", "add", "--shard", "0", "m9=127.0.0.1")
	c.changeFiles("certs", "add-authority")
	arguments := []string{"certs", "--renew"}
	for _, machine := range c.Topology.Machines {
		arguments = append(arguments, machine.Name+"="+machine.Host)
	}
	c.changeFiles(arguments...)
	require.Contains(t, testcluster.RequireFailure(t, "certs", "remove-old-authorities", "--config", outdatedFile), "machine-m9.pem")
	require.Contains(t, testcluster.RequireSuccess(t, "certs", "--renew", "--config", outdatedFile), "machine-m9.pem")
}
