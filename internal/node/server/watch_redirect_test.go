package server

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const goRedisHandshake = "CLIENT SETINFO LIB-NAME go-redis(,go1.26) => +OK"

// expectAfterTimeout sends command, and lets request_timeout pass until it has been answered.
func (h *harness) expectAfterTimeout(handshake, command, expected string) {
	client := h.connectClient()
	client.runScript(handshake)
	client.sendCommands(command)
	h.waitUntil("a reply to "+command, func() bool {
		h.advanceTime(time.Minute)
		handler := h.lastHandler.(*connection)
		return handler.requestCount == 2 && handler.session.IsEmpty()
	})
	client.expectReplies(expected)
}

func TestWatchOfGoRedisGetsNoRedirectCycleAndNoRetriedError(t *testing.T) {
	const refusal = "-UNCERTAIN send the request again: ..."
	isolated := raft.Outage{IsLeaderSilent: true, IsIsolated: true}
	cutOff := replica.Route{IsCutOff: true, Outage: isolated}
	for name, test := range map[string]struct {
		// leaders follow the first term, which this node leads.
		leaders []raft.NodeID
		route   replica.Route
		// expectedTarget is raft.None for a refusal.
		expectedTarget raft.NodeID
		expectedOfRead string
	}{
		"election":                      {nil, replica.Route{}, raft.None, "-CLUSTERDOWN ..."},
		"isolated leader":               {nil, replica.Route{Leader: selfID, Outage: isolated}, raft.None, "-MOVED ..."},
		"cut-off follower":              {[]raft.NodeID{2}, cutOff, raft.None, "-MOVED ..."},
		"follower of a silent leader":   {[]raft.NodeID{2}, replica.Route{Leader: 2, Outage: isolated}, raft.None, "-MOVED ..."},
		"follower":                      {[]raft.NodeID{2}, replica.Route{Leader: 2}, 2, "-MOVED ..."},
		"follower of a reported leader": {[]raft.NodeID{2}, replica.Route{Outage: raft.Outage{IsLeaderSilent: true, ReportedLeader: 2}}, 2, "-MOVED ..."},
		"cut-off successor of node 2":   {[]raft.NodeID{2, selfID}, cutOff, 3, "-MOVED ..."},
		"cut-off successor of node 3":   {[]raft.NodeID{3, selfID}, cutOff, 2, "-MOVED ..."},
	} {
		t.Run(name, func(t *testing.T) {
			h, expected := startHarness(t).trackChanges(), refusal
			h.callOnLoop(func() {
				for index, leader := range test.leaders {
					h.changeRoute(replica.Route{Leader: leader, Term: raft.Term(index + 2)})
				}
				h.replica.hasLease, test.route.Term = false, raft.Term(len(test.leaders)+1)
				h.changeRoute(test.route)
				if test.expectedTarget != raft.None {
					expected = "-MOVED 3300 " + h.server.directory.findNode(test.expectedTarget).address
				}
			})
			for range 2 { // Guesses rotate.
				h.expectAfterTimeout(goRedisHandshake, "WATCH b", expected)
			}
			h.expectAfterTimeout(goRedisHandshake, "GET b", test.expectedOfRead)
			h.expectAfterTimeout("PING => +PONG", "WATCH b", test.expectedOfRead)
		})
	}
}
