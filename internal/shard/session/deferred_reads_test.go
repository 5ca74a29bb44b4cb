package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// newDeferringHarness has one deferred read of testKey.
func newDeferringHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.session.SetDeferral(true)
	h.pendingKey = string(testKey)
	h.sendPipeline("R")
	h.expectReplies("?1\r")
	return h
}

func TestRequestsOvertakeDeferredRead(t *testing.T) {
	h := newDeferringHarness(t)
	require.True(t, h.session.IsEmpty() && !h.session.IsIdle())
	h.session.QueueRead(&Command{AppendRead: getCommand.AppendRead, ReadsOnlyValues: true}, resp.Version2, 0, [][]byte{[]byte("other")})
	h.sendPipeline("R")
	h.expectReplies("+", "?2\r")
	h.readWaiters[0].CompleteRead(nil)
	h.expectReplies("@1\r", "+")
	h.readWaiters[1].CompleteRead(nil)
	h.expectReplies("@2\r", "+")
	require.True(t, h.session.IsIdle())
}

func TestDeferredReadTimesOutWithItsTag(t *testing.T) {
	h := newDeferringHarness(t)
	h.advanceTime(testRequestTimeout)
	h.expectReplies("@1\r", "-TRYAGAIN")
}

func TestQuorumReadIsNotDeferred(t *testing.T) {
	h := newDeferringHarness(t)
	h.session.SetLeaseReads(false)
	h.sendPipeline("R")
	h.pendingKey = ""
	h.advanceTime(0)
	h.expectReplies("@1\r", "+")
}

func TestDeferredReadsCountTowardTheQueueLimit(t *testing.T) {
	h := newDeferringHarness(t)
	for range MaxQueuedRequests - 1 {
		require.False(t, h.session.IsFull())
		h.sendPipeline("R")
	}
	require.True(t, h.session.IsFull())
}

func TestClosedSessionSendsNoDeferredReply(t *testing.T) {
	h := newDeferringHarness(t)
	h.session.Close()
	h.readWaiters[0].CompleteRead(nil)
	h.expectReplies()
}
