package kv

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// testingT is the part of testing.TB that rapid.T also has.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func checkEqual[T comparable](t testingT, name string, expected, actual T) {
	if expected != actual {
		t.Helper()
		t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func checkNoError(t testingT, err error) {
	if err != nil {
		t.Helper()
		t.Fatalf("expected no error, actual %v", err)
	}
}

func checkResult(t testingT, expected, actual Result) {
	if expected.Kind != actual.Kind || expected.Integer != actual.Integer || expected.IsApproved != actual.IsApproved || !bytes.Equal(expected.Value, actual.Value) {
		t.Helper()
		t.Fatalf("result: expected %+v, actual %+v", expected, actual)
	}
}

func checkValue(t testingT, state *State, key, expected string) {
	if actual, found := state.GetValue([]byte(key)); !found || string(actual) != expected {
		t.Helper()
		t.Fatalf("value of %.20q: expected %.20q, actual %.20q (found: %t)", key, expected, actual, found)
	}
}

func applyCommand(t testingT, state *State, command *Command) (result Result) {
	var buffer [128]byte
	checkNoError(t, state.ApplyCommand(AppendCommand(buffer[:0], command), &result))
	return result
}

// formatKey returns a key of 16 bytes.
func formatKey(number int) string { return fmt.Sprintf("card:%011d", number) }

func newSet(key, value string, ttl time.Duration) *Command {
	return &Command{Op: OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte(value)}, TTL: ttl}
}

func newDel(key string) *Command { return &Command{Op: OpDel, Keys: [][]byte{[]byte(key)}} }

func newDebit(key string, amount int64, requestID string) *Command {
	return &Command{Op: OpDebit, Keys: [][]byte{[]byte(key)}, Amount: amount, RequestID: []byte(requestID), Retention: time.Hour}
}

func newApproval(remaining int64) Result {
	return Result{Kind: ResultDecision, IsApproved: true, Integer: remaining}
}

// fillState sets the keys numbered from start to end-1.
func fillState(t testingT, state *State, start, end int, value string, ttl time.Duration) {
	for number := start; number < end; number++ {
		applyCommand(t, state, newSet(formatKey(number), value, ttl))
	}
}

func scanAllKeys(state *State) (keys []string) {
	for cursor := uint64(0); ; {
		if cursor = state.ScanKeys(cursor, 3, func(key []byte) { keys = append(keys, string(key)) }); cursor == 0 {
			slices.Sort(keys)
			return keys
		}
	}
}

func takeSnapshot(state *State) (chunks [][]byte) {
	snapshot := state.BeginSnapshot()
	defer snapshot.Close()
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		chunks = append(chunks, chunk)
	}
	return chunks
}

func restoreState(t testingT, seed uint64, chunks [][]byte) *State {
	state := NewSeededState(seed)
	for _, chunk := range chunks {
		checkNoError(t, state.RestoreChunk(chunk))
	}
	return state
}
