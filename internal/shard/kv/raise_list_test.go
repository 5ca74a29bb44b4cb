package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// openHold returns a state at raft.FeatureVersionCorrections with one hold, and a function that raises it by 1.
func openHold(t *testing.T) (state *State, hold *Command, raiseHold func(id string, ttl time.Duration) *Command) {
	state, hold = newTestState(t, 1), newHold(0, "hotel")
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionCorrections)
	applyCommand(t, state, hold)
	return state, hold, func(id string, ttl time.Duration) *Command {
		raise := newHold(0, id)
		raise.TargetID, raise.TTL, raise.Amount = hold.RequestID, ttl, 1
		require.True(t, applyCommand(t, state, raise).IsApproved)
		return raise
	}
}

func TestRaisesAreRememberedAfterLaterRaisesPostponeTheDeadline(t *testing.T) {
	for seed := range uint64(50) {
		state, hold, raiseHold := openHold(t)
		random, deadline := rand.New(rand.NewPCG(seed, 0)), raft.LogTime(holdDuration)
		// An ID that equals its key has another encoding as a link.
		raises := []*Command{raiseHold(string(hold.Keys[0]), 0)}
		for index := range 2 + seed%20 {
			ttl := time.Duration(random.IntN(4)*random.IntN(4)) * holdDuration
			raises, deadline = append(raises, raiseHold(fmt.Sprint("night-", index), ttl)), max(deadline, state.GetTime()+raft.LogTime(ttl))
			state.AdvanceTime(state.GetTime() + raft.LogTime(random.Int64N(int64(deadline-state.GetTime()))))
		}
		state.AdvanceTime(deadline - 1)
		for _, raise := range raises {
			require.EqualValues(t, 1, applyCommand(t, state, newSettlement(OpVoid, raise)).Payment.Released, "seed %d, %s", seed, raise.RequestID)
		}
		applyCommand(t, state, newSettlement(OpCapture, hold))
		for state.CountRequestIDs() > 0 {
			require.Less(t, state.GetTime(), deadline+raft.LogTime(10*holdDuration), "seed %d", seed)
			require.Equal(t, StatusCaptured, getStatus(state, hold), "seed %d: no raise may outlive its hold", seed)
			state.AdvanceTime(state.GetTime() + raft.LogTime(24*time.Hour))
		}
	}
}

func TestPostponingRaisesRewriteABoundedNumberOfRecords(t *testing.T) {
	const raiseCount = 2 * maxExtendedRaiseCount
	state, _, raiseHold := openHold(t)
	for index := range raiseCount {
		state.AdvanceTime(state.GetTime() + raft.LogTime(time.Minute))
		raiseHold(fmt.Sprint(index), holdDuration)
	}
	previousCount := state.GetChangedIDCount()
	require.Less(t, previousCount, int64(3*raiseCount))
	raiseHold("last", 3*holdDuration)
	require.EqualValues(t, maxExtendedRaiseCount+2, state.GetChangedIDCount()-previousCount)
}
