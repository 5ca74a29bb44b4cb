package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestCutNeedsEveryRecordOfItsSlots(t *testing.T) {
	const cut = 100
	moved := slot.Set{{Last: 9}}
	newEvent := func(shard int, kind changereader.EventKind, timestamp kv.Timestamp) recordRun {
		return recordRun{shard: shard, event: &moveEvent{Event: changereader.Event{Kind: kind, MoveID: 2, Slots: moved}, timestamp: timestamp}}
	}
	out, in := newEvent(0, changereader.SlotsOut, 50), newEvent(1, changereader.SlotsIn, 60)
	lateOut, lateIn := newEvent(0, changereader.SlotsOut, 101), newEvent(1, changereader.SlotsIn, 102)
	for name, test := range map[string]struct {
		runs       []recordRun
		timestamps [2]kv.Timestamp
		// expectedShards holds the shard of each visited run. It is nil for errFeedGap.
		expectedShards []int
	}{
		"move":                         {[]recordRun{{shard: 1}, {shard: 0}, out, {shard: 0}, in, {shard: 1}}, [2]kv.Timestamp{0, cut}, []int{0, 1}},
		"cut inside the move":          {[]recordRun{{shard: 0}, out, lateIn, {shard: 1}}, [2]kv.Timestamp{}, []int{0}},
		"move after the cut":           {[]recordRun{{shard: 0}, lateOut}, [2]kv.Timestamp{}, []int{0}},
		"target was not followed":      {[]recordRun{out}, [2]kv.Timestamp{cut, cut}, nil},
		"source was retired unread":    {[]recordRun{{shard: 0}, in}, [2]kv.Timestamp{40, cut}, nil},
		"slots-in before its source's": {[]recordRun{in, out}, [2]kv.Timestamp{cut, cut}, nil},
		"target has not resolved":      {[]recordRun{out, in}, [2]kv.Timestamp{cut, cut - 1}, nil},
	} {
		log := changeLog{runs: test.runs, timestamps: map[int]kv.Timestamp{0: test.timestamps[0], 1: test.timestamps[1]}}
		for index := range log.runs {
			log.runs[index].last.Number = uint64(index + 1)
		}
		var actualShards []int
		err := log.followSlots(slotCopy{slots: moved}, cut, func(run *recordRun, _ slotOwner, _ bool) error {
			actualShards = append(actualShards, run.shard)
			return nil
		})
		if test.expectedShards == nil {
			require.ErrorIs(t, err, errFeedGap, name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, test.expectedShards, actualShards, name)
		}
	}
}

func TestRestoredShardsStampTheirEntriesAfterTheCut(t *testing.T) {
	const keyCount, shardCount, cut = 20, 2, 1_800_000_000_000_999
	source, err := OpenBackup(t.Context(), writeBackup(t, keyCount, shardCount))
	require.NoError(t, err)
	source.Manifest.CutTimestamp = cut
	for _, slots := range []slot.Set{slot.NewEvenMap(shardCount).GetSlots(1), allSlots} {
		var file bytes.Buffer
		require.NoError(t, source.readSlots(t.Context(), slots, func(input io.Reader) error { _, err := io.Copy(&file, input); return err }))
		reader, err := shardfile.NewReader(&file)
		require.NoError(t, err)
		state := kv.NewState()
		defer state.Close()
		require.NoError(t, reader.VisitChunks(state.RestoreChunk))
		require.NoError(t, state.CheckRestored())
		require.EqualValues(t, cut, state.GetTimestamp())
		require.Positive(t, state.CountKeys())
	}
}
