package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeValuesAreFreedOneAtATime(t *testing.T) {
	const keyCount = 8
	value := strings.Repeat("v", MaxValueSize)
	for name, newRemoval := range map[string]func(key string) *Command{
		"DEL":    newDel,
		"SET":    func(key string) *Command { return newSet(key, "1", 0) },
		"EXPIRE": func(key string) *Command { return &Command{Op: OpExpire, Keys: [][]byte{[]byte(key)}} },
		"expiry": func(key string) *Command { return newDebit("other", 1, key) },
	} {
		t.Run(name, func(t *testing.T) {
			state := newTestState(t, 1)
			fillState(t, state, 0, keyCount, value, time.Second)
			cells := &state.keys.cells.arrays[len(state.keys.cells.arrays)-1]
			snapshot, expectedHash := state.BeginSnapshot(), state.GetHash()
			if name == "expiry" {
				advanceBy(state, time.Second)
			}
			for number := range keyCount {
				applyCommand(t, state, newRemoval(formatKey(number)))
			}
			require.Zero(t, snapshot.GetRetainedSize())
			require.Less(t, state.GetMemoryUsage(), int64(MaxValueSize))
			for expectedCount := keyCount; expectedCount > 0; expectedCount-- {
				require.Equal(t, expectedCount, cells.cellCount)
				require.Equal(t, expectedCount > 1, state.RunMaintenance())
			}
			restored := restoreState(t, 2, finishSnapshot(snapshot))
			defer restored.Close()
			require.Equal(t, expectedHash, restored.GetHash())
		})
	}
}
