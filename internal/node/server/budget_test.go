package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// exhaustBudget leaves the loop without a handler budget until restoreBudget is called.
func (h *harness) exhaustBudget() (restoreBudget func()) {
	const deficit = 1 << 60
	h.callOnLoop(func() { h.loop.SpendHandlerBudget(deficit) })
	return func() { h.callOnLoop(func() { h.loop.SpendHandlerBudget(-deficit) }) }
}

func (h *harness) waitForSuspension(handler *connection) {
	h.t.Helper()
	h.waitUntil("a suspension", func() bool { return handler.isSuspended })
}

func TestLargeReplySpendsTheSharedBudget(t *testing.T) {
	h, client, handler := startWithLargestValue(t)
	var hasBudget bool
	h.callOnLoop(func() {
		for h.loop.HasHandlerBudget() { // A lagging loop has a larger budget.
			h.loop.SpendHandlerBudget(eventloop.BudgetSize)
			h.loop.RestartHandlerDeadline()
		}
		h.loop.SpendHandlerBudget(-eventloop.BudgetSize)
		h.loop.RestartHandlerDeadline()
		handler.HandleInput(encodeCommands("GET b"))
		hasBudget = h.loop.HasHandlerBudget()
	})
	require.False(t, hasBudget)
	client.expectReplies(largestValue)
}

func TestBulkReadWaitsForTheBudgetWhileSmallRequestsProceed(t *testing.T) {
	for command, expected := range map[string]string{"GET b": "new", "MGET b": "*[new]", "SCAN 0": "*[0 *[b]]"} {
		h, client, handler := startWithLargestValue(t)
		restoreBudget := h.exhaustBudget()
		client.sendCommands("GET c", command, "PING")
		client.expectReplies("nil")
		h.waitForSuspension(handler)
		h.connectClient().runScript("GET c => nil\nSET b new => +OK\nMGET b => *[new]")
		restoreBudget()
		client.expectReplies(expected, "+PONG")
	}
}

func TestDeferredReadNeedsTheLeaseWhenItRuns(t *testing.T) {
	h, client, handler := startWithLargestValue(t)
	restoreBudget := h.exhaustBudget()
	client.sendCommands("GET b")
	h.waitForSuspension(handler)
	h.callOnLoop(func() { h.replica.hasLease, h.replica.commitsAtOnce = false, false })
	restoreBudget()
	h.waitForReadWaiters(1)
	h.callOnLoop(func() { h.replica.completeReads(1, nil) })
	client.expectReplies(largestValue)
	h.waitUntil("no lease read", func() bool { return h.server.counters.LeaseReads == 0 })
}

func TestHeldBulkReadTimesOutWithoutABudget(t *testing.T) {
	h, client, _ := startWithLargestValue(t)
	h.callOnLoop(func() { h.replica.hasLease, h.replica.commitsAtOnce = false, false })
	client.sendCommands("GET b")
	h.waitForReadWaiters(1)
	h.exhaustBudget()
	h.callOnLoop(func() { h.server.sessions.RequestTimeout = time.Millisecond })
	client.expectReplies("-TRYAGAIN the leader of shard 0 could not confirm...")
}

func TestPipelineOfSmallReadsHasAReducedQuotaWithoutABudget(t *testing.T) {
	const valueSize = 4 << 10
	h, client, handler := startWithLargestValue(t)
	client.runScript("SET b " + largestValue[:valueSize] + " => +OK")
	restoreBudget := h.exhaustBudget()
	pipeline := slices.Repeat([]string{"GET b"}, 100)
	var consumed, outputSize, quota int
	h.callOnLoop(func() {
		consumed = handler.HandleInput(encodeCommands(pipeline...))
		outputSize, quota = handler.socket.CountUnsent(), eventloop.BulkSize*handler.getQuotaFactor()
	})
	require.Less(t, outputSize, quota+2*valueSize)
	restoreBudget()
	client.sendCommands(pipeline[consumed/len(encodeCommands("GET b")):]...)
	client.expectReplies(slices.Repeat([]string{largestValue[:valueSize]}, len(pipeline))...)
}

func TestConnectionWaitsWhileItsOutputDrains(t *testing.T) {
	h, client, handler := startWithLargestValue(t)
	var ranWhileDraining bool
	h.callOnLoop(func() {
		handler.socket.Output = resp.AppendBulk(handler.socket.Output, largestValue)
		handler.socket.MarkDirty()
		h.loop.Post(func() { // The next iteration follows the first write.
			ranWhileDraining = handler.HandleInput(encodeCommands("EXISTS")) > 0 && handler.socket.IsOutputDraining()
		})
	})
	client.expectReplies(largestValue)
	h.callOnLoop(func() {})
	require.False(t, ranWhileDraining)
}

func TestLargestMGetWaitsForItsBuffer(t *testing.T) {
	const keyCount = MaxReplySize/kv.MaxValueSize - 1
	expected := "*[" + strings.Repeat(largestValue+" ", keyCount-1) + largestValue + "]"
	for _, hasLease := range []bool{true, false} {
		h, client, handler := startWithLargestValue(t)
		var capacity int
		h.callOnLoop(func() {
			h.replica.hasLease = hasLease
			handler.HandleInput(encodeCommands("GET c", "MGET"+strings.Repeat(" b", keyCount), "DEL b", "GET b"))
			capacity = cap(handler.socket.Output)
		})
		require.Less(t, capacity, kv.MaxValueSize)
		client.expectReplies("nil", expected, ":1", "nil")
	}
}

func TestLaggingLoopGrantsFullQuotasBesideSuspendedConnections(t *testing.T) {
	h, _, handler := startWithLargestValue(t)
	var hasFullQuota bool
	h.callOnLoop(func() {
		time.Sleep(100 * time.Millisecond)
		h.loop.Post(func() {
			closed := &connection{socket: handler.socket, session: &nodeSession{}}
			closed.session.Close()
			h.server.suspended.Push(closed)
			handler.GetQuota()
			hasFullQuota = handler.hasFullQuota
		})
	})
	h.waitUntil("a full quota", func() bool { return hasFullQuota })
}
