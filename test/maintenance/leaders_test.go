package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// With the default profile, a handover that fails costs 10 s and a SET its reply.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 3, Profile: topology.ProfileDefault})
	before := cluster.Admin.GetClusterStatus(t.Context())
	finishLoad := startLoad(t, cluster.Topology)
	testcluster.RequireSuccess(t, "restart", "--all", "--data-dir", string(cluster.Directory))
	finishLoad()
	for shard, status := range cluster.Admin.GetClusterStatus(t.Context()).Shards {
		for replica, member := range status.Members {
			if previous := before.Shards[shard].Members[replica].Status.ProcessID; member.Status.ProcessID == previous {
				t.Errorf("node %d: expected a new process, actual process %d still runs", member.ID, previous)
			}
		}
	}
	expectLeaders(t, cluster.Admin, "map[m1:1 m2:1 m3:1]")
}

func TestDrainOutlastsARestartOfEveryNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 6, Arguments: []string{"--rebalance-delay", "1s"}})
	directory := "--data-dir=" + string(cluster.Directory)
	testcluster.RequireSuccess(t, "drain", directory, "m1")
	expectLeaders(t, cluster.Admin, "map[m2:3 m3:3]")
	require.NoError(t, cluster.Process.Stop())
	cluster.Reopen()
	waitForLeaders(t, cluster.Admin, "map[m2:3 m3:3]")
	testcluster.RequireSuccess(t, "drain", directory, "m2")
	expectLeaders(t, cluster.Admin, "map[m3:6]")
	expectRefusal(t, "no voter that may lead", "drain", directory, "m3")
	expectRefusal(t, `machine "m9" has no nodes`, "drain", directory, "m9")
	testcluster.RequireSuccess(t, "drain", directory, "m1", "--undo")
	testcluster.RequireSuccess(t, "drain", directory, "m2", "--undo")
	expectLeaders(t, cluster.Admin, "map[m1:2 m2:2 m3:2]")
}

func TestLeadersReturnAfterAFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 3, Arguments: []string{"--rebalance-delay", "1s"}})
	nodes := cluster.Topology.GetMachineNodes("m2")
	require.NoError(t, cluster.Faults.KillAndHold(t.Context(), nodes))
	for shard := range cluster.Topology.ShardCount {
		cluster.WaitForLeader(shard)
	}
	require.NoError(t, cluster.Faults.HealNodes(t.Context(), nodes))
	waitForLeaders(t, cluster.Admin, "map[m1:1 m2:1 m3:1]")
}

func TestMachinesRestartBySignalWithoutAFailedRequest(t *testing.T) {
	clusterFile, machines := startMachines(t, 3, false)
	cluster := loadCluster(t, clusterFile)
	finishLoad := startLoad(t, cluster)
	for _, name := range cluster.GetMachineNames() {
		require.NoError(t, machines[name].Stop())
		if err := adminclient.NewClient(cluster).GetClusterStatus(t.Context()).CheckServing(); err != nil {
			t.Errorf("expected every shard to serve once %s has stopped, actual %v", name, err)
		}
		startMachine(t, clusterFile, name)
		testcluster.RequireSuccess(t, "drain", "--undo", "--config", clusterFile, name)
	}
	finishLoad()
}
