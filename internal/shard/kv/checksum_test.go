package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestReadDetectsEveryBitFlipInARecord(t *testing.T) {
	for _, valueSize := range []int{0, 3, maxSmallValueSize, maxSmallValueSize + 1} {
		state, key := NewSeededState(1), []byte("card")
		t.Cleanup(state.Close)
		applyCommand(t, state, newSet("card", strings.Repeat("1", valueSize), time.Hour))
		lookup := state.keys.findKey(key)
		require.NoError(t, state.CheckIntegrity())
		memory := state.keys.cells.getCell(lookup.cell)
		for bit := range 8 * len(lookup.record.encoded) {
			memory[bit/8] ^= 1 << (bit % 8)
			state.GetValue(key)
			require.Error(t, state.CheckIntegrity(), "value size %d, bit %d", valueSize, bit)
			memory[bit/8] ^= 1 << (bit % 8)
			state.keys.isCorrupt = false
		}
	}
}

func TestCommandsThatUseALargeValueDetectABitFlip(t *testing.T) {
	value, keys := strings.Repeat("1", 2*maxSmallValueSize), [][]byte{[]byte("card")}
	for name, command := range map[string]*Command{
		"SET NX GET": {Op: OpSet, Keys: keys, Values: keys, Condition: ConditionIfAbsent, ReturnsPrevious: true},
		"SET IFEQ":   {Op: OpSet, Keys: keys, Values: keys, Condition: ConditionIfEqual, Expected: []byte(value)},
		"DELIFEQ":    {Op: OpDelIfEq, Keys: keys, Expected: []byte(value)},
		"EXPIRE":     {Op: OpExpire, Keys: keys, TTL: time.Minute},
		"PERSIST":    {Op: OpPersist, Keys: keys},
	} {
		state := NewSeededState(1)
		t.Cleanup(state.Close)
		applyCommand(t, state, newSet("card", value, time.Hour))
		stored, _ := state.GetValue(keys[0])
		require.NoError(t, state.CheckIntegrity())
		stored[maxSmallValueSize] ^= 1
		applyCommand(t, state, command)
		require.Error(t, state.CheckIntegrity(), name)
	}
}

func TestRepeatedDebitDetectsEveryBitFlipInItsRequest(t *testing.T) {
	for bit, bitCount := 0, 1; bit < bitCount; bit++ {
		state := NewSeededState(1)
		applyCommand(t, state, newSet("card", "100", 0))
		applyCommand(t, state, newDebit("card", 60, "id"))
		checkResult(t, newApproval(40), applyCommand(t, state, newDebit("card", 60, "id")))
		require.NoError(t, state.CheckIntegrity())
		_, encoded := state.requests.readAt(0)
		bitCount = 8 * len(encoded)
		encoded[bit/8] ^= 1 << (bit % 8)
		applyCommand(t, state, newDebit("card", 60, "id"))
		require.Error(t, state.CheckIntegrity(), "bit %d", bit)
		state.Close()
	}
}

func TestDataSizeExcludesChecksums(t *testing.T) {
	const keyCount = 2 * maxSmallValueSize
	getRecordSize := func(state *State) int64 {
		spareSize := state.keys.index.computeSpareSize(state.keys.cells.cellCount) + state.requests.index.computeSpareSize(state.requests.live.count)
		return state.GetDataSize() + spareSize - state.keys.index.getMemoryUsage() - state.requests.index.getMemoryUsage() - state.keys.schedule.getMemoryUsage()
	}
	state := NewSeededState(1)
	t.Cleanup(state.Close)
	fillState(t, state, 0, keyCount, strings.Repeat("x", 100), time.Hour)
	var expectedSize int64
	for valueSize := range keyCount {
		key, value := formatKey(valueSize), strings.Repeat("x", valueSize)
		applyCommand(t, state, newSet(key, value, time.Hour))
		applyCommand(t, state, newDebit(key, 1, "id"))
		expectedSize += int64(cellSizes[findSizeClass(len(appendKeyRecord(nil, []byte(key), &keyContents{value: []byte(value), expiry: 1})))])
		expectedSize += int64(len(appendRequest(nil, &request{change: -1})))
	}
	require.Equal(t, expectedSize, getRecordSize(state))
	require.Equal(t, expectedSize, getRecordSize(restoreState(t, 2, takeSnapshot(state))))

	state.AdvanceTime(raft.LogTime(365 * 24 * time.Hour))
	finishMaintenance(state)
	require.Zero(t, getRecordSize(state))
	require.NoError(t, state.CheckIntegrity())
}
