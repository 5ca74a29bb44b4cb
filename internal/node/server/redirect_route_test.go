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
