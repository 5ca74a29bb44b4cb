package mover

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Package sim runs moves and reassignments under faults. These tests cover what its runs do not contain.

var lowerHalf, upperHalf = slot.Set{{Last: slot.Count/2 - 1}}, slot.Set{{First: slot.Count / 2, Last: slot.Count - 1}}

// localShard is a Source and a Target of one state. It is also its Export.
type localShard struct {
	// Only the first half of the run of chunks with the number failingChunkRun is applied.
	chunkRunCount, failingChunkRun int
	state                          *kv.State
	index                          raft.Index
	export                         *kv.SlotExport
	isFull                         bool
	// feedCapacity applies from the next entry on.
	feedCapacity int64
	// afterOpen, unless nil, is applied once an export has begun.
	afterOpen *kv.Command
}

func newLocalShard(t *testing.T) *localShard {
	s := &localShard{state: kv.NewSeededState(1), feedCapacity: kv.MinFeedCapacity}
	t.Cleanup(s.state.Close)
	return s
}

func newAdoptedShard(t *testing.T, slots slot.Set) *localShard {
	s := newLocalShard(t)
	_, err := s.ProposeStep(kv.MoveStep{Kind: kv.StepAdopt, ID: 1, Slots: slots})
	require.NoError(t, err)
	return s
}

func (s *localShard) ReadStatus() (Status, error) { return NewStatus(s.state), nil }

func (s *localShard) applyCommand(encoded []byte) (result kv.Result, err error) {
	s.index++
	s.state.TrackChanges(raft.Position{Term: 1, Index: s.index}, raft.FeatureVersionMoveTail)
	err = s.state.ApplyBatch(wire.AppendBytes(s.state.AppendStamp(nil, kv.Stamp{FeedCapacity: s.feedCapacity}), encoded), &result, nil)
	return result, err
}

func (s *localShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	if s.isFull && step.Kind == kv.StepChunk {
		return false, replica.ErrImportTooLarge
	}
	result, err := s.applyCommand(step.AppendCommand(nil))
	return result.Kind == kv.ResultOK, err
}

func (s *localShard) ProposeRun(steps []kv.MoveStep) (isApplied bool, err error) {
	s.chunkRunCount++
	for index := 0; index < len(steps) && err == nil; index++ {
		if s.chunkRunCount == s.failingChunkRun && index == len(steps)/2 {
			return false, errors.New("the leader has failed")
		}
		isApplied, err = s.ProposeStep(steps[index])
	}
	return isApplied, err
}

func (s *localShard) OpenExport(id kv.MoveID, stepSize int) (_ Export, openStep kv.MoveStep, err error) {
	if s.export, openStep, err = s.state.BeginSlotExport(id, stepSize); err == nil && s.afterOpen != nil {
		_, err = s.applyCommand(kv.AppendCommand(nil, s.afterOpen))
	}
	return s, openStep, err
}

// ReadBatch joins the parts of a scan, as a node does.
func (s *localShard) ReadBatch(maxSize int) (batch kv.ExportBatch, err error) {
	for steps := batch.Steps; ; steps = batch.Steps {
		batch, err = s.state.ReadSlotExport(s.export, maxSize-measureSteps(steps))
		isLast := len(batch.Steps) == 0 || batch.Steps[0].Kind == kv.StepEffects || batch.Steps[len(batch.Steps)-1].IsLast
		if batch.Steps = append(steps, batch.Steps...); isLast {
			return batch, err
		}
	}
}

func (s *localShard) Close() { s.state.EndSlotExport(s.export) }

func (*localShard) LimitWrites(kv.MoveID, int64) error { return nil }

func (s *localShard) listServedSlots() slot.Set {
	return new(s.state.GetSlotStatus()).ListSlots(kv.SlotServed)
}

// runMove moves lowerHalf, and returns nil or the cause of the cancellation.
func runMove(t *testing.T, id kv.MoveID, source, target *localShard) error {
	m, err := New(Options{
		Plan: Plan{ID: id, Slots: lowerHalf}, Source: source, Target: target, ExportID: 1, StallTimeout: time.Second, IsCongested: func() bool { return false },
	})
	require.NoError(t, err)
	defer m.Close()
	for now := time.Duration(0); ; now += retryDelay {
		require.Less(t, now, time.Minute)
		switch outcome, _, _ := m.AdvanceMove(clock.Instant(now)); outcome {
		case OutcomePending:
		case OutcomeMoved:
			return nil
		default:
			return m.GetCause()
		}
	}
}

