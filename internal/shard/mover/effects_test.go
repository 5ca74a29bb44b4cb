package mover

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The slots of these hash tags are in lowerHalf and upperHalf.
const movingTag, stayingTag = "{b}", "{a}"

// bulkLoad writes writeCount new keys to the source during the commit of each step.
type bulkLoad struct {
	tag                   string
	writeCount, valueSize int
	// initialCount is the number of further writes during the first StepChunk.
	initialCount int
	// throttleStepCount is the number of steps for which the source's leader throttles writes. It has a default.
	throttleStepCount int
}

// defaultThrottleStepCount is the number of steps of 1 MiB that fit into one throttling on real nodes with a link delay of 15 ms.
const defaultThrottleStepCount = 4

// loadedMove moves lowerHalf under a bulkLoad. Its source admits no write for throttleStepCount steps after a refused release.
// A real leader throttles for a time instead, and still admits the reserve for small senders.
type loadedMove struct {
	bulkLoad
	t                                *testing.T
	source, target                   *localShard
	keyCount, remainingThrottleCount int
	refusalCount, largestStepSize    int
}

type loadedShard struct {
	*localShard
	move *loadedMove
}

func (s loadedShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	m := s.move
	if step.Kind == kv.StepChunk && step.Number == 0 {
		m.writeKeys(m.initialCount)
	}
	if m.remainingThrottleCount--; m.remainingThrottleCount < 0 && m.source.state.GetSlotPhase(0) == kv.PhaseExporting {
		m.writeKeys(m.writeCount)
	}
	if step.Kind == kv.StepEffects {
		m.largestStepSize = max(m.largestStepSize, len(step.Data))
	}
	if isApplied, err = s.localShard.ProposeStep(step); !isApplied && step.Kind == kv.StepRelease {
		m.refusalCount++
		if stepCount := cmp.Or(m.throttleStepCount, defaultThrottleStepCount); m.remainingThrottleCount <= -stepCount {
			m.remainingThrottleCount = stepCount
		}
	}
	return isApplied, err
}

func (m *loadedMove) writeKeys(count int) {
	for range count {
		command := kv.Command{Op: kv.OpSet, Keys: [][]byte{fmt.Append(nil, m.tag, m.keyCount)}, Values: [][]byte{make([]byte, m.valueSize)}}
		m.keyCount++
		m.source.index++
		m.source.state.TrackChanges(raft.Position{Term: 1, Index: m.source.index}, raft.FeatureVersionMoves)
		batch := wire.AppendBytes(m.source.state.AppendStamp(nil, kv.Stamp{FeedCapacity: m.source.feedCapacity}), kv.AppendCommand(nil, &command))
		require.NoError(m.t, m.source.state.ApplyBatch(batch, new(kv.Result), nil))
	}
}

const maxStepCount = 300

var errStepLimit = errors.New("the move has not ended within maxStepCount steps")

// runLoadedMove returns errStepLimit or the cause of a cancellation, and otherwise checks that the target has every key of the slots.
func runLoadedMove(t *testing.T, load bulkLoad, feedCapacity int64) (*loadedMove, error) {
	move := &loadedMove{bulkLoad: load, t: t, source: newAdoptedShard(t, slot.NewFullSet()), target: newAdoptedShard(t, nil)}
	move.source.feedCapacity = feedCapacity
	m, err := New(Options{
		Plan: Plan{ID: 2, Slots: lowerHalf}, Source: loadedShard{move.source, move}, Target: loadedShard{move.target, move},
		ExportID: 1, StallTimeout: time.Second, IsCongested: func() bool { return false },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, m.Close()) }()
	for stepCount, outcome := 0, OutcomePending; outcome != OutcomeMoved; stepCount++ {
		if stepCount == maxStepCount {
			return move, errStepLimit
		}
		if outcome, _, _ = m.AdvanceMove(clock.Instant(time.Duration(stepCount) * retryDelay)); outcome == OutcomeCancelled {
			return move, m.GetCause()
		}
	}
	for index := range move.keyCount {
		_, found := move.target.state.GetValueSize(fmt.Append(nil, load.tag, index))
		require.Equal(t, load.tag == movingTag, found, "key %d", index)
	}
	return move, nil
}

const defaultFeedCapacity = 32 << 20

func TestMoveEndsUnderBulkLoad(t *testing.T) {
	for name, load := range map[string]bulkLoad{
		"more than a step":              {tag: movingTag, writeCount: 30, valueSize: 1000},
		"more than a remainder":         {tag: movingTag, writeCount: 200, valueSize: 1000},
		"more than the largest step":    {tag: movingTag, writeCount: 1100, valueSize: 1000},
		"values above a remainder":      {tag: movingTag, writeCount: 2, valueSize: 200 << 10},
		"more records than a read":      {tag: stayingTag, writeCount: 2500, valueSize: 1},
		"many records of a moving slot": {tag: movingTag, writeCount: 2500, valueSize: 1},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runLoadedMove(t, load, defaultFeedCapacity)
			require.NoError(t, err)
		})
	}
}

func TestShrinkingBacklogNeedsNoLargeStepAndNoThrottling(t *testing.T) {
	move, err := runLoadedMove(t, bulkLoad{tag: movingTag, writeCount: 5, valueSize: 1000, initialCount: 2000}, defaultFeedCapacity)
	require.NoError(t, err)
	require.LessOrEqual(t, move.largestStepSize, defaultStepSize)
	require.Zero(t, move.refusalCount)
}

// journal/bugs/move-starves-under-bulk-load.md describes the bug. Remove these two tests with their row in docs/known-issues.md.
func TestKnownIssueMoveFailsIfWritesDuringItsCopyExceedTheFeed(t *testing.T) {
	load := bulkLoad{tag: stayingTag, valueSize: 1000, initialCount: 2 * kv.MinFeedCapacity / 1000}
	_, err := runLoadedMove(t, load, defaultFeedCapacity)
	require.NoError(t, err)
	_, err = runLoadedMove(t, load, kv.MinFeedCapacity)
	require.ErrorIs(t, err, kv.ErrFeedTrimmed, "the correct result is nil")
}

// With a lag of 300 ms, the throttling ends within one step.
func TestKnownIssueMoveDoesNotEndIfItsStepsOutlastTheThrottling(t *testing.T) {
	_, err := runLoadedMove(t, bulkLoad{tag: movingTag, writeCount: 1, valueSize: kv.MaxRemainderSize, throttleStepCount: 1}, defaultFeedCapacity)
	require.ErrorIs(t, err, errStepLimit, "the correct result is nil")
}
