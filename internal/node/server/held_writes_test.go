package server

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// holdWrites sends commands while the shard has no leader. It then makes the server the leader, as if
// heldTime had passed. The harness's request_timeout is one hour.
func holdWrites(t *testing.T, heldTime time.Duration, commands ...string) (*harness, *testClient, *connection) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.changeRoute(replica.Route{Term: 2}) })
	client.sendCommands(commands...)
	h.waitUntil("held writes", func() bool { return handler.session.CountRequests() == len(commands) })
	h.callOnLoop(func() {
		h.advanceTime(heldTime)
		h.changeRoute(replica.Route{Leader: selfID, Term: 2})
	})
	return h, client, handler
}

func TestHeldWriteTimesOutFromItsArrival(t *testing.T) {
	h, client, handler := holdWrites(t, 40*time.Minute, "SET b 1", "INCR b")
	h.waitForProposals(2)
	h.callOnLoop(func() { h.advanceTime(20 * time.Minute) })
	client.expectReplies("-UNCERTAIN ...", "-UNCERTAIN ...")

	// The late outcomes must not be taken for those of later writes.
	client.sendCommands("INCR b")
	h.waitForProposals(3)
	h.callOnLoop(func() { h.replica.completeWrites(3, nil) })
	client.expectReplies(":3")
	h.waitUntil("no proposed write", func() bool { return !handler.session.HasWritesInFlight() })
}

func TestWriteWithoutTimeToCommitIsRefused(t *testing.T) {
	h, client, _ := holdWrites(t, 55*time.Minute, "SET b 1", "INCR b")
	client.expectReplies("-TRYAGAIN the write waited too long...", "-TRYAGAIN an earlier write...")
	h.waitForProposals(0)
}