func TestCancelledMoveNamesItsCauseAndKeepsTheSource(t *testing.T) {
	source, target := newAdoptedShard(t, lowerHalf), newAdoptedShard(t, nil)
	target.isFull = true
	require.ErrorIs(t, runMove(t, 2, source, target), replica.ErrImportTooLarge)
	target.isFull = false
	require.ErrorIs(t, runMove(t, 2, source, target), ErrSuperseded)
	lastIndex := target.index
	require.ErrorIs(t, runMove(t, 3, source, target), ErrStalled, "no leader purges the discarded copy")
	require.Equal(t, lastIndex+1, target.index, "a waiting mover writes no entries")
	require.Equal(t, lowerHalf, source.listServedSlots())
	require.NoError(t, runMove(t, 4, source, newAdoptedShard(t, nil)))
}

func TestSlotMovesIfItsLastWriteExceedsTheRemainder(t *testing.T) {
	key, value := []byte("b"), make([]byte, kv.MaxRemainderSize+1)
	source, target := newAdoptedShard(t, lowerHalf), newAdoptedShard(t, nil)
	source.afterOpen = &kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{value}}
	require.NoError(t, runMove(t, 2, source, target))
	size, _ := target.state.GetValueSize(key)
	require.Equal(t, len(value), size)
}

func TestCopyNeedsFewRoundTripsAndContinuesAfterAPartialRun(t *testing.T) {
	const keyCount, valueSize = 400, defaultStepSize / 2 // Each key fills a chunk.
	source, target := newAdoptedShard(t, lowerHalf), newAdoptedShard(t, nil)
	target.failingChunkRun = 8
	for index := range keyCount {
		command := kv.Command{Op: kv.OpSet, Keys: [][]byte{fmt.Append(nil, "{b}", index)}, Values: [][]byte{make([]byte, valueSize)}}
		require.NoError(t, source.state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	}
	require.NoError(t, runMove(t, 2, source, target))
	require.Equal(t, keyCount, target.state.CountKeys())
	require.Greater(t, target.chunkRunCount, target.failingChunkRun)
	require.Less(t, target.chunkRunCount, keyCount/10)
}

func TestPlanWithoutSlotsIsRefused(t *testing.T) {
	_, err := New(Options{Plan: Plan{ID: 2}})
	require.ErrorContains(t, err, "0 slot ranges")
}

func TestRestoredCopyRanksLastAndMissingSlotsNeedConsent(t *testing.T) {
	restored, owner := newLocalShard(t), newAdoptedShard(t, lowerHalf)
	lastSlot := slot.Set{{First: slot.Count - 1, Last: slot.Count - 1}}
	plan := Reassignment{ID: 2, Participants: []Participant{{Shard: restored, RestoredSlots: slot.Set{{Last: slot.Count - 2}}}, {Shard: owner}}}
	runPlan := func() (err error) {
		for isComplete := false; !isComplete && err == nil; {
			isComplete, err = plan.AdvanceReassignment()
		}
		return err
	}
	require.Equal(t, &MissingSlotsError{lastSlot}, runPlan())
	require.Empty(t, restored.listServedSlots())

	plan.ID, plan.Participants[0].EmptySlots = 3, lastSlot
	require.NoError(t, runPlan())
	require.Equal(t, upperHalf, restored.listServedSlots())
	require.Equal(t, lowerHalf, owner.listServedSlots())
}

func TestRestoredCopyIsSelectedOnlyWithAHigherVersion(t *testing.T) {
	const recoveredVersion = 3
	for _, restoredVersion := range []uint64{0, recoveredVersion - 1, recoveredVersion, recoveredVersion + 1} {
		for restoredIndex := range 2 {
			shards, plan := []*localShard{newLocalShard(t), newLocalShard(t)}, Reassignment{ID: 9}
			for index, shard := range shards {
				participant, claim := Participant{Shard: shard}, slot.Claim{Version: recoveredVersion, Slots: slot.NewFullSet()}
				if index == restoredIndex {
					participant.RecordedSlots, claim.Version = claim.Slots, restoredVersion
				}
				shard.state.DisableRestoredSlots(claim.Slots, []slot.Claim{claim})
				plan.Participants = append(plan.Participants, participant)
			}
			for isComplete := false; !isComplete; {
				var err error
				isComplete, err = plan.AdvanceReassignment()
				require.NoError(t, err)
			}
			require.Equal(t, restoredVersion > recoveredVersion, len(shards[restoredIndex].listServedSlots()) > 0, "version %d at index %d", restoredVersion, restoredIndex)
		}
	}
}
