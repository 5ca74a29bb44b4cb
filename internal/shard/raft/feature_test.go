package raft

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runScript runs commands of TestScenarios.
func (n *testNetwork) runScript(lines ...string) {
	for _, line := range lines {
		fields := strings.Fields(line)
		n.runCommand(fields[0], fields[1:])
		n.runUntilIdle()
	}
}

func (n *testNetwork) findLeader() *Core {
	for _, node := range n.nodes {
		if node.core != nil && node.core.GetLeaseRemaining(n.readClock(node)) > 0 {
			return node.core
		}
	}
	return nil
}

func (n *testNetwork) restartWithVersion(nodes string, version FeatureVersion) {
	for _, node := range n.parseNodes(nodes) {
		node.featureVersion = version
	}
	n.runScript("restart "+nodes, "advance 20s")
}

func TestFeatureVersionRisesOnlyToWhatEveryMemberSupports(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "change-membership 1 1,2,3 4")
	network.restartWithVersion("1,2,3", 2)
	require.EqualValues(t, 0, network.findLeader().GetFeatureVersion(), "the learner has not responded")
	for version := range FeatureVersion(3) {
		network.restartWithVersion("4", version)
		for _, node := range network.nodes[:4] {
			require.Equal(t, version, node.core.GetFeatureVersion())
			require.Equal(t, version, node.state.FeatureVersion)
		}
	}
}

func TestUncommittedFeatureVersionIsNotInEffectAndCanBeTruncated(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "split 1 2,3")
	core := network.nodes[0].core
	core.leader.appendRegistry(Registry{FeatureVersion: 1})
	require.Equal(t, FeatureVersionBase, core.GetFeatureVersion())
	network.runScript("advance 15s", "heal 1 2,3", "heal 2,3 1", "advance 1s")
	require.Equal(t, FeatureVersionBase, core.log.getRegistry().FeatureVersion)
}

func TestMemberWithoutFeatureVersionReceivesNoEntriesAndIsNotPromoted(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3")
	network.restartWithVersion("1,2,3", 2)
	leader, now := network.findLeader(), network.readClock(network.nodes[0])
	require.NoError(t, leader.ChangeMembership(now, Membership{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}}))
	network.restartWithVersion("4", 1)
	promoted := Membership{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	require.Empty(t, network.nodes[3].entries)
	require.ErrorContains(t, network.nodes[3].core.CheckFeatureSupport(), "feature version 2, and the node's build supports only 1")
	require.ErrorIs(t, leader.ChangeMembership(network.readClock(network.nodes[0]), promoted), ErrFeatureVersion)

	network.restartWithVersion("4", 2)
	require.NoError(t, leader.ChangeMembership(network.readClock(network.nodes[0]), promoted))
}
