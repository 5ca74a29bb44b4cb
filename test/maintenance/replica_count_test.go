package maintenance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestFoundersAndLaterNodesRefuseAnEditedReplicaCount(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	testcluster.RequireSuccess(t, "member", "add", "--data-dir="+string(cluster.Directory), fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--shard=0", "m4=127.0.0.1")
	require.NoError(t, cluster.Process.Stop())
	edited, path := loadCluster(t, cluster.Directory.GetClusterFile()), filepath.Join(t.TempDir(), "cluster.toml")
	edited.ReplicaCount = 4
	require.NoError(t, os.WriteFile(path, edited.Format(), 0o600))
	require.Len(t, edited.Nodes, 4)
	for _, node := range edited.Nodes {
		expectRefusal(t, "replica_count is 4 instead of 3", "node", "--config", path, fmt.Sprint("--id=", node.ID), "--data-dir", cluster.Directory.GetNodeDirectory(node.ID))
	}
	cluster.Reopen()
}

func TestReplicaCountCanBeEditedAfterAFailedInit(t *testing.T) {
	t.Parallel()
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 2, Profile: topology.ProfileFast, BasePort: testcluster.ReservePorts(t, 2)})
	require.NoError(t, err)
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
	machine := startMachine(t, clusterFile, "m1")
	// This first step of init stores the hash of both founders.
	_, err = adminclient.NewClient(cluster).ProposeOrigin(testcluster.NewContext(t), cluster.Nodes[0])
	require.NoError(t, err)
	require.NoError(t, machine.Stop())

	cluster.ReplicaCount, cluster.Nodes, cluster.Machines = 1, cluster.Nodes[:1], cluster.Machines[:1]
	require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
	machine = startMachine(t, clusterFile, "m1")
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	require.NoError(t, machine.Stop())
	startMachine(t, clusterFile, "m1")
	_, err = adminclient.NewClient(cluster).WaitForLeader(testcluster.NewContext(t), 0)
	require.NoError(t, err)
}
