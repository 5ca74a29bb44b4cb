package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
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
	require.EqualValues(t, maxExtendedRaiseCount+3, state.GetChangedIDCount()-previousCount, "those, the cursor, the raise and the hold")
}

// runExpiryPasses makes the passes of a leader until no hold is due, and checks the work of each command.
func runExpiryPasses(t *testing.T, shard *testShard) {
	for commands := []*Command{nil}; len(commands) > 0; {
		commands = commands[:0]
		for shard.VisitDueHolds(shard.GetTime(), func(key, id []byte, _ raft.LogTime) {
			commands = append(commands, &Command{Op: OpExpireHold, Keys: [][]byte{bytes.Clone(key)}, TargetID: bytes.Clone(id), Retention: time.Hour})
		}) {
		}
		for _, command := range commands {
			previousCount := shard.GetChangedIDCount()
			shard.runCommand(command)
			require.LessOrEqual(t, shard.GetChangedIDCount()-previousCount, int64(maxExtendedRaiseCount+2))
		}
	}
}

func TestEveryRaiseOfALongListOutlastsAPostponement(t *testing.T) {
	const raiseCount, cursorIndex = 3*maxExtendedRaiseCount + 10, 2*maxExtendedRaiseCount + 9
	for _, event := range []string{"none", "void of the cursor", "second postponement", "restart", "move", "capture"} {
		t.Run(event, func(t *testing.T) {
			move, hold := newCorrectedMove(t), newHold(0, "hotel")
			shard := move.source
			shard.AdvanceTime(1)
			shard.runCommand(hold)
			newRaise := func(id string, target *Command, ttl time.Duration) *Command {
				raise := newHold(0, id)
				raise.TargetID, raise.TTL, raise.Amount = target.RequestID, ttl, 1
				return raise
			}
			var raises []*Command
			for index := range raiseCount {
				raises = append(raises, newRaise(fmt.Sprint("night-", index, "-raise"), hold, 0))
				shard.runCommand(raises[index])
			}
			shard.runCommand(newRaise("postponement", hold, 100*holdDuration))

			cursor := raises[cursorIndex]
			require.Equal(t, 2, shard.CountHolds())
			require.True(t, shard.runCommand(cursor).IsApproved, "a repeat")
			require.Equal(t, ResultNoHold, shard.runCommand(newRaise("of the cursor", cursor, 0)).Kind)
			require.Equal(t, ResultNoHold, shard.runCommand(newSettlement(OpCapture, cursor)).Kind)
			shard.ListHolds(hold.Keys[0], 0, 10, func(listed *Hold) { require.Equal(t, hold.RequestID, listed.ID) })
			require.NoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(shard.State)...), func(record Record) error {
				holds, err := new(HoldDecoder).ListHolds(&record)
				require.False(t, slices.ContainsFunc(holds, func(listed Hold) bool { return !bytes.Equal(listed.ID, hold.RequestID) }))
				return err
			}))
			lastTime, expectedRelease := 100*holdDuration-time.Minute, int64(1)
			switch event {
			case "void of the cursor":
				require.EqualValues(t, 1, shard.runCommand(newSettlement(OpVoid, cursor)).Payment.Released)
				raises = slices.Delete(raises, cursorIndex, cursorIndex+1)
			case "second postponement":
				shard.runCommand(newRaise("another postponement", hold, 500*holdDuration))
				lastTime = 500*holdDuration - time.Minute
			case "restart":
				shard.State = restoreState(t, 3, takeSnapshot(shard.State))
				t.Cleanup(shard.Close)
			case "move":
				move.copySlots(everySlot)
				move.transferOwnership()
				shard = move.target
			case "capture":
				shard.runCommand(newSettlement(OpCapture, hold))
				expectedRelease = 0
			}
			shard.AdvanceTime(shard.GetTime() + raft.LogTime(time.Second))
			runExpiryPasses(t, shard)
			require.EqualValues(t, expectedRelease, shard.CountHolds())
			shard.AdvanceTime(raft.LogTime(lastTime))
			for _, raise := range raises {
				require.Equal(t, StatusApproved, getStatus(shard.State, raise), "%s", raise.RequestID)
				require.Equal(t, expectedRelease, shard.runCommand(newSettlement(OpVoid, raise)).Payment.Released, "%s", raise.RequestID)
			}
			shard.AdvanceTime(raft.LogTime(600 * holdDuration))
			runExpiryPasses(t, shard)
			shard.AdvanceTime(raft.LogTime(1100 * holdDuration))
			require.Zero(t, shard.CountRequestIDs())
		})
	}
}

// A member of release 0.4.0 in the target would expire a cursor as a hold, and its state would diverge.
func TestExportThatBeganAtAnOlderFeatureVersionGetsNoRaiseCursor(t *testing.T) {
	move, hold := newTestMove(t), newHold(0, "hotel")
	move.source.runCommand(hold)
	move.copySlots(everySlot)
	move.source.shardVersion = raft.FeatureVersionCorrections
	raiseAndPostpone := func(idPrefix string, ttl time.Duration) {
		for index := range maxExtendedRaiseCount + 2 {
			raise := newHold(0, fmt.Sprint(idPrefix, index))
			if raise.TargetID, raise.TTL, raise.Amount = hold.RequestID, 0, 1; index > maxExtendedRaiseCount {
				raise.TTL = ttl
			}
			require.True(t, move.source.runCommand(raise).IsApproved)
		}
	}
	raiseAndPostpone("during-", 10*holdDuration)
	move.copyEffects()
	require.Equal(t, 1, move.target.CountHolds())

	move.source.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: move.id})
	raiseAndPostpone("after-", 100*holdDuration)
	require.Equal(t, 2, move.source.CountHolds(), "the hold and its cursor")
}

// journal/bugs/raise-from-before-upgrade.md.
func TestKnownIssueRaiseFromBeforeTheUpgradeIsForgottenWhileItsHoldIsOpen(t *testing.T) {
	state, hold, raise := newTestState(t, 1), newHold(0, "hotel"), newHold(0, "night")
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionCorrections-1)
	applyCommand(t, state, hold)
	raise.TargetID, raise.TTL, raise.Amount = hold.RequestID, 0, 1
	require.True(t, applyCommand(t, state, raise).IsApproved)
	state.TrackChanges(raft.Position{Term: 1, Index: 2}, raft.FeatureVersionCorrections)
	state.AdvanceTime(raft.LogTime(holdDuration) - 1)
	require.Equal(t, 1, state.CountHolds())
	require.Zero(t, applyCommand(t, state, newSettlement(OpVoid, raise)).Payment.Released, "the correct result is 1")
}
