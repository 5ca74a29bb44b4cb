package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestVoterIsNotRemovedForALessHealthyReplacement(t *testing.T) {
	const healthy, impaired, unreachable = 0, 1, 2
	conditions := map[string]struct {
		severity  int
		setStatus func(member *adminclient.MemberStatus, peer *raft.PeerStatus)
	}{
		"healthy":     {healthy, func(*adminclient.MemberStatus, *raft.PeerStatus) {}},
		"empty":       {impaired, func(m *adminclient.MemberStatus, _ *raft.PeerStatus) { m.Status.Replica.IsRecovering = true }},
		"loading":     {impaired, func(m *adminclient.MemberStatus, _ *raft.PeerStatus) { m.Status.Replica.Role = raft.RoleLoading }},
		"stopping":    {impaired, func(m *adminclient.MemberStatus, _ *raft.PeerStatus) { m.Status.IsStopping = true }},
		"stalled":     {impaired, func(_ *adminclient.MemberStatus, peer *raft.PeerStatus) { peer.IsLagging = true }},
		"unreachable": {unreachable, func(m *adminclient.MemberStatus, _ *raft.PeerStatus) { m.Status = nil }},
	}
	for formerName, former := range conditions {
		for replacementName, replacement := range conditions {
			health := shardHealth{layout: topology.Layout{Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Replaces: 3}}}}
			var peers []raft.PeerStatus
			for _, node := range health.layout.Nodes {
				health.Members = append(health.Members, adminclient.MemberStatus{ID: node.ID, Status: &adminapi.NodeStatus{}})
				peers = append(peers, raft.PeerStatus{ID: node.ID, IsResponsive: true})
			}
			health.Leader, health.leader = 1, health.Members[0].Status
			health.leader.Replica.Peers = peers[1:]
			former.setStatus(&health.Members[2], &peers[2])
			replacement.setStatus(&health.Members[3], &peers[3])
			err := health.checkVoters(topology.Layout{Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 4}}})
			require.Equal(t, replacement.severity > former.severity, err != nil, "%s node, %s replacement: %v", formerName, replacementName, err)

			// A cancellation never makes a step that checkVoters refuses.
			health.IsServing = true
			plan := Plan{targets: []topology.Layout{health.layout}}
			plan.isRunning = func(node topology.Node) bool { return health.checkRunning(node.ID) == nil }
			plan.isImpairedReplacement = func(node topology.Node) bool { return isImpairedReplacement(health.ShardStatus, node) }
			plan.CancelChanges()
			require.Equal(t, err != nil, plan.targets[0].FindNode(4) == nil, "%s node, %s replacement", formerName, replacementName)
			require.NoError(t, health.checkVoters(plan.targets[0]), "%s node, %s replacement", formerName, replacementName)
		}
	}
}

func TestWaitForALearnerNamesAnUnsupportedFeatureVersion(t *testing.T) {
	leader, learner := &adminapi.NodeStatus{}, &adminapi.NodeStatus{}
	leader.Replica.FeatureVersion, leader.Replica.CommitIndex = raft.FeatureVersionCorrections, 9
	health := shardHealth{leader: leader}
	health.Members = []adminclient.MemberStatus{{ID: 7, Machine: "m4", Status: learner}}

	learner.Replica.SupportedFeatureVersion = raft.FeatureVersionCorrections - 1
	require.ErrorIs(t, health.checkMember(7, 9), raft.ErrFeatureVersion)
	require.ErrorContains(t, health.checkMember(7, 9), "upgrade machine m4")

	learner.Replica.SupportedFeatureVersion = raft.FeatureVersionCorrections
	require.ErrorContains(t, health.checkMember(7, 9), "node 7 is catching up")
}
