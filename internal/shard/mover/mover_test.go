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

// localShard is a Shard of one state. It is also the ChunkReader of its snapshot.
type localShard struct {
	// Only the first half of the run of chunks with the number failingChunkRun is applied.
	chunkRunCount, failingChunkRun int
	state                          *kv.State
	index                          raft.Index
	snapshot                       *kv.Snapshot
	isFull                         bool
	reportedTimestamp              kv.Timestamp
	// feedCapacity applies from the next entry on.
	feedCapacity int64
	// afterSnapshot, unless nil, is applied once a snapshot has begun.
	afterSnapshot *kv.Command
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

func (s *localShard) ReadStatus() (Status, error) {
	status := NewStatus(s.state)
	status.Timestamp = s.reportedTimestamp
	return status, nil
}

func (s *localShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	if s.isFull && step.Kind == kv.StepChunk {
		return false, replica.ErrImportTooLarge
	}
	s.index++
	s.state.TrackChanges(raft.Position{Term: 1, Index: s.index}, raft.FeatureVersionMoves)
	var result kv.Result
	err = s.state.ApplyBatch(wire.AppendBytes(s.state.AppendStamp(nil, kv.Stamp{FeedCapacity: s.feedCapacity}), step.AppendCommand(nil)), &result, nil)
	return result.Kind == kv.ResultOK, err
}

func (s *localShard) ProposeChunks(steps []kv.MoveStep) (isApplied bool, err error) {
	s.chunkRunCount++
	for index := 0; index < len(steps) && err == nil; index++ {
		if s.chunkRunCount == s.failingChunkRun && index == len(steps)/2 {
			return false, errors.New("the leader has failed")
		}
		isApplied, err = s.ProposeStep(steps[index])
	}
	return isApplied, err
}

func (s *localShard) OpenSnapshot() (ChunkReader, error) {
	if s.snapshot = s.state.BeginSnapshot(); s.afterSnapshot != nil {
		return s, s.state.ApplyCommand(kv.AppendCommand(nil, s.afterSnapshot), new(kv.Result))
	}
	return s, nil
}

func (s *localShard) ReadChunk(buffer []byte) ([]byte, error) {
	buffer, _ = s.snapshot.AppendChunk(buffer[:0])
	return buffer, nil
}

func (s *localShard) Close() error {
	s.snapshot.Close()
	return nil
}

func (s *localShard) ReadEffects(id kv.MoveID, position kv.EffectPosition, maxSize int) (kv.MoveStep, error) {
	return s.state.ReadMoveEffects(id, position, maxSize)
}

func (s *localShard) listServedSlots() slot.Set {
	return new(s.state.GetSlotStatus()).ListSlots(kv.SlotServed)
}

// runMove moves lowerHalf, and returns nil or the cause of the cancellation.
func runMove(t *testing.T, id kv.MoveID, source, target *localShard) error {
	m, err := New(Options{
		Plan: Plan{ID: id, Slots: lowerHalf}, Source: source, Target: target, ExportID: 1, StallTimeout: time.Second, IsCongested: func() bool { return false },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, m.Close()) }()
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
	source.afterSnapshot = &kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{value}}
	require.NoError(t, runMove(t, 2, source, target))
	size, _ := target.state.GetValueSize(key)
	require.Equal(t, len(value), size)
}

func TestCopyNeedsFewRoundTripsAndContinuesAfterAPartialRun(t *testing.T) {
	const keyCount, valueSize = 400, defaultStepSize / 2 // Each key fills a chunk.
	for _, timestamp := range []kv.Timestamp{0, 1} {
		source, target := newAdoptedShard(t, lowerHalf), newAdoptedShard(t, nil)
		target.reportedTimestamp, target.failingChunkRun = timestamp, 10
		for index := range keyCount {
			command := kv.Command{Op: kv.OpSet, Keys: [][]byte{fmt.Append(nil, "{b}", index)}, Values: [][]byte{make([]byte, valueSize)}}
			require.NoError(t, source.state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
		}
		require.NoError(t, runMove(t, 2, source, target))
		require.Equal(t, keyCount, target.state.CountKeys())
		if timestamp == 0 {
			require.Zero(t, target.chunkRunCount, "the previous release takes no runs of chunks")
		} else {
			require.Greater(t, target.chunkRunCount, target.failingChunkRun)
			require.Less(t, target.chunkRunCount, keyCount/5)
		}
	}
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
