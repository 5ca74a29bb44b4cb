package raft

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createQueryNetwork returns nodeCount nodes that can read without their leader, node 1.
func createQueryNetwork(t *testing.T, nodeCount int) *testNetwork {
	network := &testNetwork{t: t}
	network.runScript(fmt.Sprint("create ", nodeCount), "advance 1s")
	network.restartWithVersion("all", FeatureVersionConfirmedCommits)
	if leader := network.findLeader().config.ID; leader != 1 {
		network.runScript(fmt.Sprintf("transfer %d 1", leader), "advance 1s")
	}
	require.True(t, network.nodes[0].core.IsLeader())
	for _, node := range network.nodes[:nodeCount] {
		node.core.config.RequestTimeout = time.Second
	}
	return network
}

func (n *testNetwork) runQuery(id NodeID) QueryNumber {
	node := n.nodes[id-1]
	query := node.core.RequestQuery(n.readClock(node))
	n.runUntilIdle()
	return query
}

func (n *testNetwork) getOutage(id NodeID) Outage { return n.nodes[id-1].core.GetOutage() }

func TestRestartedNodeIsNoSubstitute(t *testing.T) {
	network := createQueryNetwork(t, 5)
	network.runScript("kill 1", "advance 1s")
	restarted := network.getOutage(2).Substitute
	network.runScript(fmt.Sprint("restart ", restarted), "advance 1s")
	for id := NodeID(2); id <= 5; id++ {
		require.NotContains(t, []NodeID{None, restarted}, network.getOutage(id).Substitute, "node %d", id)
	}
}

func TestNodeWithUnconfirmedHashIsNoSubstitute(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("kill 1", "advance 1s")
	first := network.getOutage(2).Substitute
	network.nodes[first-1].core.SetHashConfirmed(false)
	network.runScript("advance 1s")
	for id := NodeID(2); id <= 3; id++ {
		require.Equal(t, Outage{IsLeaderSilent: true, Substitute: 5 - first}, network.getOutage(id))
	}
}

func TestNodeThatCannotSendIsNoSubstitute(t *testing.T) {
	network := createQueryNetwork(t, 5)
	network.runScript("kill 1", "advance 1s")
	first := network.getOutage(2).Substitute
	for _, node := range network.nodes {
		network.links[link{first, node.id}] = linkCut
	}
	network.runScript("advance 1s")
	require.True(t, network.getOutage(first).IsIsolated)
	require.NotContains(t, []NodeID{None, first}, network.getOutage(first).Substitute)
}

func TestFollowerBehindCompactedLogSupportsSubstitute(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("split 1,2 3", "propose 1", "advance 1s")
	network.nodes[1].core.CompactLog(0, math.MaxInt64)
	network.runScript("kill 1", "heal all all")
	network.runQuery(3)
	network.runScript("advance 2s")
	for id := NodeID(2); id <= 3; id++ {
		require.Equal(t, Outage{IsLeaderSilent: true, Substitute: 2}, network.getOutage(id))
	}
}

func TestLeaderSilentIsAnsweredWithoutAClock(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("kill 1", "advance 1s")
	for range 200 {
		network.nodes[2].rawLoss += 10 * time.Millisecond
		network.now += 10 * time.Millisecond
		network.runUntilIdle()
	}
	require.False(t, network.getOutage(2).IsIsolated)
}

func TestFollowerLearnsOfLeaderBehindCutLink(t *testing.T) {
	network := createQueryNetwork(t, 5)
	network.links[link{1, 5}], network.links[link{5, 1}] = linkCut, linkCut
	network.runScript("advance 25s")
	require.Equal(t, NodeID(1), network.getOutage(5).ReportedLeader)
	network.runScript("restart 5", "advance 1s")
	require.Equal(t, NodeID(1), network.getOutage(5).ReportedLeader)
	network.runScript("kill 1", "advance 1s")
	require.Equal(t, None, network.getOutage(5).ReportedLeader)
}

func TestLoadingNodeLearnsOfLeader(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.startNode(network.nodes[2])
	network.runScript("advance 1s")
	require.Equal(t, NodeID(1), network.getOutage(3).ReportedLeader)
	network.runScript("kill 1", "advance 2s")
	require.Equal(t, None, network.getOutage(3).ReportedLeader)
}

func TestLeaderListsFailedFollower(t *testing.T) {
	network := createQueryNetwork(t, 3)
	leader := network.nodes[0].core
	network.runScript("kill 3", "advance 1s")
	require.Empty(t, leader.ListUnreachable())
	network.runScript("advance 2s")
	require.Equal(t, []NodeID{3}, leader.ListUnreachable())
	network.runScript("restart 3", "advance 1s")
	require.Empty(t, leader.ListUnreachable())
}
