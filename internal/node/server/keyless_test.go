package server

import "testing"

func TestKeylessReadIsNeverRedirected(t *testing.T) {
	h, redirect := startFollowerHarness(t)
	client := h.connectClient()
	client.sendCommands("DBSIZE", "GET b", "SET b 1", "SCAN 0")
	client.expectReplies(":0", redirect, redirect, "-CLUSTERDOWN ...")
	client.runScript("SCAN 0 => *[0 *[]]")

	h.callOnLoop(func() { h.replica.canReadWithoutLeader = false })
	client.sendCommands("DBSIZE")
	h.waitForHeldConnection()
	h.callOnLoop(func() { h.advanceTime(h.server.options.Cluster.RequestTimeout) })
	client.expectReplies("-CLUSTERDOWN node 1 cannot read shard 0: send the command to 127.0.0.1:7001")
}
