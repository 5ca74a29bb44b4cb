package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDataSizeReturnsAfterAPeakOfEveryTable(t *testing.T) {
	state := newUpgradedState(t)
	applyCommand(t, state, newSet("card", "1000000", 0))
	initialSize := state.GetDataSize()
	for index := range 20_000 {
		applyCommand(t, state, newDebit("card", 1, fmt.Sprint(index)))
		hold := newHold(index, "order")
		for option := range hold.KeyOptions {
			hold.KeyOptions[option].InitialTTL = 2 * holdDuration
		}
		applyCommand(t, state, hold)
	}
	state.AdvanceTime(raft.LogTime(holdDuration))
	expireDueHolds(t, state)
	state.AdvanceTime(raft.LogTime(3 * holdDuration))
	state.BeginSweep()
	finishMaintenance(state)
	require.Equal(t, 1, state.CountKeys())
	require.Zero(t, state.CountRequestIDs())
	require.Less(t, state.GetDataSize(), initialSize+1<<10)
}

func TestAdmittedPaymentsNeverExhaustASizeClass(t *testing.T) {
	defer func(original int) { maxCellCount = original }(maxCellCount)
	maxCellCount = 1 << 10
	for _, holdCount := range []int{1, maxCellCount / 2, 2 * maxCellCount} {
		state := newUpgradedState(t)
		for index := 0; index < holdCount && state.HasPaymentCapacity(); index++ {
			hold := newHold(0, fmt.Sprint("order", index))
			hold.Mode = ModeForce
			applyCommand(t, state, hold)
		}
		for index := 0; index < 4*maxCellCount && state.HasPaymentCapacity(); index++ {
			capture := newSettlement(OpCapture, newHold(0, "order0"))
			capture.RequestID, capture.Amount = fmt.Append(nil, index), 0
			require.True(t, state.IsSettlement(AppendCommand(nil, capture)))
			applyCommand(t, state, capture)
		}
		require.False(t, state.HasPaymentCapacity())
		state.AdvanceTime(raft.LogTime(holdDuration))
		expireDueHolds(t, state)
		state.AdvanceTime(raft.LogTime(holdDuration + 2*time.Hour))
		finishMaintenance(state)
		require.True(t, state.HasPaymentCapacity())
	}
}
