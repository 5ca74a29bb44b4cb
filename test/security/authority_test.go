package security_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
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

func TestOldAuthoritiesStayUntilEveryMachineConfirmsItsFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.changeFiles("certs", "add-authority")
	issuer := t.TempDir()
	issuerFiles := security.Directory(filepath.Join(issuer, filepath.Base(string(c.files))))
	require.NoError(t, os.CopyFS(string(issuerFiles), os.DirFS(string(c.files))))
	require.NoError(t, os.Link(c.Directory.GetClusterFile(), filepath.Join(issuer, "cluster.toml")))
	require.NoError(t, os.Remove(issuerFiles.GetSecretFile(security.DefaultUser)))
	testcluster.RequireSuccess(t, "certs", "--renew", "--data-dir", issuer)
	removal := []string{"certs", "remove-old-authorities", "--data-dir", issuer}
	require.Contains(t, testcluster.RequireFailure(t, removal...), "may still need an old authority")

	stopped := c.Topology.GetMachineNodes("m3")
	require.NoError(t, c.Faults.PauseNodes(stopped))
	for _, name := range c.Topology.GetMachineNames() {
		content, err := os.ReadFile(issuerFiles.GetMachineFile(name))
		require.NoError(t, err)
		require.NoError(t, vfs.ReplaceFile(c.files.GetMachineFile(name), content, 0o600))
	}
	testcluster.WaitUntil(t, func() error {
		if output := testcluster.RequireFailure(t, removal...); !strings.Contains(output, "machine m3 may still need") {
			return errors.New(output)
		}
		return nil
	})

	require.NoError(t, c.Faults.ResumeNodes(stopped))
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, removal...)
		return err
	})
}
