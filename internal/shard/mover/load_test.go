package mover

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The slots of these hash tags are in lowerHalf and upperHalf.
const movingTag, stayingTag = "{b}", "{a}"

// bulkLoad writes values to the source at rate bytes a second, during the commit of each step.
type bulkLoad struct {
	tag             string
	rate, valueSize int
	// storedSize bytes of the moving slots precede the move.
	storedSize int
	commitTime time.Duration
}

// loadedMove moves lowerHalf under a bulkLoad, with the smallest feed. Its source limits writes as a leader does.
type loadedMove struct {
	bulkLoad
	t              *testing.T
	source, target *localShard
	now, writeTime time.Duration
	writeCount     int
	// limit is the last argument of LimitWrites.
	limit int64
}

type loadedShard struct {
	*localShard
	move *loadedMove
}

func (s loadedShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	s.move.advanceTime(s.move.commitTime)
	return s.localShard.ProposeStep(step)
}

func (s loadedShard) ProposeRun(steps []kv.MoveStep) (isApplied bool, err error) {
	s.move.advanceTime(s.move.commitTime + time.Duration(measureSteps(steps))*time.Second/time.Duration(steps[0].Rate))
	return s.localShard.ProposeRun(steps)
}

func (s loadedShard) LimitWrites(_ kv.MoveID, rate int64) error {
	s.move.limit = rate
	return nil
}

// loadKeyCount keys are overwritten in turn.
const loadKeyCount = 16

func (m *loadedMove) advanceTime(duration time.Duration) {
	rate := time.Duration(m.rate)
	if m.limit > 0 && m.tag == movingTag {
		rate = min(rate, time.Duration(m.limit))
	}
	for m.now += duration; m.writeTime < m.now && m.source.state.GetSlotPhase(0) == kv.PhaseExporting; m.writeCount++ {
		m.writeKey(fmt.Sprint(m.tag, m.writeCount%loadKeyCount), fmt.Appendf(nil, "%-*d", m.valueSize, m.writeCount))
		m.writeTime += min(time.Duration(m.valueSize)*time.Second/rate, replica.WriteLimitDuration)
	}
	m.writeTime = max(m.writeTime, m.now)
}

func (m *loadedMove) writeKey(key string, value []byte) {
	_, err := m.source.applyCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{value}}))
	require.NoError(m.t, err)
}

// runLoadedMove checks that the first attempt ends, and that the target has the last value of each key.
func runLoadedMove(t *testing.T, load bulkLoad) *loadedMove {
	const storedValueSize = 4 << 10
	move := &loadedMove{bulkLoad: load, t: t, source: newAdoptedShard(t, slot.NewFullSet()), target: newAdoptedShard(t, nil)}
	for index := range load.storedSize / storedValueSize {
		move.writeKey(fmt.Sprint(movingTag, "stored", index), make([]byte, storedValueSize))
	}
	m, err := New(Options{
		Plan: Plan{ID: 2, Slots: lowerHalf}, Source: loadedShard{move.source, move}, Target: loadedShard{move.target, move},
		ExportID: 1, StallTimeout: 25 * time.Second, IsCongested: func() bool { return true },
	})
	require.NoError(t, err)
	defer m.Close()
	var delay time.Duration
	for outcome := OutcomePending; outcome != OutcomeMoved; move.advanceTime(delay) {
		require.Less(t, move.now, 3*time.Minute)
		outcome, delay, _ = m.AdvanceMove(clock.Instant(move.now))
		require.NotEqual(t, OutcomeCancelled, outcome, m.GetCause())
	}
	for index := range min(move.writeCount, loadKeyCount) {
		key := fmt.Append(nil, load.tag, index)
		expected, _ := move.source.state.GetValue(key)
		actual, found := move.target.state.GetValue(key)
		require.Equal(t, load.tag == movingTag, found)
		require.True(t, !found || string(expected) == string(actual), "key %d", index)
	}
	return move
}

func TestMoveEndsUnderBulkLoadOnItsSlots(t *testing.T) {
	for name, load := range map[string]bulkLoad{
		"faster than any move":             {rate: 2 * maxRate, valueSize: 10_000, commitTime: 4 * time.Millisecond},
		"slow commits":                     {rate: 2 << 20, valueSize: 1000, commitTime: 1200 * time.Millisecond},
		"values above a remainder":         {rate: 8 << 20, valueSize: 200 << 10, commitTime: 100 * time.Millisecond},
		"slow commits of such values":      {rate: 1 << 20, valueSize: 900 << 10, commitTime: 1200 * time.Millisecond},
		"a copy that outlasts the backlog": {rate: 20 << 20, valueSize: 20_000, storedSize: 16 << 20, commitTime: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			load.tag = movingTag
			require.Positive(t, runLoadedMove(t, load).limit)
		})
	}
}

func TestMoveLimitsNoWriteThatItCanFollow(t *testing.T) {
	for name, load := range map[string]bulkLoad{
		"many records of other slots": {tag: stayingTag, rate: 50_000, valueSize: 10, commitTime: time.Second},
		"other slots wrap the feed":   {tag: stayingTag, rate: 20 << 20, valueSize: 20_000, storedSize: 1 << 20, commitTime: 100 * time.Millisecond},
		"a backlog that shrinks":      {tag: movingTag, rate: 500 << 10, valueSize: 1000, storedSize: 2 << 20, commitTime: 4 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			move := runLoadedMove(t, load)
			require.Greater(t, move.writeCount*load.valueSize, kv.MinFeedCapacity)
			require.Zero(t, move.limit)
		})
	}
}
