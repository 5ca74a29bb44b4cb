package server

import "testing"

// A node that recover has removed can lead the earlier epoch when it learns of its removal.
func TestRemovedLeaderServesNothing(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	client.runScript("SET b 1 => +OK")
	h.callOnLoop(func() {
		cluster := h.server.options.Cluster
		next := cluster.GetLayout(0).GetNextRevision()
		next.Nodes, next.PreferredLeader = next.Nodes[1:], next.Nodes[1].ID
		h.server.SetCluster(cluster.MergeLayouts(next))
	})
	client.runScript("GET b => -MOVED 3300 ...")
	h.callOnLoop(h.server.HandleRouteChange)
	client.runScript("MGET b => -MOVED 3300 ...")
	client.runScript("SET b 2 => -MOVED 3300 ...")
}
