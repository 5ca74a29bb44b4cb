package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testMaxDataSize = 1 << 30

func (n *testNode) applyMoveStep(step kv.MoveStep) error {
	isDone := false
	err := n.ProposeMoveStep(step, testMaxDataSize, func(isApplied bool, err error) {
		require.NoError(n.t, err)
		require.True(n.t, isApplied)
		isDone = true
	})
	n.runUntil(time.Second, func() bool { return isDone || err != nil })
	return err
}

func TestImportNeedsAndReservesMemory(t *testing.T) {
	n := startFeedLeader(t)
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1}))
	open := kv.MoveStep{Kind: kv.StepOpen, ID: 2, Slots: slot.Set{{}}, ReservedSize: testMaxDataSize + 1}
	require.ErrorIs(t, n.applyMoveStep(open), ErrImportTooLarge)

	open.ReservedSize = testMaxDataSize / 2
	n.SetMemoryLimits([]MemoryLimit{{Name: "host", TotalSize: 8 << 30, AvailableSize: 900 << 20}})
	require.NoError(t, n.CheckMachineMemory())
	require.ErrorIs(t, n.applyMoveStep(open), ErrImportTooLarge)

	n.SetMemoryLimits([]MemoryLimit{{Name: "host", TotalSize: 8 << 30, AvailableSize: 2 << 30}})
	require.NoError(t, n.applyMoveStep(open))
	require.Equal(t, open.ReservedSize, n.state.GetDataSize())
	require.Greater(t, n.state.GetSlotStatus().Move.TimeOffset, n.state.GetTime()+raft.LogTime(n.options.Timing.ComputeMaxLogTimeGain()))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepDiscard, ID: 2}))
	require.Zero(t, n.state.GetDataSize())
}
