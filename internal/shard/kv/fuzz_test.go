package kv

import (
	"slices"
	"testing"
	"time"
)

func checkSnapshotRoundTrip(t *testing.T, state *State) {
	restored := restoreState(t, 2, takeSnapshot(state))
	defer restored.Close()
	checkEqual(t, "hash", state.GetHash(), restored.GetHash())
	checkEqual(t, "key count", len(scanAllKeys(state)), restored.CountKeys())
}

func FuzzApply(f *testing.F) {
	f.Add(AppendCommand(nil, newSet("a", "1", time.Second)))
	f.Add(AppendCommand(nil, newDebit("a", 1, "id")))
	for op := range opLimit {
		f.Add(AppendCommand(nil, &Command{Op: op, Keys: [][]byte{[]byte("a")}, Values: [][]byte{nil}}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state := newTestState(t, 1)
		applyCommand(t, state, newSet("a", "100", time.Minute))
		oldHash := state.GetHash()
		var result Result
		if err := state.ApplyCommand(encoded, &result); err != nil || result.Kind == ResultInvalid {
			checkEqual(t, "hash", oldHash, state.GetHash())
		}
		checkSnapshotRoundTrip(t, state)
	})
}

func FuzzRestoreChunk(f *testing.F) {
	source := newTestState(f, 1)
	applyCommand(f, source, newSet("a", "100", time.Minute))
	applyCommand(f, source, newSet("b", "", 0))
	applyCommand(f, source, newDebit("a", 1, "id"))
	f.Add(slices.Concat(takeSnapshot(source)...))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if state := newTestState(t, 1); state.RestoreChunk(chunk) == nil && state.CheckRestored() == nil {
			checkSnapshotRoundTrip(t, state)
		}
	})
}
