package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// archiveIdleRead stores a segment in which each shard has no new record, and the status that getStatus returns for it.
func (h *harness) archiveIdleRead(getStatus func(shard int) client.RawFeedStatus) {
	now := time.UnixMilli(int64(h.now))
	for shard, state := range h.states {
		status := getStatus(shard)
		status.ReplyTime = now
		require.NoError(h.t, h.writer.addBatch(client.FeedBatch{Shard: shard, Cursor: state.GetFeedEnd().String(), CompleteTime: now, Raw: status}))
	}
	next, err := h.writer.takeSegment(func() Time { return h.now })
	require.NoError(h.t, err)
	require.NoError(h.t, h.writer.storeSegment(h.ctx, next))
}

func TestInterruptionOfAShardWhoseLogTimeIsZeroIsNoGap(t *testing.T) {
	h := newHarness(t)
	h.synchronizeArchive(0)
	unreadTime, unreadHashes := h.now+maxReadInterval, h.getHashes()
	for range 2 {
		h.now += 2 * maxReadInterval
		h.archiveIdleRead(func(int) client.RawFeedStatus { return client.RawFeedStatus{EpochKey: h.epochKey} })
	}
	require.Len(t, h.listRestorable(), 1)
	h.requireRestored(unreadTime, unreadHashes)
}

func TestEpochOfInitProvesThatAnInterruptionOfRelease040HasNoGap(t *testing.T) {
	for epoch, expectedCount := range map[raft.Epoch]int{0: 1, 1: 2} {
		t.Run(fmt.Sprint("epoch=", epoch), func(t *testing.T) {
			h := newHarness(t)
			h.omitsLogTime = true
			h.setValue("a", "100") // The feed of the other shard is empty.
			h.synchronizeArchive(0)
			unreadTime := h.now + maxReadInterval
			h.advanceTime(2 * maxReadInterval)
			h.synchronizeArchive(0)
			require.Len(t, h.listRestorable(), 2)

			h.advanceTime(1)
			h.archiveIdleRead(func(shard int) client.RawFeedStatus {
				return client.RawFeedStatus{LogTime: time.Second, EpochKey: kv.ComputeEpochKey(raft.History{Origin: testSource.Origin}, epoch, shard)}
			})
			require.Len(t, h.listRestorable(), expectedCount)
			_, err := h.restoreHashes(unreadTime)
			require.Equal(t, epoch == 0, err == nil, "error: %v", err)
		})
	}
}
