package maintenance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestNodeThatKnowsNoCurrentMemberLearnsOfItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	waitForAllVoters(t, cluster, cluster.WaitForLeader(0))
	originalFile := filepath.Join(t.TempDir(), "original.toml")
	require.NoError(t, os.WriteFile(originalFile, cluster.Topology.Format(), 0o600))
	for id := 1; id <= 3; id++ {
		testcluster.RequireSuccess(t, "member", "replace", "--data-dir="+string(cluster.Directory),
			fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), fmt.Sprint("--node=", id), fmt.Sprintf("m%d=127.0.0.1", id+3))
	}
	require.NoError(t, cluster.Process.Stop())
	cluster.Reopen()
	removed := testcluster.StartCommand(t, "node", "--config", originalFile, "--id=1", "--data-dir", filepath.Join(string(cluster.Directory), "node-1"))
	testcluster.WaitForOutput(t, removed, "this node has been removed from its shard")
}

// The members dial the addresses of their former voters, so empty nodes there learn of the running cluster.
func TestAnotherClusterOnRetiredAddressesNeedsItsOwnID(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	location, retired := "--data-dir="+string(cluster.Directory), *cluster.Topology
	waitForAllVoters(t, cluster, cluster.WaitForLeader(0))
	requireReply := func(clusterFile, expected string, arguments ...string) {
		t.Helper()
		testcluster.WaitForValue(t, expected, func() string {
			leader, err := adminclient.NewClient(loadCluster(t, clusterFile)).WaitForLeader(testcluster.NewContext(t), 0)
			require.NoError(t, err)
			actual, _ := sendCommand(t.Context(), leader, arguments...)
			return actual
		})
	}
	requireReply(cluster.Directory.GetClusterFile(), "OK", "SET", "key", "in the backup")
	testcluster.RequireSuccess(t, "backup", location, "--output", backupDirectory)
	requireReply(cluster.Directory.GetClusterFile(), "OK", "SET", "key", "after the backup")
	for id := 1; id <= 3; id++ {
		testcluster.RequireSuccess(t, "member", "replace", location,
			fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), fmt.Sprint("--node=", id), fmt.Sprintf("m%d=127.0.0.1", id+3))
	}
	require.NoError(t, cluster.Process.Stop())
	cluster.Reopen()
	retired.MonitorPort = 0
	startEmptyMachines := func() (clusterFile string, machines []*supervisor.Process) {
		clusterFile = filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, os.WriteFile(clusterFile, retired.Format(), 0o600))
		for _, name := range retired.GetMachineNames() {
			machines = append(machines, startMachine(t, clusterFile, name))
		}
		return clusterFile, machines
	}

	clusterFile, machines := startEmptyMachines()
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "recover", "--config", clusterFile)
		return err
	})
	expectRefusal(t, "another cluster_id", "init", "--config", clusterFile)
	expectRefusal(t, "another cluster_id", "restore", "--config", clusterFile, "--input", backupDirectory)
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}

	retired.ID += "-copy"
	clusterFile, _ = startEmptyMachines()
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	testcluster.RequireSuccess(t, "restore", "--config", clusterFile, "--input", backupDirectory)
	requireReply(clusterFile, "in the backup", "GET", "key")
	requireReply(cluster.Directory.GetClusterFile(), "after the backup", "GET", "key")
}
