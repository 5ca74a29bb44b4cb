package replica

import (
	"bytes"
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

// The key "b" is in a moving slot, and "a" is not.
func startExportingLeader(t *testing.T) *testNode {
	n := startFeedLeader(t)
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1, Slots: slot.NewFullSet()}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepBegin, ID: 2, Slots: slot.Set{{Last: slot.Count / 2}}}))
	return n
}

func (n *testNode) proposeSet(key string, valueSize int, class writepolicy.Class) error {
	write := writepolicy.NewWrite(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{make([]byte, valueSize)}})
	write.Class = class
	return n.ProposeWrite(&write, n)
}

func TestWriteLimitDelaysOnlyItsClassInTheMovingSlots(t *testing.T) {
	n := startExportingLeader(t)
	require.NoError(t, n.LimitMovingWrites(3, MinWriteLimit))
	require.Zero(t, n.slots.writeLimit, "the limit belongs to no export")

	require.NoError(t, n.LimitMovingWrites(2, MinWriteLimit))
	require.NoError(t, n.proposeSet("b", MinWriteLimit, writepolicy.Ordinary))
	require.ErrorIs(t, n.proposeSet("b", 1, writepolicy.Ordinary), ErrPaced)
	require.NoError(t, n.proposeSet("b", 1, writepolicy.Payment))
	for range 3 {
		require.NoError(t, n.proposeSet("a", MinWriteLimit, writepolicy.Ordinary))
	}
	delay := n.runUntil(time.Minute, func() bool { return n.proposeSet("b", 1, writepolicy.Ordinary) == nil })
	require.InDelta(t, time.Second, delay, float64(2*writeLimitBurst))
}

func TestWriteLimitEndsWithTheExportOrWithoutRenewal(t *testing.T) {
	n := startExportingLeader(t)
	startLimit := func() {
		require.NoError(t, n.LimitMovingWrites(2, MinWriteLimit))
		require.NoError(t, n.proposeSet("b", 4*MinWriteLimit, writepolicy.Ordinary))
	}
	startLimit()
	n.runFor(WriteLimitDuration + time.Second)
	for range 2 {
		require.NoError(t, n.proposeSet("b", MinWriteLimit, writepolicy.Ordinary))
	}
	n.runFor(time.Second)
	startLimit()
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepCancel, ID: 2}))
	require.NoError(t, n.proposeSet("b", 1, writepolicy.Ordinary))
}

func TestRunIsProposedAtItsRateAlthoughItExceedsTheWindow(t *testing.T) {
	const stepCount, rate = 200, 8 << 20
	n := startFeedLeader(t)
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1}))
	require.NoError(t, n.applyMoveStep(kv.MoveStep{Kind: kv.StepOpen, ID: 2, Slots: slot.Set{{}}}))
	// Each chunk holds empty groups of requests.
	data := bytes.Repeat([]byte{byte(kv.RecordRequest), 1, 0, 0}, fullBatchSize/4)
	var steps []kv.MoveStep
	for number := range uint64(stepCount) {
		steps = append(steps, kv.MoveStep{Kind: kv.StepChunk, ID: 2, Number: number, Data: data, Rate: rate})
	}
	var results []error
	for range 2 {
		n.ProposeMoveRun(steps, testMaxDataSize, func(isApplied bool, err error) {
			require.Equal(t, err == nil, isApplied)
			results = append(results, err)
		})
	}
	startTime := n.time
	for ; len(results) < 2; n.time = n.time.Add(backgroundStepInterval) {
		require.LessOrEqual(t, n.slots.runPacer.inFlightSize, minStepWindowSize+len(data))
		n.runIteration()
	}
	require.Equal(t, []error{ErrUncertain, nil}, results, "the second run replaces the first")
	require.InEpsilon(t, float64(stepCount*len(data))/rate, n.time.Sub(startTime).Seconds(), 0.1)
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
