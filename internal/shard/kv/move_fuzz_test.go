package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzMoveData passes a chunk, effects and a purge to the target of a move. Its served key must not change,
// and its snapshot must remain restorable.
func FuzzMoveData(f *testing.F) {
	source := newTestShard(f, newUpgradedState(f), everySlot)
	hold := newHold(1, "hold")
	slots := getKeySlots(string(hold.Keys[0]))
	runTraffic := func(requestID string) {
		key := string(hold.Keys[0])
		for _, command := range []*Command{newSet(key, "9", time.Hour), newDebit(key, 1, requestID), newHold(1, "hold"+requestID)} {
			source.runCommand(command)
		}
	}
	runTraffic("a")
	source.checkStep(ResultOK, MoveStep{Kind: StepBegin, ID: 2, Slots: slots})
	steps := source.exportSlots(2)
	open, chunk := steps[0], steps[1]
	runTraffic("b")
	effects, err := source.ReadMoveEffects(2, open.Position, 1<<10)
	require.NoError(f, err)
	require.True(f, chunk.IsLast && effects.IsLast)
	f.Add(chunk.Data, effects.Data, []byte{byte(RecordKey), 1, 'k'})
	f.Fuzz(func(t *testing.T, chunkData, effectData, purgeData []byte) {
		if len(chunkData)+len(effectData)+len(purgeData) > MaxCommandSize/2 {
			return
		}
		target := newTestShard(t, newTestState(t, 2), getKeySlots("kept"))
		target.runCommand(newSet("kept", "1", 0))
		chunk, effects := chunk, effects
		chunk.Data, effects.Data = chunkData, effectData
		for _, step := range []MoveStep{open, chunk, effects, {Kind: StepDiscard, ID: 2}, {Kind: StepPurge, Data: purgeData}} {
			target.applyEncoded(step.AppendCommand(nil))
			checkValue(t, target.State, "kept", "1")
			restored := restoreState(t, 3, takeSnapshot(target.State))
			checkEqual(t, "hash", target.GetHash(), restored.GetHash())
			restored.Close()
		}
	})
}

// FuzzRestoreNewRecords is FuzzRestoreChunk for a snapshot with payments, a feed and a slot table.
func FuzzRestoreNewRecords(f *testing.F) {
	source := newTestShard(f, newUpgradedState(f), everySlot)
	for _, command := range []*Command{newSet("k", "9", time.Hour), newDebit("k", 1, "a"), newHold(1, "hold")} {
		source.runCommand(command)
	}
	f.Add(slices.Concat(takeSnapshot(source.State)...))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		_, _ = FindSnapshotSlots(chunk) // It must not panic.
		if state := newTestState(t, 1); state.RestoreChunk(chunk) == nil && state.CheckRestored() == nil {
			restored := restoreState(t, 2, takeSnapshot(state))
			defer restored.Close()
			checkEqual(t, "hash", state.GetHash(), restored.GetHash())
		}
	})
}
