package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestNodeWithoutLeaderNamesReportedLeader(t *testing.T) {
	h, _ := startFollowerHarness(t)
	leader := h.server.directory.findNode(3)
	h.callOnLoop(func() {
		h.changeRoute(replica.Route{Term: 2, Outage: raft.Outage{IsLeaderSilent: true, ReportedLeader: leader.id}})
	})
	client := h.connectClient()
	client.sendCommands("SET b 1", "CLUSTER NODES")
	client.expectReplies("-MOVED 3300 " + leader.address)
	require.Regexp(t, leader.name+` \S+ master`, client.readReply())
}

func TestMapsShowFailedFollower(t *testing.T) {
	h := startHarness(t)
	follower, client := h.server.directory.findNode(3), h.connectClient()
	publishFailed := func(failed ...raft.NodeID) {
		h.callOnLoop(func() { h.replica.failedFollowers = failed })
		h.waitUntil("a change of the hints", func() bool {
			return len(h.server.options.Hints.GetTable().GetSubstitution(0).Unreachable) == len(failed)
		})
		client.sendCommands("CLUSTER SLOTS", "CLUSTER NODES", "CLUSTER SHARDS")
	}
	publishFailed(follower.id)
	require.NotContains(t, client.readReply(), follower.name)
	require.Regexp(t, follower.name+` \S+ slave,fail \S+ 0 0 1 disconnected`, client.readReply())
	require.Contains(t, client.readReply(), "fail")
	publishFailed()
	require.Contains(t, client.readReply(), follower.name)
	require.NotContains(t, client.readReply()+client.readReply(), "fail")
}
