package node_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// startShardWithoutOrigin gives the running, empty members of shard a log without an origin, as 84f4b83 created it.
func (c *testCluster) startShardWithoutOrigin(shard int) {
	members := c.topology.GetShardNodes(shard)
	statuses, err := c.admin.WaitForNodes(c.ctx, members)
	require.NoError(c.t, err)
	start := adminapi.EpochStart{Epoch: 5, Members: c.topology.GetLayout(shard).GetMembership()}
	for index, member := range members {
		require.NoError(c.t, c.admin.FenceEpoch(c.ctx, member, replica.FenceRequest{Epoch: start.Epoch, DirectoryID: statuses[index].Replica.DirectoryID}))
		start.Fenced = append(start.Fenced, member.ID)
	}
	require.NoError(c.t, c.admin.StartEpoch(c.ctx, members[0], start))
}

func TestEmptyNodeReportsButDoesNotAdoptLayoutsWithoutOrigin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, raft.NewDefaultTiming(), false)
	first := c.topology
	for _, member := range first.Nodes {
		c.startNode(member)
	}
	c.startShardWithoutOrigin(0)
	port, next := testcluster.ReservePorts(t, 1), first.GetLayout(0).GetNextRevision()
	survivor := topology.Node{ID: 4, Machine: "m4", Host: first.Nodes[0].Host, IsLearner: true, ClientPort: port, PeerPort: port + 1, AdminPort: port + 2}
	next.Nodes = append(next.Nodes, survivor)
	options := c.getOptions(survivor)
	options.Cluster = first.MergeLayouts(next)
	c.waitUntil("the layout is committed", func() bool {
		leader := c.findServingNode(first.Nodes, "OK", "SET", "card", "100")
		_ = c.admin.ChangeLayout(c.ctx, leader, next) // A repetition is refused.
		layout, err := c.admin.FetchLayout(c.ctx, leader)
		return err == nil && layout.FindNode(survivor.ID) != nil
	})
	c.startNodeWithOptions(options)
	c.findServingNode(first.Nodes, "OK", "SET", "card", "40")
	c.waitUntil("the survivor has committed the layout", func() bool {
		inventory, err := c.admin.GetInventory(c.ctx, survivor)
		return err == nil && len(inventory.CommittedMembers) == len(next.Nodes)
	})
	for _, member := range first.Nodes {
		require.NoError(t, c.stopFunctions[member.ID]())
		require.NoError(t, os.RemoveAll(c.getOptions(member).DataDirectory))
	}
	for _, member := range first.Nodes {
		c.startNode(member)
	}
	_, err := c.admin.WaitForNodes(c.ctx, first.Nodes)
	require.NoError(t, err)

	isSurvivorStated := func() bool { return c.admin.CheckStatedMembers(c.admin.WithPeerLayouts(c.ctx)) != nil }
	waitForDiscovery := func(expectedNodeCount int, expectsRelay bool) {
		c.waitUntil(fmt.Sprintf("discovery has %d nodes and isRelayed is %t", expectedNodeCount, expectsRelay), func() bool {
			discovered, isRelayed, err := c.admin.DiscoverRelayedCluster(c.ctx)
			return err == nil && len(discovered.Nodes) == expectedNodeCount && isRelayed == expectsRelay
		})
	}
	c.waitUntil("the empty nodes report the survivor's layout", isSurvivorStated)
	waitForDiscovery(3, false)
	_, err = c.admin.InitializeCluster(c.ctx)
	require.ErrorIs(t, err, adminclient.ErrNotEmpty)
	c.waitUntil("a node relays the layout", func() bool { return c.admin.RelayPeerLayouts(c.ctx, 0) })
	waitForDiscovery(4, true)

	require.NoError(t, c.stopFunctions[survivor.ID]())
	waitForDiscovery(3, false)
	c.waitUntil("restore and recover still see the survivor's layout", isSurvivorStated)
	c.waitUntil("init succeeds", func() bool {
		_, err := c.admin.InitializeCluster(c.ctx)
		return err == nil
	})
}

func TestEmptyNodeCarriesNoLeaderEpochIntoTheNextInit(t *testing.T) {
	t.Parallel()
	fast, err := topology.GenerateCluster(topology.Plan{Profile: "fast"})
	require.NoError(t, err)
	c := newCluster(t, 2, fast.Timing, false)
	for _, member := range c.topology.Nodes {
		c.startNode(member)
	}
	_, err = c.admin.WaitForNodes(c.ctx, c.topology.Nodes)
	require.NoError(t, err)

	// Shard 0 starts an epoch without an origin, while shard 1 stays empty.
	members := c.topology.GetShardNodes(0)
	c.startShardWithoutOrigin(0)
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
