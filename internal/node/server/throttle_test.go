package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// startThrottledPipeline returns when the first of commands is proposed and the second is throttled.
func startThrottledPipeline(t *testing.T, commands ...string) (*harness, *testClient, *connection) {
	h := startHarness(t)
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.replica.maxProposalCount = 1 })
	client.sendInBackground(commands...)
	h.waitUntil("a throttled write", func() bool { return handler.session.IsFull() })
	return h, client, handler
}

func (h *harness) commitInEveryIteration() {
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
}

func TestThrottledPipelineIsNotReadAndKeepsItsOrder(t *testing.T) {
	const pairCount = 5000
	h, client, handler := startThrottledPipeline(t, slices.Repeat([]string{"INCR b", "GET b"}, pairCount)...)
	h.waitUntil("paused input", func() bool { return handler.isPaused })
	var queuedCount int
	h.callOnLoop(func() { queuedCount = handler.session.CountRequests() })
	require.Less(t, queuedCount, session.MaxQueuedRequests)
	h.commitInEveryIteration()
	for number := 1; number <= pairCount; number++ {
		client.expectReplies(fmt.Sprint(":", number), fmt.Sprint(number))
	}
}

func TestThrottledConnectionsTakeTurns(t *testing.T) {
	h, _, _ := startThrottledPipeline(t, slices.Repeat([]string{"SET b " + strings.Repeat("v", session.TurnSize)}, 100)...)
	other := h.connectClient()
	other.runScript("GET c => nil")
	other.sendCommands("INCR c")
	h.waitUntil("two throttled connections", func() bool { return h.server.sessions.CountThrottled() == 2 })
	for range 3 {
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, nil) })
	}
	other.expectReplies(":1")
}

func TestThrottledWritesFollowTheNewLeader(t *testing.T) {
	h, client, _ := startThrottledPipeline(t, "INCR b", "INCR b")
	h.callOnLoop(func() {
		h.changeRoute(replica.Route{Leader: 3, Term: 2})
		h.replica.completeWrites(1, nil)
	})
	client.expectReplies(":1", "-MOVED 3300 127.0.0.1:7002")
	client.runScript("PING => +PONG")
}
