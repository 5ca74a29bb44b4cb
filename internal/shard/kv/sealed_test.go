package kv

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var sealCommand = &Command{Op: OpSealIDs}

func enableSealing(state *State) *State {
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionSealedIDs)
	return state
}

func sealAndWrite(t testing.TB, state *State) {
	checkResult(t, Result{Kind: ResultOK}, applyCommand(t, state, sealCommand))
	require.NoError(t, state.WriteSealedSets())
}

func readCompleteSnapshot(t testing.TB, state *State) (chunks [][]byte) {
	reader := state.OpenReader(1000)
	defer reader.Close()
	for {
		chunk, err := reader.ReadChunk(nil)
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
}

func completePrefetch(state *State, prefetch *Prefetch) {
	for !prefetch.IsReady() {
		for _, read := range state.TakePageReads() {
			read.ReadPage()
			state.CompletePageRead(read)
		}
	}
}

// applyWithPrefetch applies commands as a node does, and returns their results as text.
func applyWithPrefetch(t testing.TB, state *State, now raft.LogTime, commands ...*Command) (results []string) {
	var batch []byte
	for _, command := range commands {
		batch = wire.AppendBytes(batch, AppendCommand(nil, command))
	}
	var prefetch Prefetch
	prefetch.AddBatch(state, batch)
	completePrefetch(state, &prefetch)
	state.AdvanceTime(now)
	state.ResetBlockingReadCount()
	var result Result
	require.NoError(t, state.ApplyBatch(batch, &result, func() {
		results = append(results, fmt.Sprintf("%v %t %d %q %+v", result.Kind, result.IsApproved, result.Integer, result.Value, result.Payment))
	}))
	prefetch.Release()
	require.NoError(t, state.CheckIntegrity())
	require.Zero(t, state.GetSealedStatistics().BlockingReadCount)
	require.Empty(t, state.sealed.lookups.pinned)
	return results
}

// drawIDCommand draws from few keys and IDs, so that most commands repeat, change or conflict with an earlier one.
func drawIDCommand(random *rand.Rand) *Command {
	drawID := func() []byte { return fmt.Append(nil, "id", random.IntN(60)) }
	command := newDebit(fmt.Sprint("card", random.IntN(3)), 1+random.Int64N(2), string(drawID()))
	command.HasExactRetention = true
	switch choice := random.IntN(12); choice {
	case 0:
		command.Op = OpCredit
	case 1, 2, 3, 4:
		command.Op, command.HasExactRetention, command.KeyOptions = OpAuthorize, false, []KeyOption{{}}
		if command.TTL = time.Duration(random.IntN(3)) * 2 * time.Hour; choice > 2 {
			command.TargetID = drawID()
		}
	case 5, 6, 7, 8, 9:
		command.Op, command.HasExactRetention, command.TargetID = []Op{OpCapture, OpVoid, OpVoid, OpExpireHold, OpCapture}[choice-5], false, drawID()
		if command.KeepsHold = random.IntN(2) == 0; random.IntN(3) == 0 {
			command.KeyAccess = KeyAccess{wire.AppendBytes(nil, "card")}
		}
	case 10:
		command.Op, command.HasExactRetention, command.Amount = OpSetLimit, false, 1000
	}
	return command
}

// TestSealingChangesNoResult compares a state that never seals with replicas that seal at the same points, and that
// write their files, restore snapshots and read pages at different times.
func TestSealingChangesNoResult(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		reference, replicas := enableSealing(newTestState(t, 1)), []*State{enableSealing(NewSeededState(2)), enableSealing(NewSeededState(3))}
		now, maxSetCount := raft.LogTime(1), 0
		for step := range 400 {
			commands := []*Command{drawIDCommand(random), drawIDCommand(random), drawIDCommand(random)}
			if step == 0 {
				commands = []*Command{newSet("card0", "1000", 0), newSet("card1", "1000", 0), newSet("card2", "1000", 0)}
			}
			now = now.AddDuration(time.Duration(random.Int64N(int64(3 * time.Minute))))
			expected, sealIndex := applyWithPrefetch(t, reference, now, commands...), random.IntN(20)
			if sealIndex < len(commands) {
				commands = slices.Insert(commands, sealIndex, sealCommand)
			}
			for index, state := range replicas {
				actual := applyWithPrefetch(t, state, now, commands...)
				if len(actual) > len(expected) {
					actual = slices.Delete(actual, sealIndex, sealIndex+1)
				}
				require.Equal(t, expected, actual, "seed %d, step %d", seed, step)
				key, id := commands[len(commands)-1].Keys[0], fmt.Append(nil, "id", random.IntN(60))
				require.Equal(t, reference.GetOutcome(key, id), state.GetOutcome(key, id), "seed %d, step %d", seed, step)
				switch choice := random.IntN(30); {
				case choice == 0:
					replicas[index] = restoreState(t, random.Uint64(), readCompleteSnapshot(t, state))
					replicas[index].version = state.version
					state.Close()
				case choice < 5:
					require.NoError(t, state.WriteSealedSets())
				}
			}
			require.Equal(t, replicas[0].GetHash(), replicas[1].GetHash(), "seed %d, step %d", seed, step)
			maxSetCount = max(maxSetCount, len(replicas[0].sealed.sets))
		}
		require.Greater(t, maxSetCount, 3)
		for _, state := range replicas {
			state.AdvanceTime(now.AddDuration(2*time.Hour + time.Minute))
			require.False(t, state.HasSealedIDs(), "seed %d", seed)
			state.Close()
		}
	}
}

