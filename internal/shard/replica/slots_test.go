package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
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

// startExportingLeader returns a source whose feed has more effects from position 0 on than a release can store.
func startExportingLeader(t *testing.T) *testNode {
	n := startFeedLeader(t)
	n.options.FeedCapacity = 8 * kv.MaxRemainderSize
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1, Slots: slot.NewFullSet()}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepBegin, ID: 2, Slots: slot.Set{{Last: slot.Count / 2}}}))
	command := kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("b")}, Values: [][]byte{make([]byte, kv.MaxRemainderSize+1)}}
	require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
	n.runFor(time.Second)
	return n
}

func (n *testNode) proposeRefusedRelease(id kv.MoveID) {
	isDone := false
	require.NoError(n.t, n.ProposeMoveStep(kv.MoveStep{Kind: kv.StepRelease, ID: id}, testMaxDataSize, func(isApplied bool, err error) {
		require.NoError(n.t, err)
		require.False(n.t, isApplied)
		isDone = true
	}))
	n.runUntil(time.Second, func() bool { return isDone })
}

func (n *testNode) proposeWriteAfter(precedingSize int) error {
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpDel, Keys: [][]byte{[]byte("a")}})
	return n.ProposeWrite(&writepolicy.Write{Command: command, PrecedingSize: precedingSize}, n)
}

func TestRefusedReleaseThrottlesBulkSendersForALimitedTime(t *testing.T) {
	n := startExportingLeader(t)
	n.proposeRefusedRelease(3)
	require.NoError(t, n.proposeWriteAfter(smallSenderSize), "the release belongs to no export")

	n.proposeRefusedRelease(2)
	require.ErrorIs(t, n.proposeWriteAfter(smallSenderSize), ErrThrottled)
	require.NoError(t, n.proposeWriteAfter(0), "a small sender")
	duration := n.runUntil(time.Minute, func() bool { return n.proposeWriteAfter(smallSenderSize) == nil })
	require.Equal(t, throttleLatencyFactor*n.getTargetLatency(), duration)

	n.proposeRefusedRelease(2)
	require.NoError(t, n.proposeWriteAfter(smallSenderSize), "directly after a throttling")
	n.runFor(duration)
	n.proposeRefusedRelease(2)
	require.ErrorIs(t, n.proposeWriteAfter(smallSenderSize), ErrThrottled)
}

func TestThrottlingEndsWithTheExport(t *testing.T) {
	for _, kind := range []kv.StepKind{kv.StepRelease, kv.StepCancel} {
		n := startExportingLeader(t)
		n.proposeRefusedRelease(2)
		require.ErrorIs(t, n.proposeWriteAfter(smallSenderSize), ErrThrottled)
		end, err := n.state.ReadMoveEffects(2, kv.EffectPosition{}, kv.MaxValueSize)
		require.NoError(t, err)
		require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kind, ID: 2, Position: end.NextPosition}))
		require.Less(t, n.time, n.slots.throttleEndTime)
		require.NoError(t, n.proposeWriteAfter(smallSenderSize))
	}
}

// journal/bugs/move-starves-under-bulk-load.md describes the bug. Remove this test with its row in docs/known-issues.md.
func TestKnownIssueThrottlingForAMoveDelaysWritesOfOtherSlots(t *testing.T) {
	// Each bulk sender has no write in flight, so its next one uses the reserve.
	bulkWrite := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("b")}, Values: [][]byte{make([]byte, smallSenderSize/2)}})
	measureWriteDelay := func(isReleaseRefused bool) time.Duration {
		n := startExportingLeader(t)
		if isReleaseRefused {
			n.proposeRefusedRelease(2)
		}
		for range 4 * reserveSize / len(bulkWrite) {
			if err := n.ProposeCommand(bulkWrite, n); err != nil {
				require.ErrorIs(t, err, ErrThrottled)
			}
			n.runUntil(time.Second, func() bool { return n.writes.waiters.GetLength() == 0 })
		}
		return n.runUntil(time.Minute, func() bool { return n.proposeWriteAfter(0) == nil })
	}
	require.Zero(t, measureWriteDelay(false))
	require.Positive(t, measureWriteDelay(true), "the correct delay is 0")
}

func TestPurgeOverlapsItsStepsWhileCommitsAreSlow(t *testing.T) {
	const keyCount, commitDuration = 40_000, 200 * time.Millisecond
	n := startFeedLeader(t)
	n.writeExpiringKeys(keyCount, time.Hour)
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1, Slots: slot.NewFullSet()}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepBegin, ID: 2, Slots: slot.NewFullSet()}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepRelease, ID: 2, Position: kv.EffectPosition{RecordCount: n.state.GetFeedStatus().RecordCount}}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepFinish, ID: 2}))
	n.jobDuration = commitDuration
	startTime, stepCount := n.time, keyCount*len("session:12345")/purgeStepSize
	for ; n.state.NeedsPurge(); n.time = n.time.Add(backgroundStepInterval) {
		require.Less(t, n.time.Sub(startTime), time.Duration(stepCount/2)*commitDuration)
		n.runIteration()
	}
	require.Zero(t, n.state.CountKeys())
}
