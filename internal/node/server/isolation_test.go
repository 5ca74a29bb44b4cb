package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// Until its promise or its term ends, an isolated node still names a leader, and is not Route.IsCutOff.
func TestIsolatedNodeRefusesItsSlotMapBeforeTheElectionTimeout(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	for _, leader := range []raft.NodeID{selfID, 2} {
		h.callOnLoop(func() {
			h.changeRoute(replica.Route{Leader: leader, Term: 2, Outage: raft.Outage{IsLeaderSilent: true, IsIsolated: true}})
			require.False(t, h.server.isSlotMapOutdated())
			h.advanceTime(maxIsolationTime)
		})
		client.runScript("CLUSTER SLOTS => -CLUSTERDOWN ...\nCLUSTER SHARDS => -CLUSTERDOWN ...")
		h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: leader, Term: 2}) })
		client.runScript("CLUSTER SLOTS => *[*[:0 :8191 ...")
	}
}
