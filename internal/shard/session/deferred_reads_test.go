package session

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// echoKeysCommand is a read whose reply lists its keys.
var echoKeysCommand = Command{ReadsOnlyValues: true, AppendRead: func(output []byte, _ *kv.State, r *Request) []byte {
	return resp.AppendSimpleString(output, string(bytes.Join(r.Arguments, []byte(" "))))
}}

// sendUnorderedReads takes the space-separated keys of each read.
func (h *harness) sendUnorderedReads(pendingKey string, reads ...string) {
	h.pendingKey = pendingKey
	h.session.AcceptUnorderedReplies()
	for _, keys := range reads {
		h.session.QueueRead(&echoKeysCommand, resp.Version2, 0, bytes.Fields([]byte(keys)))
	}
	h.session.RunQueue()
}

func (h *harness) completeOldestWait(err error) {
	h.readWaiters[0].CompleteRead(err)
	h.readWaiters = h.readWaiters[1:]
	h.advanceTime(0)
}

func TestDeferredReadDelaysOnlyTheReadsOfItsKeys(t *testing.T) {
	h := newHarness(t)
	h.sendUnorderedReads("a", "a b", "c")
	h.expectReplies("-DEFERRED", "+c")
	h.sendUnorderedReads("d", "d", "b", "c")
	h.expectReplies("-DEFERRED", "-DEFERRED", "+c")

	h.completeOldestWait(nil)
	h.expectReplies("-RESUMED 1", "+a b", "-RESUMED 3", "+b")
	h.sendUnorderedReads("d", "b", "a")
	h.expectReplies("+b", "+a")

	h.completeOldestWait(nil)
	h.expectReplies("-RESUMED 2", "+d")
	require.False(t, h.session.HasDeferredReads())
	require.Empty(t, h.session.deferred.lastWaits)
	require.Zero(t, h.session.CountRequests()+h.session.GetQueuedSize())
	require.EqualValues(t, 7, h.group.Counters.LeaseReads)
}

func TestFailedWaitIsNotCoveredByAnEarlierOneWithALaterRead(t *testing.T) {
	h := newHarness(t)
	h.sendUnorderedReads("a", "a")
	h.sendUnorderedReads("b", "b", "a")
	h.completeOldestWait(nil)
	h.completeOldestWait(replica.ErrNoLease)
	h.expectReplies("-DEFERRED", "-DEFERRED", "-DEFERRED", "-RESUMED 1", "+a", "-RESUMED 3", "+a", "-RESUMED 2", "-TRYAGAIN")
}

func TestReadWithoutALeaseJoinsNoEarlierWait(t *testing.T) {
	h := newHarness(t)
	h.sendUnorderedReads("a", "a")
	h.hasLease = false
	h.sendUnorderedReads("", "a")
	h.completeOldestWait(nil)
	h.expectReplies("-DEFERRED", "-RESUMED 1", "+a")
	h.completeOldestWait(nil)
	h.expectReplies("+a")
}

func TestDeferredReadsCountTowardTheQueueLimit(t *testing.T) {
	h := newHarness(t)
	for range MaxQueuedRequests {
		require.False(t, h.session.IsFull())
		h.sendUnorderedReads("a", "a")
	}
	require.True(t, h.session.IsFull())
}

func TestUnorderedSessionRefusesWrites(t *testing.T) {
	h := newHarness(t)
	h.sendUnorderedReads("a", "a")
	err := h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{testKey}, Amount: 1})
	require.ErrorIs(t, err, errUnorderedWrite)
}

func TestProbeIsAnsweredInOrder(t *testing.T) {
	h := newHarness(t)
	h.sendUnorderedReads("leasekv-probe:0", "leasekv-probe:0")
	h.completeOldestWait(nil)
	h.expectReplies("+leasekv-probe:0")
}
