package kv

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testWallTime WallTime = 1_800_000_000_000

// newStampedBatch returns a batch of the user "app".
func newStampedBatch(state *State, capacity int64, commands ...*Command) []byte {
	batch := AppendUser(state.AppendStamp(nil, Stamp{WallTime: testWallTime, FeedCapacity: capacity, EpochKey: max(state.feed.epochKey, 1)}), "app")
	for _, command := range commands {
		batch = appendBatchCommand(batch, command)
	}
	return batch
}

func applyStamped(t testingT, state *State, capacity int64, commands ...*Command) {
	checkNoError(t, state.ApplyBatch(newStampedBatch(state, capacity, commands...), new(Result), nil))
}

func readFeedRecords(t testingT, state *State, cursor FeedID) (records []FeedRecord) {
	checkNoError(t, state.ReadFeed(cursor, func(id FeedID, encoded []byte) bool {
		records = append(records, FeedRecord{})
		checkNoError(t, records[len(records)-1].DecodeRecord(id, bytes.Clone(encoded)))
		return true
	}))
	return records
}

func listOperationNames(records []FeedRecord) (names []string) {
	for _, record := range records {
		var steps []string
		for _, change := range record.Changes {
			steps = append(steps, change.Op.GetName())
		}
		names = append(names, strings.Join(steps, "+"))
	}
	return names
}

func checkCursor(state *State, cursor FeedID) error {
	return state.ReadFeed(cursor, func(FeedID, []byte) bool { return false })
}

func TestEveryOperationHasAName(t *testing.T) {
	for op := range operations {
		if operations[op].execute != nil {
			require.NotEmpty(t, operationNames[op], "operation %d", op)
		}
	}
}

func TestFeedHasOneRecordForEachCommandWithAnEffect(t *testing.T) {
	state, hold := newUpgradedState(t), newHold(1, "h")
	transaction := &Command{Op: OpTransaction, Transaction: &Transaction{Steps: [][]byte{
		AppendCommand(nil, newDebit("k", 1, "c")), AppendCommand(nil, newDebit("k", 30, "a")), AppendCommand(nil, newSet("t", "x", time.Second)),
	}}}
	applyStamped(t, state, DefaultFeedCapacity, newSet("k", "100", 0), newDebit("k", 30, "a"), newDebit("k", 30, "a"), newDebit("k", 31, "a"),
		newDebit("k", 80, "b"), newDel("missing"), transaction, hold)
	state.AdvanceTime(raft.LogTime(holdDuration))
	applyStamped(t, state, DefaultFeedCapacity, newSettlement(OpExpireHold, hold), newSet("t", "y", 0))

	records := readFeedRecords(t, state, FeedBeginning)
	require.Equal(t, []string{"set", "debit", "debit", "debit+set", "authorize", "hold-expired", "expired", "set"}, listOperationNames(records))
	require.Equal(t, "app", string(records[1].User))
	require.Equal(t, testWallTime, records[1].WallTime)
	approval, decline, expiry := records[1].Changes[0], records[2].Changes[0], records[5].Changes[0]
	require.Equal(t, []any{"a", int64(30), true, int64(70)}, []any{string(approval.RequestID), approval.Amount, approval.IsApproved, approval.Effects[0].Balance.Available})
	require.Equal(t, []any{"b", int64(80), false, int64(70)}, []any{string(decline.RequestID), decline.Amount, decline.IsApproved, decline.Integer})
	require.Equal(t, Totals{Status: StatusExpired, Released: hold.Amount}, expiry.Totals)
	require.Empty(t, records[6].User)
	require.Equal(t, "0080a0f1c2b13403617070080a016b02613c2106c80195423ecf0237303b948080c58bc6d101003b8c0195423ecf20048c01",
		hex.EncodeToString(records[1].Encoded), "archives store this format")
}

func TestFeedBeginsWithAStartRecordOnExistingData(t *testing.T) {
	swept, unswept := newUpgradedState(t), newUpgradedState(t)
	for _, state := range []*State{swept, unswept} {
		applyCommand(t, state, newSet("early", "1", time.Second))
		applyCommand(t, state, newSet("late", "1", time.Minute))
		state.AdvanceTime(raft.LogTime(time.Second))
	}
	swept.RunMaintenance()
	for _, state := range []*State{swept, unswept} {
		applyStamped(t, state, DefaultFeedCapacity)
		state.AdvanceTime(raft.LogTime(time.Minute))
		require.Equal(t, 1, state.CountUnreportedExpiries())
	}
	require.Equal(t, swept.GetHash(), restoreState(t, 1, takeSnapshot(unswept)).GetHash())
	applyStamped(t, unswept, DefaultFeedCapacity, &Command{Op: OpExpireKeys, Keys: [][]byte{[]byte("early"), []byte("late")}})
	records := readFeedRecords(t, unswept, FeedOldest)
	require.Equal(t, []string{"start", "expired"}, listOperationNames(records))
	require.EqualValues(t, 1, records[0].Changes[0].Amount)
}

