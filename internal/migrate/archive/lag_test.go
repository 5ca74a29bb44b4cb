package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
)

func TestLagWaitsForTheBaseOfATargetOnlyAfterAGap(t *testing.T) {
	const source, target = 0, 1
	for name, endGap := range map[string]func(*harness){
		"no gap": nil,
		"new chain": func(h *harness) {
			require.True(t, h.writer.endChain(source, errNewHistory))
			h.synchronizeArchive(0)
		},
		"restart": func(h *harness) { h.restartWriter() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.setValue("a", "1")
			h.setValue("b", "1")
			h.synchronizeArchive(0)
			h.synchronizeArchive(Latest)
			if endGap != nil {
				endGap(h)
			}
			h.setValue("a", "2") // It stands for the slots-in.
			h.readFeeds()
			h.writer.pending[target].arrivalNumber = h.states[target].GetFeedEnd().Number
			h.flushSegment()
			require.Equal(t, endGap == nil, h.writer.getCompleteTime() == h.now)
			h.synchronizeArchive(0)
			require.Equal(t, h.now, h.writer.getCompleteTime())
		})
	}
}

func TestNewEpochIsAGapUnlessTheShardWasAbsent(t *testing.T) {
	for _, isAbsent := range []bool{false, true} {
		h := newHarness(t)
		h.setValue("b", "1")
		h.synchronizeArchive(0)
		h.advanceTime(1)
		require.NoError(t, h.writer.addBatch(client.FeedBatch{
			Cursor: h.writer.getCursor(0), CompleteTime: time.UnixMilli(int64(h.now)), Raw: client.RawFeedStatus{IsAbsent: isAbsent},
		}))
		h.epochKey++
		err := h.readFeed(0)
		require.ErrorIs(t, err, errNewEpoch)
		require.Equal(t, isAbsent, errors.Is(err, errEpochAfterAbsence))
	}
}
