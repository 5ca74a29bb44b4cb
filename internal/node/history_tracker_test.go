package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// restartNodes starts members on their subdirectories of directory, after all of them have stopped.
func (c *testCluster) restartNodes(directory string, isReboot bool, members ...topology.Node) {
	c.stopNodes(members...)
	c.directory = directory
	for _, member := range members {
		if isReboot {
			path, err := node.GetBootHistoryPath(c.topology.ID, member)
			require.NoError(c.t, err)
			require.NoError(c.t, os.RemoveAll(path))
		}
		c.startNode(member)
	}
	_, err := c.admin.WaitForNodes(c.ctx, members)
	require.NoError(c.t, err)
}

func (c *testCluster) stopNodes(members ...topology.Node) {
	for _, member := range members {
		if stop := c.stopFunctions[member.ID]; stop != nil {
			require.NoError(c.t, stop())
		}
	}
}

// startEpoch performs a recover of shard, and waits until every member has followed the leader.
func (c *testCluster) startEpoch(shard int, epoch raft.Epoch, history raft.History) {
	members := c.topology.GetShardNodes(shard)
	statuses, err := c.admin.WaitForNodes(c.ctx, members)
	require.NoError(c.t, err)
	start := adminapi.EpochStart{Epoch: epoch, Members: c.topology.GetLayout(shard).GetMembership()}
	for index, member := range members {
		require.NoError(c.t, c.admin.FenceEpoch(c.ctx, member, replica.FenceRequest{Epoch: epoch, History: history, DirectoryID: statuses[index].Replica.DirectoryID}))
		start.Fenced = append(start.Fenced, member.ID)
	}
	require.NoError(c.t, c.admin.StartEpoch(c.ctx, members[0], start))
	c.waitForLeader(members...)
}

// reassignSlots finishes a recover of the shard of members.
func (c *testCluster) reassignSlots(members []topology.Node) {
	c.waitForLeader(members...)
	c.waitUntil("the slots are reassigned", func() bool { return reshard.ReassignSlots(c.ctx, c.admin, reshard.ReassignmentOptions{}) == nil })
}

// createHistory starts all nodes in a new directory, which it returns. The key "b" of shard 0 has that path as its value.
func (c *testCluster) createHistory(history raft.History) (directory string) {
	c.restartNodes(c.t.TempDir(), false, c.topology.Nodes...)
	for shard := range c.topology.ShardCount {
		c.startEpoch(shard, 1, history)
	}
	c.findServingNode(c.topology.GetShardNodes(0), "OK", "SET", "b", c.directory)
	if history.Origin == 0 {
		c.waitForStoredEpoch(1)
	}
	return c.directory
}

func (c *testCluster) waitForStatuses(description string, members []topology.Node, condition func(replica.Status) bool) {
	for _, member := range members {
		c.waitUntil(description, func() bool {
			status, err := c.admin.GetStatus(c.ctx, member)
			return err == nil && condition(status.Replica)
		})
	}
}

func (c *testCluster) waitForLeader(members ...topology.Node) {
	c.waitForStatuses("the node has a leader", members, func(status replica.Status) bool { return status.Leader != raft.None && !status.IsLogObsolete })
}

func (c *testCluster) waitForSuspension(cause string, members ...topology.Node) {
	c.waitForStatuses("the node is suspended: "+cause, members, func(status replica.Status) bool { return strings.Contains(status.ExclusionCause, cause) })
}

// waitForStoredEpoch waits until the peers of shard 0 have stored its epoch.
func (c *testCluster) waitForStoredEpoch(epoch raft.Epoch) {
	for _, member := range c.topology.GetShardNodes(0) {
		for _, id := range hints.ListOverlayPeers(c.topology, member.ID) {
			peer, _ := c.topology.FindNode(id)
			path := filepath.Join(c.getOptions(peer).DataDirectory, storage.ShardHistoriesName)
			c.waitUntil("the peer has stored the epoch", func() bool { return node.ReadFirstStoredEpoch(path) == epoch })
		}
	}
}

func TestMachineRecordSuspendsAShardThatHearsNoCurrentNode(t *testing.T) {
	for name, test := range map[string]struct{ earlier, current raft.History }{
		"two origins":      {raft.History{Origin: 1}, raft.History{Origin: 2}},
		"first origin":     {raft.History{InitRecordHash: 1}, raft.History{Origin: 2}},
		"two init records": {raft.History{InitRecordHash: 1}, raft.History{InitRecordHash: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, topology.NewFastTiming(), false)
			members := c.topology.Nodes
			earlier, current := c.createHistory(test.earlier), c.createHistory(test.current)
			c.restartNodes(earlier, false, members...)
			c.waitForSuspension("on this machine", members...)
			c.restartNodes(current, false, members...)
			c.findServingNode(members, current, "GET", "b")

			// The choice of a recover outlasts a restart.
			c.restartNodes(earlier, false, members...)
			c.startEpoch(0, 2, test.earlier)
			c.restartNodes(earlier, false, members...)
			c.reassignSlots(members)
			c.findServingNode(members, earlier, "GET", "b")
		})
	}
}

