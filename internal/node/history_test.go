package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestEmptyNodeCarriesNoLeaderEpochIntoTheNextInit(t *testing.T) {
	t.Parallel()
	fast, err := topology.GenerateCluster(topology.Plan{Profile: "fast"})
	require.NoError(t, err)
	c := newCluster(t, 2, fast.Timing, false)
	for _, member := range c.topology.Nodes {
		c.startNode(member)
	}
	statuses, err := c.admin.WaitForNodes(c.ctx, c.topology.Nodes)
	require.NoError(t, err)

	// Shard 0 starts an epoch without an origin, while shard 1 stays empty.
	members := c.topology.GetShardNodes(0)
	start := adminapi.EpochStart{Epoch: 5, Members: c.topology.GetLayout(0).GetMembership()}
	for index, member := range members {
		require.NoError(t, c.admin.FenceEpoch(c.ctx, member, replica.FenceRequest{Epoch: start.Epoch, DirectoryID: statuses[index].Replica.DirectoryID}))
		start.Fenced = append(start.Fenced, member.ID)
	}
	require.NoError(t, c.admin.StartEpoch(c.ctx, members[0], start))
	leader := c.findServingNode(members, "OK", "SET", "b", "1")
	c.waitUntil("shard 1 has accepted the leader hint or left it without an echo", func() bool {
		inventory, err := c.admin.GetInventory(c.ctx, c.topology.GetShardNodes(1)[0])
		require.NoError(t, err)
		status, err := c.admin.GetStatus(c.ctx, leader)
		require.NoError(t, err)
		return len(inventory.LeaderEpochs) > 0 || status.Counters["hint_retried_messages"] > 0
	})

	for _, member := range members {
		require.NoError(t, c.stopFunctions[member.ID]())
		require.NoError(t, os.RemoveAll(c.getOptions(member).DataDirectory))
	}
	for _, member := range members {
		c.startNode(member)
	}
	_, err = c.admin.InitializeCluster(c.ctx)
	require.NoError(t, err)
	for _, member := range c.topology.Nodes {
		inventory, err := c.admin.GetInventory(c.ctx, member)
		require.NoError(t, err)
		require.Empty(t, inventory.LeaderEpochs)
	}
	c.findServingNode(members, "OK", "SET", "b", "2")
}
