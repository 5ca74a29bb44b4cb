package server

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/node/hints"
)

func TestClusterInfoCountsSlotsByLeaderState(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	const degraded = "CLUSTER INFO => ...cluster_slots_ok:8192...cluster_slots_pfail:8192...cluster_slots_fail:0..."
	h.callOnLoop(func() { h.server.options.Hints.PublishLeader(0, selfID, 1) })
	client.runScript(degraded)
	h.callOnLoop(func() { h.server.options.Hints.PublishLeader(1, 4, 1) })
	client.runScript("CLUSTER INFO => ...cluster_slots_ok:16384...cluster_slots_pfail:0...cluster_slots_fail:0...")
	h.callOnLoop(func() { h.server.options.Hints.PublishSubstitution(1, hints.Substitution{Substitute: 6}) })
	client.runScript(degraded)
}
