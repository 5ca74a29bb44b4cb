package mover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const outageDuration, keyTTL = 10 * time.Minute, time.Hour

// outageMove moves lowerHalf, which includes the key "b".
type outageMove struct {
	t              *testing.T
	source, target *localShard
	mover          *Mover
	now            time.Duration
}

func (o *outageMove) startMover(exportID uint64) {
	m, err := New(Options{
		Plan: Plan{ID: 2, Slots: lowerHalf}, Source: o.source, Target: o.target, ExportID: exportID, StallTimeout: time.Second, IsCongested: func() bool { return false },
	})
	require.NoError(o.t, err)
	o.t.Cleanup(m.Close)
	o.mover = m
}

// advanceUntil also returns once the move has an outcome.
func (o *outageMove) advanceUntil(shard *localShard, phase kv.MovePhase) (outcome Outcome) {
	for deadline := o.now + time.Minute; outcome == OutcomePending && shard.state.GetSlotStatus().Move.Phase != phase; o.now += retryDelay {
		require.Less(o.t, o.now, deadline)
		outcome, _, _ = o.mover.AdvanceMove(clock.Instant(o.now))
	}
	return outcome
}

// finishMove waits for a phase that no move has.
func (o *outageMove) finishMove() Outcome { return o.advanceUntil(o.source, kv.PhaseFenced) }

// stallSourceClock advances only the target's log time.
func (o *outageMove) stallSourceClock(duration time.Duration) {
	state := o.target.state
	state.AdvanceTime(state.GetTime() + raft.LogTime(duration))
}

// startOutageMove returns after the copy, and a later write of valueSize bytes.
func startOutageMove(t *testing.T, valueSize int) *outageMove {
	o := &outageMove{t: t, source: newAdoptedShard(t, lowerHalf), target: newAdoptedShard(t, nil)}
	o.source.afterOpen = &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("b")}, Values: [][]byte{make([]byte, valueSize)}, TTL: keyTTL}
	o.startMover(1)
	require.Equal(t, OutcomePending, o.advanceUntil(o.target, kv.PhaseFollowing))
	return o
}

func TestMoveIsCancelledIfTheSourceClockMayHaveStalledSinceTheCopy(t *testing.T) {
	for name, test := range map[string]struct {
		valueSize            int
		stallTime, moverTime time.Duration
		isMoverReplaced      bool
		expected             Outcome
	}{
		"failover":                  {kv.MaxRemainderSize + 1, 10 * time.Second, 0, false, OutcomeMoved},
		"effect in a step":          {kv.MaxRemainderSize + 1, outageDuration, 0, false, OutcomeCancelled},
		"effect in the remainder":   {1, outageDuration, outageDuration, false, OutcomeCancelled},
		"new mover and a step":      {kv.MaxRemainderSize + 1, outageDuration, 0, true, OutcomeCancelled},
		"new mover and a remainder": {1, outageDuration, 0, true, OutcomeCancelled},
	} {
		t.Run(name, func(t *testing.T) {
			o := startOutageMove(t, test.valueSize)
			o.stallSourceClock(test.stallTime)
			if o.now += test.moverTime; test.isMoverReplaced {
				o.startMover(2)
			}
			require.Equal(t, test.expected, o.finishMove())
			require.Equal(t, test.expected == OutcomeCancelled, len(o.source.listServedSlots()) > 0)
		})
	}
}