func newSealedDebits(t testing.TB, count int) *State {
	state := enableSealing(newTestState(t, 1))
	for number := range count {
		applyCommand(t, state, newSet(formatKey(number), "100", 0))
		applyCommand(t, state, newDebit(formatKey(number), 1, "first"))
	}
	sealAndWrite(t, state)
	return state
}

func TestSnapshotOnlyNamesSealedIDs(t *testing.T) {
	const count = 5000
	state := newSealedDebits(t, count)
	require.Equal(t, count, state.CountRequestIDs())
	require.Less(t, state.GetSealedStatistics().MemoryBytes, int64(3*count))
	var verifier SnapshotVerifier
	for _, chunk := range takeSnapshot(state) {
		require.NoError(t, verifier.VerifyChunk(chunk))
		require.NoError(t, DecodeSnapshotChunk(chunk, func(record Record) error {
			require.Zero(t, record.CountRequestIDs())
			return nil
		}))
	}
	restored := NewSeededState(2)
	defer restored.Close()
	require.ErrorContains(t, restored.RestoreChunks(takeSnapshot(state), nil), "is missing")
}

func TestOpenSnapshotIsUnaffectedBySeal(t *testing.T) {
	state := newSealedDebits(t, 10)
	hold := newHold(1, "order")
	for _, command := range []*Command{hold, newSettlement(OpCapture, hold), newDebit(formatKey(1), 1, "second")} {
		applyCommand(t, state, command)
	}
	expectedHash, snapshot := state.GetHash(), state.BeginSnapshot()
	sealAndWrite(t, state)
	applyCommand(t, state, newDebit(formatKey(1), 1, "third"))
	restored := NewSeededState(2)
	defer restored.Close()
	restored.SetIDDirectory(state.sealed.directory)
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.NoError(t, restored.RestoreChunk(chunk))
	}
	snapshot.Close()
	require.Equal(t, expectedHash, restored.GetHash())
}

func TestMergedRecordsKeepTheNewestOfEachID(t *testing.T) {
	state, debit := newSealedDebits(t, 300), newDebit(formatKey(7), 1, "first")
	debit.Amount = 1
	applyCommand(t, state, newSettlement(OpVoid, debit))
	sealAndWrite(t, state)
	merged := newTestState(t, 2)
	for _, chunk := range readCompleteSnapshot(t, state) {
		require.NoError(t, DecodeSnapshotChunk(chunk, func(record Record) error { return merged.AddRecord(&record) }))
	}
	require.NoError(t, enableSealing(merged).SealMergedIDs())
	require.Zero(t, merged.GetSealCost())
	require.Equal(t, StatusVoided, getStatus(merged, debit))
	for number := range 300 {
		checkResult(t, newApproval(99), applyCommand(t, merged, newDebit(formatKey(number), 1, "first")))
	}
	checkValue(t, merged, formatKey(7), "100")
}

