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

// openSampleHolds opens the holds that logFormatSamples settle and raise.
func openSampleHolds(t testingT, state *State) {
	applyCommand(t, state, newSampleHold("i"))
	applyCommand(t, state, newSampleHold("h"))
}

// FuzzTransaction restores one transaction, whose hash FuzzRestoreChunk could not guess, and uses its request ID.
func FuzzTransaction(f *testing.F) {
	digest := ComputeRequestDigest([]byte("k"), []byte("i"))
	addSeed := func(command *Command) {
		state := newTestState(f, 1)
		applyCommand(f, state, command)
		f.Add(state.encoding)
	}
	addSeed(newSampleHold("i"))
	for _, sample := range logFormatSamples {
		addSeed(&sample.command)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, kind := range []RecordKind{RecordHold, RecordTransaction} {
			state, chunk := newTestState(t, 1), appendKeyRecord([]byte{byte(kind)}, digest[:], encoded, 1, noGeneration)
			if DecodeSnapshotChunk(chunk, func(record Record) error { return state.AddRecord(&record) }) != nil {
				continue
			}
			listDueHolds(state, 1, time.Hour)
			for _, sample := range logFormatSamples {
				applyCommand(t, state, &sample.command)
			}
			checkSnapshotRoundTrip(t, state)
		}
	})
}

func FuzzApply(f *testing.F) {
	f.Add(AppendCommand(nil, newSet("a", "1", time.Second)))
	f.Add(AppendCommand(nil, newDebit("a", 1, "id")))
	for _, sample := range logFormatSamples {
		f.Add(AppendCommand(nil, &sample.command))
	}
	for op := range opLimit {
		f.Add(AppendCommand(nil, &Command{Op: op, Keys: [][]byte{[]byte("a")}, Values: [][]byte{nil}}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state := newTestState(t, 1)
		applyCommand(t, state, newSet("a", "100", time.Minute))
		openSampleHolds(t, state)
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
	openSampleHolds(f, source)
	applyCommand(f, source, newSettlement(OpCapture, 1, "i"))
	f.Add(slices.Concat(takeSnapshot(source)...))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if state := newTestState(t, 1); state.RestoreChunk(chunk) == nil && state.CheckRestored() == nil {
			checkSnapshotRoundTrip(t, state)
		}
	})
}