func TestMachineRecordSuspendsDirectoriesFromBeforeARestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, topology.NewFastTiming(), false)
	members, history := c.topology.Nodes, raft.History{Origin: 1}
	earlier := c.createHistory(history)
	c.restartNodes(t.TempDir(), false, members...)
	c.startEpoch(0, 7, history)
	c.restartNodes(earlier, false, members...)
	c.waitForSuspension("on this machine", members...)
	inventory, err := c.admin.GetInventory(c.ctx, members[0])
	require.NoError(t, err)
	require.Equal(t, raft.Epoch(7), inventory.LeaderEpochs[0], "a recover must exceed the recorded epoch")
}

// The other shard has a leader, and one member of this shard remembers one, or still leads.
func TestRunningNodesOfAnEarlierInitDoNotOverrideTheMachineRecordsOfAMajority(t *testing.T) {
	for name, histories := range map[string][2]raft.History{
		"two origins":      {{Origin: 1}, {Origin: 2}},
		"two init records": {{InitRecordHash: 1}, {InitRecordHash: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, topology.NewFastTiming(), false)
			majority, records := c.topology.GetShardNodes(0)[:2], map[string][]byte{}
			earlier := c.createHistory(histories[0])
			c.createHistory(histories[1])
			c.stopNodes(c.topology.Nodes...)
			for _, member := range majority {
				path, err := node.GetBootHistoryPath(c.topology.ID, member)
				require.NoError(t, err)
				records[path], err = os.ReadFile(path)
				require.NoError(t, err)
			}
			c.restartNodes(earlier, true, c.topology.Nodes...)
			c.waitForLeader(c.topology.Nodes...)

			c.stopNodes(majority...)
			for path, record := range records {
				require.NoError(t, os.WriteFile(path, record, 0o600))
			}
			c.restartNodes(earlier, false, majority...)
			time.Sleep(3 * c.topology.Timing.ElectionTimeout)
			c.waitForSuspension("on this machine", majority...)
		})
	}
}

func TestOtherShardsSuspendAMajorityOfAnotherInitWithoutAnOrigin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, topology.NewFastTiming(), false)
	majority := c.topology.Nodes[:2]
	earlier, current := c.createHistory(raft.History{InitRecordHash: 1}), c.createHistory(raft.History{InitRecordHash: 2})
	c.stopNodes(majority...)
	c.restartNodes(current, true, c.topology.Nodes[2:]...)
	c.restartNodes(earlier, true, majority...)
	c.waitForSuspension("the other shards know this one", majority...)
	c.waitForLeader(c.topology.Nodes[3:]...)
	c.restartNodes(current, false, majority...)
	c.findServingNode(c.topology.GetShardNodes(0), current, "GET", "b")
}

func TestAnotherShardSuspendsARevertedShardWithoutAnOriginUntilRecover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, topology.NewFastTiming(), false)
	members, history := c.topology.GetShardNodes(0), raft.History{InitRecordHash: 1}
	directory := c.createHistory(history)
	c.restartNodes(t.TempDir(), false, members...)
	c.startEpoch(0, 7, raft.History{})
	c.directory = directory
	c.waitForStoredEpoch(7)
	c.restartNodes(directory, true, c.topology.Nodes...)
	c.waitForSuspension("has had a leader in epoch 7", members...)
	c.startEpoch(0, 8, history)
	c.reassignSlots(members)
	c.findServingNode(members, directory, "GET", "b")
}

func TestInventoryHoldsTheStoredEpochAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, topology.NewFastTiming(), false)
	directory, otherNodes := c.createHistory(raft.History{InitRecordHash: 1}), c.topology.GetShardNodes(1)
	c.stopNodes(c.topology.Nodes...)
	c.restartNodes(directory, true, otherNodes...)
	c.waitForLeader(otherNodes...)
	inventory, err := c.admin.GetInventory(c.ctx, otherNodes[0])
	require.NoError(t, err)
	require.Equal(t, raft.Epoch(1), inventory.LeaderEpochs[0], "a restore of shard 0 must exceed the stored epoch")
}
