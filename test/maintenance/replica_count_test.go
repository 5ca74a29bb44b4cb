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
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestInitialMembersAndLaterNodesRefuseAnEditedReplicaCount(t *testing.T) {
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
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 2, Profile: topology.ProfileFixedSecond, BasePort: testcluster.ReservePorts(t, 2)})
	require.NoError(t, err)
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
	machine := startMachine(t, clusterFile, "m1")
	// This first step of init stores the hash of both initial members.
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

func TestNodesThatCannotInferReplicaCountRefuseAnEdit(t *testing.T) {
	t.Parallel()
	for name, revision := range map[string]uint64{"removed initial member with a custom ID": 0, "no hash of the initial members": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 1, Profile: topology.ProfileFixedSecond, BasePort: testcluster.ReservePorts(t, 2)})
			require.NoError(t, err)
			cluster.Nodes[0].ID, cluster.PreferredLeaders[0], cluster.Revisions[0].Number = 101, 101, revision
			clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
			require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
			startMachine(t, clusterFile, "m1")
			testcluster.RequireSuccess(t, "init", "--config", clusterFile)
			joined := startMachine(t, clusterFile, "m2", "--join")
			testcluster.RequireSuccess(t, "member", "replace", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--node=101", "m2=127.0.0.1")
			require.NoError(t, joined.Stop())

			edited, editedFile := loadCluster(t, clusterFile), filepath.Join(filepath.Dir(clusterFile), "edited.toml")
			edited.ReplicaCount = 3
			require.NoError(t, os.WriteFile(editedFile, edited.Format(), 0o600))
			directory := supervisor.Directory(filepath.Join(filepath.Dir(clusterFile), "m2"))
			recordPath := filepath.Join(directory.GetNodeDirectory(edited.Nodes[0].ID), "replica-count")
			testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "node", "--config", editedFile, fmt.Sprint("--id=", edited.Nodes[0].ID), "--data-dir", filepath.Dir(recordPath)),
				"replica_count is 3 instead of 1", recordPath)
			require.NoError(t, startMachine(t, clusterFile, "m2").Stop())
			require.NoError(t, os.Remove(recordPath))
			startMachine(t, editedFile, "m2")
		})
	}
}
