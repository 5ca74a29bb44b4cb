package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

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

func TestFollowerClosesRedisPyConnectionAtKeyCount(t *testing.T) {
	h, _ := startFollowerHarness(t)
	client := h.connectClient()
	sendTime := time.Now()
	client.sendCommands("CLIENT SETINFO LIB-NAME redis-py", "SCAN 0", "READONLY", "DBSIZE", "READWRITE", "DBSIZE", "PING")
	client.expectReplies("+OK", "*[0 *[]]", "+OK", ":0", "+OK")
	require.Equal(t, "EOF", client.readReply())
	require.GreaterOrEqual(t, time.Since(sendTime), mapReloadDelay)

	client = h.connectClient()
	client.runScript("CLIENT SETINFO LIB-NAME redis-py => +OK")
	for _, route := range []replica.Route{{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true}}, {Leader: 1, Term: 3}} {
		h.callOnLoop(func() { h.changeRoute(route) })
		client.runScript("DBSIZE => :0")
	}
}

func TestFollowerRefusesIoredisKeyCountAfterRedirect(t *testing.T) {
	const refusal = "-TRYAGAIN this node is no longer the master ..."
	for _, command := range []string{"GET b", "SET b 1"} {
		t.Run(command, func(t *testing.T) {
			h, redirect := startFollowerHarness(t)
			client := h.connectClient()
			client.runScript("CLIENT SETINFO LIB-NAME jedis => +OK")
			client.runScript(command + " => " + redirect)
			client.runScript("DBSIZE => :0")

			client = h.connectClient()
			client.sendCommands("CLIENT SETINFO LIB-NAME ioredis", "DBSIZE", command)
			client.expectReplies("+OK", ":0", redirect)
			client.sendCommands("DBSIZE", "SCAN 0", "DBSIZE", "READONLY", "DBSIZE", "READWRITE", "DBSIZE")
			client.expectReplies(refusal, "*[0 *[]]", refusal, "+OK", ":0", "+OK", ":0")
		})
	}

	h, redirect := startFollowerHarness(t)
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME ioredis", "GET b")
	client.expectReplies("+OK", redirect)
	for _, route := range []replica.Route{{Leader: 2, Term: 2, Outage: raft.Outage{IsLeaderSilent: true}}, {Leader: 1, Term: 3}} {
		h.callOnLoop(func() { h.changeRoute(route) })
		client.runScript("DBSIZE => :0")
	}
}
