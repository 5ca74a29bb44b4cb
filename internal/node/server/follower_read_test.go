package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestLeaseCoversOnlyReadsThatNoPendingEntryAffects(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	h.callOnLoop(func() { h.replica.pendingKey = "b" })
	client.sendCommands("GET c", "STRLEN c", "EXISTS c")
	client.expectReplies("nil", ":0", ":0")
	affected := []string{"GET b", "MGET {b}1 b", "EXISTS b", "STRLEN b", "TYPE b", "TTL c", "PTTL c", "DBSIZE", "SCAN 0"}
	for _, command := range affected {
		client.sendCommands(command)
		h.waitForReadWaiters(1)
		h.callOnLoop(func() { h.replica.completeReads(1, nil) })
		client.readReply()
	}
	h.callOnLoop(func() { require.EqualValues(t, 3+len(affected), h.server.counters.LeaseReads) })
}

// startFollowerHarness returns a follower that can read without its leader, and its redirect for the key "b".
func startFollowerHarness(t *testing.T, configure ...func(*Options)) (h *harness, redirect string) {
	h = startCommittingHarness(t, configure...)
	h.callOnLoop(func() {
		h.replica.canReadWithoutLeader, redirect = true, "-MOVED 3300 "+h.server.directory.findNode(2).address
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
	})
	return h, redirect
}

func TestFollowerAnswersReadsOnlyAfterReadOnly(t *testing.T) {
	h, redirect := startFollowerHarness(t)
	client := h.connectClient()
	client.sendCommands("GET b", "READONLY", "GET b", "READWRITE", "GET b", "READONLY", "EXISTS b", "RESET", "GET b")
	client.expectReplies(redirect, "+OK", "nil", "+OK", redirect, "+OK", ":0", "+RESET", redirect)
	client.sendCommands("READONLY", "GET b", "SET b 1", "GET b")
	client.expectReplies("+OK", "nil", redirect, redirect)
	h.callOnLoop(func() { h.replica.canReadWithoutLeader = false })
	client.sendCommands("GET b")
	client.expectReplies(redirect)
}
