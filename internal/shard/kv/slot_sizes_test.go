package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func TestSampledSlotSizesFollowSkewedKeysInAnyOrder(t *testing.T) {
	for _, keyCount := range []int{0, 100, 400_000} {
		state := NewSeededState(1)
		for index := range keyCount {
			tag := []string{"a", "a", "a", "b"}[index%4]
			applyCommand(t, state, newSet(fmt.Sprintf("{%s}%08d", tag, index), "1", 0))
		}
		var sizes [slot.Count]int64
		for part := range SizeSamplePartCount {
			state.SampleSlotSizes(part, &sizes)
		}
		totalSize, sizeOfA, sizeOfB := state.keys.cells.memoryUsage, sizes[slot.ComputeSlot([]byte("a"))], sizes[slot.ComputeSlot([]byte("b"))]
		require.Equal(t, totalSize, sizeOfA+sizeOfB)
		require.InDelta(t, totalSize/4, sizeOfB, float64(totalSize)/100, "%d keys", keyCount)
		state.Close()
	}
}
