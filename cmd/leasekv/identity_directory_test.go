package main_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestNodeKeepsNoIdentityFileInItsDataDirectory(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"node", "--id=1", "--config", newDeployment(t).clusterFile, "--data-dir", directory}
	output := testcluster.RequireFailure(t, append(arguments, "--identity-dir", filepath.Join(directory, "identity"))...)
	testcluster.RequireSubstrings(t, output, "--identity-dir", "inside the data directory")

	command := exec.Command(testcluster.GetBinary(t), arguments...)
	command.Env = []string{"HOME=" + directory}
	process, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Stop()) })
	testcluster.WaitForOutput(t, process, "node started")
	require.Contains(t, process.GetOutput(), "the machine has no identity file")
}
