package kv

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// newCorrectedMove returns two shards at raft.FeatureVersionCorrections.
func newCorrectedMove(t *testing.T) testMove {
	move := newTestMove(t)
	move.source.shardVersion, move.target.shardVersion = raft.FeatureVersionCorrections, raft.FeatureVersionCorrections
	return move
}

// chargeNewBalance sets the key "card" to 100, debits 60, and returns the generation.
func chargeNewBalance(shard *testShard, requestID string) Generation {
	shard.runCommand(newSet("card", "100", 0))
	shard.runCommand(newDebit("card", 60, requestID))
	balance, _ := shard.GetBalance([]byte("card"))
	return balance.Generation
}

func voidDebit(shard *testShard, requestID string) (released int64) {
	return shard.runCommand(newSettlement(OpVoid, newDebit("card", 60, requestID))).Payment.Released
}

// With 32 random bits, two of these balances would have the same generation.
func TestBalancesOfOneKeyNeverShareAGeneration(t *testing.T) {
	shard, previous := newCorrectedMove(t).source, noGeneration
	for index := range 1 << 18 {
		generation := chargeNewBalance(shard, fmt.Sprint("debit-", index))
		if generation <= previous {
			t.Fatalf("generation %d follows %d", generation, previous)
		}
		previous = generation
	}
}

// generationPaths holds each way in which the data of move.source, with the writes of change, reaches another state.
var generationPaths = map[string]func(t *testing.T, move testMove, change func()) *State{
	"snapshot": func(t *testing.T, move testMove, change func()) *State {
		change()
		return restoreState(t, 3, takeSnapshot(move.source.State))
	},
	"merged restore": func(t *testing.T, move testMove, change func()) *State {
		change()
		state := NewSeededState(3)
		for _, shard := range []*testShard{move.source, move.target} {
			require.NoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(shard.State)...), func(record Record) error { return state.AddRecord(&record) }))
		}
		return state
	},
	"archive": func(t *testing.T, move testMove, change func()) *State {
		state, cursor := restoreState(t, 3, takeSnapshot(move.source.State)), move.source.GetFeedEnd()
		change()
		for _, record := range readFeedRecords(t, move.source.State, cursor) {
			require.NoError(t, state.ReplayFeedRecord(&record))
		}
		require.Equal(t, move.source.GetHash(), state.GetHash())
		return state
	},
	"chunks of a move": func(_ *testing.T, move testMove, change func()) *State {
		change()
		move.copySlots(everySlot)
		move.transferOwnership()
		return move.target.State
	},
	"effects of a move": func(_ *testing.T, move testMove, change func()) *State {
		move.copySlots(everySlot)
		change()
		move.copyEffects()
		move.transferOwnership()
		return move.target.State
	},
	"remainder of a move": func(_ *testing.T, move testMove, change func()) *State {
		move.copySlots(everySlot)
		change()
		move.transferOwnership()
		return move.target.State
	},
}

func runForEachPath(t *testing.T, test func(t *testing.T, source *testShard, transferData func(change func()) *testShard)) {
	for name, path := range generationPaths {
		t.Run(name, func(t *testing.T) {
			move := newCorrectedMove(t)
			test(t, move.source, func(change func()) *testShard {
				state := path(t, move, change)
				t.Cleanup(state.Close)
				return &testShard{State: state, t: t, shardVersion: raft.FeatureVersionCorrections}
			})
		})
	}
}

func TestGenerationsGrowOnEveryPathOfTheData(t *testing.T) {
	for _, start := range []Generation{4*firstSerialGeneration - 2, math.MaxInt64} {
		runForEachPath(t, func(t *testing.T, source *testShard, transferData func(func()) *testShard) {
			source.observeGeneration(start)
			hold, last := newHold(0, "hotel"), noGeneration
			shard := transferData(func() {
				source.runCommand(hold)
				source.runCommand(newSet("other", "100", 0))
				source.runCommand(newDebit("other", 60, "kept"))
				last = chargeNewBalance(source, "earlier")
				source.runCommand(newDel("card"))
			})
			require.Greater(t, chargeNewBalance(shard, "later"), last)
			require.Zero(t, voidDebit(shard, "earlier"))
			require.EqualValues(t, 60, voidDebit(shard, "later"))
			require.EqualValues(t, 60, shard.runCommand(newSettlement(OpVoid, newDebit("other", 60, "kept"))).Payment.Released)
			require.Equal(t, hold.Amount, shard.runCommand(newSettlement(OpVoid, hold)).Payment.Released)
		})
	}
}

func TestSerialGenerationDiffersFromAnEarlierOneWithItsLowBits(t *testing.T) {
	shard, hold := newTestMove(t).source, newHold(0, "hotel")
	shard.runCommand(hold)
	earlier := chargeNewBalance(shard, "earlier")
	require.False(t, earlier.isSerial())
	require.EqualValues(t, snapshotVersion, takeSnapshot(shard.State)[0][1])

	shard.shardVersion = raft.FeatureVersionCorrections
	shard.observeGeneration(earlier + firstSerialGeneration - 1)
	require.Equal(t, earlier+firstSerialGeneration, chargeNewBalance(shard, "later"))
	require.Equal(t, ResultUntrackedDebit, shard.runCommand(newSettlement(OpVoid, newDebit("card", 60, "earlier"))).Kind)
	balance, _ := shard.GetBalance([]byte("card"))
	require.EqualValues(t, 40, balance.Available)
	require.Equal(t, hold.Amount, shard.runCommand(newSettlement(OpVoid, hold)).Payment.Released)
}

func TestExtendedRecordsNeverMoveToAnOlderFeatureVersion(t *testing.T) {
	move := newTestMove(t)
	move.copySlots(everySlot)
	move.source.shardVersion = raft.FeatureVersionCorrections
	require.False(t, chargeNewBalance(move.source, "during the export").isSerial())
	move.source.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: move.id})
	require.True(t, chargeNewBalance(move.source, "after the export").isSerial())

	move.source.checkStep(ResultOK, MoveStep{Kind: StepBegin, ID: move.id + 1, Slots: everySlot})
	step := move.source.exportSlots(move.id + 1)[0]
	require.Equal(t, raft.FeatureVersionCorrections, GetRequiredVersion(step.AppendCommand(nil)))
	step.LastGeneration = noGeneration
	require.Equal(t, raft.FeatureVersionMoves, GetRequiredVersion(step.AppendCommand(nil)))
}
