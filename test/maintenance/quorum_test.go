package maintenance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// startIdleShard returns one shard of three voters with the default timing.
func startIdleShard(t *testing.T) (cluster *testcluster.Cluster, leader, first, second topology.Node) {
	cluster = testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader, nodes := cluster.WaitForLeader(0), cluster.Topology.Nodes
	return cluster, leader, nodes[(leader.Replica+1)%3], nodes[(leader.Replica+2)%3]
}

func waitForAllVoters(t *testing.T, cluster *testcluster.Cluster, leader topology.Node) {
	request := adminapi.QuorumRequest{Voters: cluster.Topology.GetLayout(leader.Shard).ListVoters(), RequiredCount: 3}
	testcluster.WaitUntil(t, func() error { return cluster.Admin.VerifyQuorum(t.Context(), leader, request) })
}

func TestLeaderRefusesARemovalThatDependsOnAnIdleStalledDisk(t *testing.T) {
	t.Parallel()
	cluster, leader, stalled, _ := startIdleShard(t)
	waitForAllVoters(t, cluster, leader)
	directory := "--data-dir=" + string(cluster.Directory)
	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprint("--node=", stalled.ID))
	next := cluster.Topology.GetLayout(0).GetNextRevision()
	next.Nodes, next.PreferredLeader = []topology.Node{leader, stalled}, leader.ID
	require.ErrorContains(t, cluster.Admin.ChangeLayout(t.Context(), leader, next), "must sync a new entry")
	testcluster.RequireSuccess(t, "fault", "heal", directory)
}

func TestRestartDoesNotDependOnAnIdleStalledDisk(t *testing.T) {
	t.Parallel()
	cluster, leader, stalled, healthy := startIdleShard(t)
	waitForAllVoters(t, cluster, leader)
	before, err := cluster.Admin.GetStatus(t.Context(), healthy)
	require.NoError(t, err)
	directory := "--data-dir=" + string(cluster.Directory)
	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprint("--node=", stalled.ID))
	testcluster.RequireFailure(t, "restart", directory, "--timeout=2s", healthy.Machine)
	after, err := cluster.Admin.GetStatus(t.Context(), healthy)
	require.NoError(t, err)
	require.Equal(t, before.InstanceID, after.InstanceID)
	testcluster.RequireSuccess(t, "fault", "heal", directory)
}

func TestLeaderPermitsOneStopAtATime(t *testing.T) {
	t.Parallel()
	cluster, leader, first, second := startIdleShard(t)
	reserveStop := func(node topology.Node) error {
		return cluster.Admin.VerifyQuorum(t.Context(), leader, adminapi.QuorumRequest{StoppingNode: node.ID})
	}
	testcluster.WaitUntil(t, func() error { return reserveStop(first) })
	require.NoError(t, cluster.Admin.ReleaseStop(t.Context(), leader, second.ID))
	require.ErrorContains(t, reserveStop(second), fmt.Sprint("restarting node ", first.ID))
	require.NoError(t, cluster.Admin.ReleaseStop(t.Context(), leader, first.ID))
	require.NoError(t, reserveStop(second))
}

func TestLeadershipDoesNotReturnToASlowNodeOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	preferred, _ := cluster.Topology.FindNode(cluster.Topology.GetPreferredLeader(0))
	leader, directory := cluster.Topology.Nodes[(preferred.Replica+1)%3], "--data-dir="+string(cluster.Directory)
	testcluster.RequireSuccess(t, "fault", "lag", "--delay=300ms", directory, fmt.Sprint("--node=", preferred.ID))
	testcluster.WaitUntil(t, func() error {
		_, err := cluster.Admin.TransferLeadership(t.Context(), 0, leader.ID)
		return err
	})
	testcluster.WaitUntil(t, func() error {
		err := cluster.Admin.ReturnLeadership(t.Context(), leader)
		require.Error(t, err)
		if strings.Contains(err.Error(), "is slow") {
			return nil
		}
		return err
	})
	testcluster.RequireSuccess(t, "fault", "heal", directory)
}