func TestFeedRefusesTrimmedAndForeignCursors(t *testing.T) {
	state := newUpgradedState(t)
	require.NoError(t, checkCursor(state, state.GetFeedEnd()))
	for number := range 2000 {
		applyStamped(t, state, MinFeedCapacity, newSet(formatKey(number), "1", 0))
	}
	status, last := state.GetFeedStatus(), state.GetFeedEnd()
	require.InDelta(t, MinFeedCapacity-feedMarkSpacing/2, status.RetainedBytes, feedMarkSpacing/2+100)
	oldest := FeedID{last.History, status.RecordCount - status.RetainedCount}
	for cursor := oldest; cursor.Number <= last.Number; cursor.Number += 7 {
		require.Len(t, readFeedRecords(t, state, cursor), int(last.Number-cursor.Number))
	}
	require.ErrorIs(t, checkCursor(state, FeedID{last.History, oldest.Number - 1}), ErrFeedTrimmed)
	require.ErrorIs(t, checkCursor(state, FeedBeginning), ErrFeedTrimmed)
	require.ErrorIs(t, checkCursor(state, FeedID{last.History + 1, last.Number}), ErrFeedForeign)
	lost := FeedID{last.History, last.Number + 1}
	require.ErrorIs(t, checkCursor(state, lost), ErrFeedAhead)

	require.NoError(t, state.ApplyBatch(state.AppendStamp(nil, Stamp{FeedCapacity: MinFeedCapacity, EpochKey: 2}), nil, nil))
	applyStamped(t, state, MinFeedCapacity, newSet("k", "1", 0))
	require.ErrorIs(t, checkCursor(state, lost), ErrFeedForeign)
	records := readFeedRecords(t, state, last)
	require.Equal(t, []string{"start", "set"}, listOperationNames(records))
	require.Greater(t, records[0].ID.History, last.History)
}

func TestSnapshotKeepsTheRecordsThatAreTrimmedMeanwhile(t *testing.T) {
	state := newUpgradedState(t)
	addRecords := func() {
		for number := range 12 {
			applyStamped(t, state, 2*MaxValueSize, newSet(formatKey(number), strings.Repeat("v", MaxValueSize>>(number%4)), 0))
		}
	}
	addRecords()
	expectedHash, expectedRecords := state.GetHash(), readFeedRecords(t, state, FeedOldest)
	snapshot, restored := state.BeginSnapshot(), newTestState(t, 2)
	addRecords()
	require.Positive(t, snapshot.GetRetainedSize())
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.NoError(t, restored.RestoreChunk(chunk))
	}
	snapshot.Close()
	require.Equal(t, expectedHash, restored.GetHash())
	require.Equal(t, expectedRecords, readFeedRecords(t, restored, FeedOldest))
	require.LessOrEqual(t, state.feed.ring.blocks.GetLength(), 2*MaxValueSize/feedBlockSize+1)
}

func TestChangeOfATTLDoesNotRecordALargeValue(t *testing.T) {
	state, copied := newUpgradedState(t), newTestState(t, 2)
	applyStamped(t, state, DefaultFeedCapacity, newSet("k", strings.Repeat("v", 1000), 0), &Command{Op: OpExpire, Keys: sampleKeys, TTL: time.Hour})
	records := readFeedRecords(t, state, FeedOldest)
	require.Less(t, len(records[1].Encoded), 50)
	for _, record := range records {
		copied.ApplyFeedRecord(&record, nil)
	}
	require.Equal(t, state.GetDataHash(), copied.GetDataHash())
}

func TestCorruptFeedRecordIsNeverReturned(t *testing.T) {
	for position := range 60 {
		state := newUpgradedState(t)
		applyStamped(t, state, DefaultFeedCapacity, newSet("k", "100", 0), newDebit("k", 1, "a"), newDebit("k", 1, "b"))
		expected := readFeedRecords(t, state, FeedOldest)
		state.feed.ring.blocks.Peek().data[position] ^= 1 << (position % 8)
		require.Error(t, new(SnapshotVerifier).VerifyChunk(slices.Concat(takeSnapshot(state)...)))
		for index, actual := range readFeedRecords(t, state, FeedOldest) {
			require.Equal(t, expected[index], actual)
		}
		require.Error(t, state.CheckIntegrity())
	}
}

func TestRecordingADebitAllocatesNothing(t *testing.T) {
	state := newUpgradedState(t)
	applyStamped(t, state, DefaultFeedCapacity, newSet("k", "100000", 0))
	var batches [][]byte
	for number := range 1001 {
		batches = append(batches, newStampedBatch(state, DefaultFeedCapacity, newDebit("k", 1, strconv.Itoa(number))))
	}
	var result Result
	require.Zero(t, testing.AllocsPerRun(len(batches)-1, func() {
		checkNoError(t, state.ApplyBatch(batches[0], &result, nil))
		batches = batches[1:]
	}))
}

func FuzzFeedRecord(f *testing.F) {
	state, hold := newUpgradedState(f), newHold(1, "3f2b8c1e-9d4a-4c6b-8e2f-1a7d5c9b0e34")
	applyStamped(f, state, DefaultFeedCapacity, newSet("k", "9", time.Hour), newDebit("k", 1, "a"), hold, newSettlement(OpCapture, hold), newDel("k"))
	for _, record := range readFeedRecords(f, state, FeedOldest) {
		f.Add(record.Encoded)
		for size := range record.Encoded {
			require.ErrorIs(f, new(FeedRecord).DecodeRecord(record.ID, record.Encoded[:size]), wire.ErrMalformed)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record := new(FeedRecord); record.DecodeRecord(FeedID{}, encoded) == nil {
			newTestState(t, 1).ApplyFeedRecord(record, nil)
		}
	})
}
