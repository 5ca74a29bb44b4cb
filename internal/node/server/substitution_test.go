package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func (h *harness) beginOutage(substitute raft.NodeID) {
	h.callOnLoop(func() {
		h.changeRoute(replica.Route{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true, Substitute: substitute}})
	})
}

func (h *harness) waitForSubstitute(expected raft.NodeID) {
	h.t.Helper()
	h.waitUntil("a change of the hints", func() bool { return h.server.options.Hints.GetTable().GetSubstitution(0).Substitute == expected })
}

func TestFollowerOfSilentLeaderAnswersReadsAndRedirectsWrites(t *testing.T) {
	h, _ := startFollowerHarness(t)
	h.beginOutage(3)
	client := h.connectClient()
	client.sendCommands("GET b", "SET b 1")
	client.expectReplies("nil", "-MOVED 3300 "+h.server.directory.findNode(3).address)
}

func TestSubstituteHoldsAWriteUntilAReadFollows(t *testing.T) {
	h, _ := startFollowerHarness(t)
	h.beginOutage(selfID)
	client := h.connectClient()
	client.sendCommands("SET b 1", "SET b 2")
	h.waitForHeldConnection()
	client.sendCommands("GET c", "GET b")
	client.expectReplies("-TRYAGAIN the leader of shard 0 is unreachable...", "-TRYAGAIN an earlier write...", "nil", "-TRYAGAIN an earlier write...")

	h.callOnLoop(func() { h.server.sessions.RequestTimeout = time.Millisecond })
	h.connectClient().runScript("SET b 1 => -TRYAGAIN the leader of shard 0 was unreachable...")
}

func TestSubstitutePublishesItselfAndLeaderWithdrawsThat(t *testing.T) {
	h, _ := startFollowerHarness(t)
	h.callOnLoop(func() { h.server.options.Hints.PublishLeader(0, 2, 2) })
	h.beginOutage(selfID)
	h.waitForSubstitute(selfID)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: selfID, Term: 2}) })
	h.waitForSubstitute(raft.None)
}

func TestMapNamesSubstituteOfAnotherShardAndOmitsUnreachableNodes(t *testing.T) {
	h := startHarness(t)
	leader, substitute := h.server.directory.findNode(4), h.server.directory.findNode(6)
	h.callOnLoop(func() {
		h.server.options.Hints.PublishLeader(1, leader.id, 1)
		h.server.options.Hints.PublishSubstitution(1, hints.Substitution{Substitute: substitute.id, Unreachable: []raft.NodeID{leader.id}})
	})
	client := h.connectClient()
	client.sendCommands("GET a", "CLUSTER NODES", "CLUSTER SLOTS", "CLUSTER SHARDS")
	client.expectReplies("-MOVED 15495 " + substitute.address)
	nodes := client.readReply()
	require.Regexp(t, substitute.name+` \S+ master`, nodes)
	require.Regexp(t, leader.name+` \S+ slave,fail `, nodes, "a starting client looks up its addresses in CLUSTER NODES")
	for _, slotMap := range []string{client.readReply(), client.readReply()} {
		require.Contains(t, slotMap, substitute.name)
		require.NotContains(t, slotMap, leader.name)
	}
}

func TestIsolatedLeaderRedirectsOnlyTheReadsThatItCannotConfirm(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() {
		h.replica.pendingKey = "b"
		h.changeRoute(replica.Route{Leader: selfID, Term: 1, Outage: raft.Outage{IsLeaderSilent: true, IsIsolated: true}})
	})
	client := h.connectClient()
	client.runScript("CLUSTER SLOTS => *...\nGET c => nil\nGET b => -MOVED 3300 ...\nGET c => nil")
	client.runScript("CLUSTER SLOTS => -CLUSTERDOWN ...")
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: selfID, Term: 1}) })
	client.runScript("CLUSTER SLOTS => *...")
}