func TestEveryFlippedBitOfAFileChunkFailsTheRestore(t *testing.T) {
	chunks := readCompleteSnapshot(t, newSealedDebits(t, 3))
	index := slices.IndexFunc(chunks, IsFileChunk)
	frameStart := len(chunks[index]) - 4096
	for bit := 8 * frameStart; bit < 8*(frameStart+200); bit += 3 {
		flipBit(chunks[index], bit)
		restored := NewSeededState(2)
		require.ErrorIs(t, restored.RestoreChunks(chunks, nil), wire.ErrMalformed, "bit %d", bit)
		require.ErrorIs(t, DecodeSnapshotChunk(chunks[index], func(Record) error { return nil }), wire.ErrMalformed, "bit %d", bit)
		restored.Close()
		flipBit(chunks[index], bit)
	}
}

func TestCorruptRecordIsNeverSealedIntoAFile(t *testing.T) {
	state := enableSealing(newTestState(t, 1))
	applyCommand(t, state, newDebit("card", 1, "id"))
	applyCommand(t, state, sealCommand)
	_, encoded := state.sealed.sets[0].tables.requests.readAt(0)
	flipBit(encoded, 3)
	require.True(t, IsMemoryError(state.WriteSealedSets()))
}

func TestPinnedOutcomeNeedsNoPageAfterItsSeal(t *testing.T) {
	state, debit := newSealedDebits(t, 1), newDebit(formatKey(0), 1, "second")
	var prefetch Prefetch
	prefetch.AddOutcome(state, debit.Keys[0], debit.RequestID)
	completePrefetch(state, &prefetch)
	applyCommand(t, state, debit)
	sealAndWrite(t, state)
	require.Equal(t, StatusApproved, getStatus(state, debit))
	require.Zero(t, state.GetSealedStatistics().BlockingReadCount)
}

func TestLargestPaymentIsSealed(t *testing.T) {
	state, value := newSealedDebits(t, 100), strings.Repeat("v", MaxValueSize)
	applyCommand(t, state, newSet("key", value, 0))
	set := newSet("key", "small", 0)
	set.Op, set.RequestID, set.Retention, set.ReturnsPrevious = OpSetOnce, []byte("swap"), time.Hour, true
	applyCommand(t, state, set)
	sealAndWrite(t, state)
	restored := restoreState(t, 2, readCompleteSnapshot(t, state))
	defer restored.Close()
	checkResult(t, Result{Kind: ResultBulk, Value: []byte(value)}, applyCommand(t, restored, set))
}

func TestIDsOfALongHoldDoNotProlongASet(t *testing.T) {
	state, hold, raise := newSealedDebits(t, 1), newHold(1, "hotel"), newHold(1, "raise")
	raise.TargetID = hold.RequestID
	for _, command := range []*Command{hold, raise, newSettlement(OpCapture, hold), newDebit(formatKey(0), 1, "second")} {
		applyCommand(t, state, command)
	}
	sealAndWrite(t, state)
	state.AdvanceTime(raft.LogTime(2 * time.Hour))
	require.False(t, state.HasSealedIDs())
	require.Equal(t, StatusApproved, getStatus(state, raise))
}

// Release 0.5.0 gives the raises of an open hold an expiry time, so they can be sealed before the next change pins them.
func TestSealedRaisesOfAnOpenHoldArePinnedWithoutBlocking(t *testing.T) {
	state, hold := newTestState(t, 1), newHold(1, "hotel")
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionCorrections)
	applyCommand(t, state, hold)
	var raises []*Command
	for number := range maxExtendedRaiseCount + 5 {
		raise := newHold(1, fmt.Sprint("raise", number))
		raise.TargetID, raise.Amount, raises = hold.RequestID, 1, append(raises, raise)
		applyCommand(t, state, raise)
	}
	state.TrackChanges(raft.Position{Term: 1, Index: 2}, raft.FeatureVersionSealedIDs)
	sealAndWrite(t, state)
	capture := newSettlement(OpCapture, hold)
	capture.KeepsHold = true
	applyWithPrefetch(t, state, 0, capture)
	applyWithPrefetch(t, state, 1, newSettlement(OpExpireHold, raises[4]))
	state.AdvanceTime(raft.LogTime(10 * holdDuration))
	require.False(t, state.HasSealedIDs())
	for _, raise := range raises {
		require.Equal(t, StatusApproved, getStatus(state, raise), "%s", raise.RequestID)
	}
}
