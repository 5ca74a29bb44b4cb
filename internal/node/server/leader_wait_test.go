package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestWaitLeaderReportsAnElectionWithoutAQuorumRead(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	second, third := h.server.directory.findNode(2).address, h.server.directory.findNode(3).address
	command := "CLUSTER WAITLEADER " + second
	client.runScript(command + " => +OK")

	silent := replica.Route{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true, Substitute: 3}}
	for expected, elected := range map[string]raft.NodeID{"+OK": selfID, second: 2, third: 3} {
		h.callOnLoop(func() {
			h.replica.canReadWithoutLeader = true
			h.changeRoute(silent)
			// The election follows in the iteration of the request, so that no delay of this test reaches the timeout.
			h.onIteration = func() {
				if h.lastHandler.(*connection).node.leaderWait != nil {
					h.changeRoute(replica.Route{Leader: elected, Term: 3})
					h.onIteration = nil
				}
			}
		})
		client.sendCommands(command, "PING")
		client.expectReplies(expected, "+PONG")
		h.callOnLoop(func() { require.Nil(t, h.onIteration, "the reply preceded the election") })
	}

	h.callOnLoop(func() { h.changeRoute(silent) })
	client.runScript(command + " => -TRYAGAIN ...")
	silent.IsIsolated = true
	h.callOnLoop(func() { h.changeRoute(silent) })
	client.runScript(command + " => -CLUSTERDOWN ...")
	h.callOnLoop(func() { require.Empty(t, h.replica.readWaiters) })
}
