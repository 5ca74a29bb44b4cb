package main_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// checkIdentityInDataDirectory expects the refusal of an explicit directory, and a start with warning for the default one.
func checkIdentityInDataDirectory(t *testing.T, startMessage, warning string, arguments ...string) {
	directory := t.TempDir()
	arguments = append(arguments, "--config", newDeployment(t).clusterFile, "--data-dir", directory)
	output := testcluster.RequireFailure(t, append(arguments, "--identity-dir", filepath.Join(directory, "identity"))...)
	testcluster.RequireSubstrings(t, output, "--identity-dir", "inside the data directory")

	command := exec.Command(testcluster.GetBinary(t), arguments...)
	command.Env = []string{"HOME=" + directory}
	process, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Stop()) })
	testcluster.WaitForOutput(t, process, startMessage)
	require.Contains(t, process.GetOutput(), warning)
}

func TestNodeKeepsNoIdentityFileInItsDataDirectory(t *testing.T) {
	checkIdentityInDataDirectory(t, "node started", "the machine has no identity file", "node", "--id=1")
}

func TestMachineReportsAnIdentityFileInItsDataDirectory(t *testing.T) {
	checkIdentityInDataDirectory(t, "ready: machine", "the identity file cannot reveal", "machine", "--name=a")
}
