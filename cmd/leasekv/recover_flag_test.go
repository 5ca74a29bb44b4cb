package main_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRecoverFlagNeedsAnIDAndData(t *testing.T) {
	d := newDeployment(t)
	for _, command := range [][]string{{"node", "--id=1"}, {"machine", "--name=a"}} {
		for flag, expected := range map[string]string{"--recover": "expected an ID", "--recover=false": "expected an ID", "--recover=first": "mount the volume"} {
			require.Contains(t, testcluster.RequireFailure(t, command[0], command[1], flag, "--config="+d.clusterFile, "--data-dir="+t.TempDir()), expected)
		}
	}

	directory, nodes := supervisor.Directory(t.TempDir()), d.client.GetCluster().GetMachineNodes("a")
	require.NoError(t, os.CopyFS(directory.GetNodeDirectory(nodes[0].ID), os.DirFS(fixtureRoot+"/v1/node")))
	require.NoError(t, os.Mkdir(directory.GetNodeDirectory(nodes[1].ID), 0o700))
	output := testcluster.RequireFailure(t, "machine", "--name=a", "--recover=first", "--config="+d.clusterFile, "--data-dir="+string(directory))
	testcluster.RequireSubstrings(t, output, directory.GetNodeDirectory(nodes[1].ID), "mount the volume")
}
