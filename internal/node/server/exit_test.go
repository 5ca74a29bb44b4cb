package server

import "testing"

func TestExitMarkerFollowsOnlyTheLastReplyToARouter(t *testing.T) {
	const marker = "-TRYAGAIN this node is exiting..."
	for _, handshake := range []string{"INFO cluster replication => ...", "CLIENT SETINFO LIB-NAME " + PipeliningGatewayName + " => +OK"} {
		h := startHarness(t)
		idle, busy, stock := h.connectClient(), h.connectClient(), h.connectClient()
		idle.runScript(handshake)
		busy.runScript(handshake)
		stock.runScript("PING => +PONG")
		busy.sendCommands("SET b 1")
		h.waitForProposals(1)
		h.callOnLoop(func() {
			h.server.AnnounceExit()
			h.replica.commitsAtOnce = true
		})
		idle.sendCommands("SET b 2")
		idle.expectReplies(marker, "EOF")
		busy.expectReplies("+OK")
		stock.runScript("GET b => 1")
	}
}
