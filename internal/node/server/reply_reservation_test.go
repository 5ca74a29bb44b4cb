package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

func (*fakeReplica) IsStateReadable() bool { return true }

func (f *fakeReplica) EstimateCopySize(command []byte) int {
	return new(kv.CopyEstimator).EstimateCopySize(command, f.state, 0)
}

func TestConfirmedBulkReadWaitsForTheBudgetWithoutASecondRound(t *testing.T) {
	h, client, handler := startWithLargestValue(t)
	h.callOnLoop(func() { h.replica.hasLease, h.replica.commitsAtOnce = false, false })
	client.sendCommands("GET b")
	h.waitForReadWaiters(1)
	restoreBudget := h.exhaustBudget()
	var outputSize int
	h.callOnLoop(func() {
		h.replica.completeReads(1, nil)
		outputSize = handler.CountUnsent()
	})
	require.Zero(t, outputSize)
	restoreBudget()
	client.expectReplies(largestValue)
}

func TestWritesInFlightReserveTheirReplies(t *testing.T) {
	const writeCount, maxProposalCount = 40, MaxUnreadReplySize / kv.MaxValueSize
	h, client, handler := startWithLargestValue(t)
	h.callOnLoop(func() { h.replica.commitsAtOnce = false })
	client.sendCommands(slices.Repeat([]string{"SET b x NX GET"}, writeCount)...)
	var proposalCount int
	h.waitUntil("a queued pipeline", func() bool {
		proposalCount = len(h.replica.proposals)
		return handler.session.CountRequests() == writeCount && !handler.isSuspended
	})
	require.Equal(t, maxProposalCount, proposalCount)
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.expectReplies(slices.Repeat([]string{largestValue}, writeCount)...)
}

func TestNewRequestsLeaveBudgetToSuspendedConnectionsOfALaggingLoop(t *testing.T) {
	h, _, handler := startWithLargestValue(t)
	hasBudget := make(chan bool, 1)
	h.callOnLoop(func() {
		time.Sleep(100 * time.Millisecond)
		h.loop.Post(func() {
			closed := &connection{socket: handler.socket, session: &nodeSession{}}
			closed.session.Close()
			h.server.suspended.Push(closed)
			for range 1000 {
				(&connection{server: h.server.Server, socket: handler.socket}).SpendQuota(eventloop.BudgetSize)
			}
			h.loop.RestartHandlerDeadline()
			hasBudget <- h.loop.HasHandlerBudget()
		})
	})
	require.True(t, <-hasBudget)
}

func TestSlowBulkWorkEndsTheBudget(t *testing.T) {
	h := startHarness(t)
	hasBudget := true
	h.callOnLoop(func() {
		h.loop.SpendHandlerBudget(1)
		for deadline := time.Now().Add(testTimeout); hasBudget && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			hasBudget = h.loop.HasHandlerBudget()
		}
	})
	require.False(t, hasBudget)
}

func TestScanWithALongPatternVisitsFewLongKeys(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	for index := range 64 {
		client.runScript(fmt.Sprintf("SET {b}%04093d 1 => +OK", index))
	}
	client.sendCommands("SCAN 0 COUNT 16 MATCH " + strings.Repeat("*", maxPatternSize))
	require.Less(t, strings.Count(client.readReply(), "{b}"), scanStepSize/2)
}

func TestFullShardAcceptsDistinctExpiryTimes(t *testing.T) {
	const keyCount = 1000
	var limited limitedReplica
	client := startCommittingHarness(t, limited.wrapReplica).connectClient()
	for index := range keyCount {
		client.runScript(fmt.Sprintf("SET {b}%d 1 => +OK", index))
	}
	limited.isLowOnMemory.Store(true)
	for index := range keyCount {
		client.runScript(fmt.Sprintf("EXPIRE {b}%d %d => :1", index, 1000+index))
	}
	client.runScript("SET {b}0 1 => -OOM...")
}
