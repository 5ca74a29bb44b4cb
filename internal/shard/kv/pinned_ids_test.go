package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// changedHold is a hold on the source of a move, with the commands that have changed it.
type changedHold struct {
	t       *testing.T
	move    testMove
	shard   *testShard
	hold    *Command
	changes []*Command
}

func newChangedHold(t *testing.T, version raft.FeatureVersion, hold *Command) *changedHold {
	h := &changedHold{t: t, move: newTestMove(t), hold: hold}
	h.shard, h.move.source.shardVersion, h.move.target.shardVersion = h.move.source, version, raft.FeatureVersionPinnedIDs
	h.shard.AdvanceTime(1)
	hold.Amount = 100_000
	require.True(t, h.shard.runCommand(hold).IsApproved)
	return h
}

// runChange executes a raise, a CAPTURE with MORE or a VOID of 2 cents.
func (h *changedHold) runChange(op Op, target *Command, ttl time.Duration) *Command {
	change := newSettlement(op, target)
	if change.KeepsHold = op == OpCapture; op == OpAuthorize {
		change.Keys, change.KeyOptions, change.TTL = h.hold.Keys, h.hold.KeyOptions, ttl
	}
	change.RequestID, change.Amount = fmt.Append(nil, "change-", len(h.changes)), 2
	require.Contains(h.t, []ResultKind{ResultAuthorization, ResultSettlement}, h.shard.runCommand(change).Kind)
	h.changes = append(h.changes, change)
	return change
}

func (h *changedHold) requireRemembered() {
	h.t.Helper()
	expected := h.shard.GetDataHash()
	for _, change := range h.changes {
		h.shard.runCommand(change)
		require.Equal(h.t, expected, h.shard.GetDataHash(), "the repeat of %s has changed the state", change.RequestID)
	}
}

// advanceUntilForgotten checks the IDs for as long as the hold is known. All of them must then expire.
func (h *changedHold) advanceUntilForgotten(step time.Duration) {
	for stepCount := 0; h.shard.CountRequestIDs() > 0; stepCount++ {
		require.Less(h.t, stepCount, 1000, "%d request IDs remain", h.shard.CountRequestIDs())
		if runExpiryPasses(h.t, h.shard); getStatus(h.shard.State, h.hold) != StatusUnknown {
			h.requireRemembered()
		}
		h.shard.advanceTime(step)
	}
	require.NoError(h.t, h.shard.CheckIntegrity())
}

func (h *changedHold) restoreSnapshot() {
	h.shard.State = restoreState(h.t, 3, takeSnapshot(h.shard.State))
	h.t.Cleanup(h.shard.Close)
}

// restoreRecords shifts all times, as a restore into another shard count does.
func (h *changedHold) restoreRecords(shift raft.LogTime) {
	restored := newTestState(h.t, 4)
	restored.AdvanceTime(h.shard.GetTime() + shift)
	require.NoError(h.t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(h.shard.State)...), func(record Record) error {
		if record.Time != noExpiry {
			record.Time += shift
		}
		return restored.AddRecord(&record)
	}))
	h.shard = &testShard{State: restored, t: h.t, shardVersion: raft.FeatureVersionPinnedIDs}
}

// replayFeed continues on a state that has only the effects, as one from an archive does.
func (h *changedHold) replayFeed() {
	replayed := newTestState(h.t, 5)
	require.NoError(h.t, h.shard.ReadFeed(FeedBeginning, func(id FeedID, encoded []byte) bool {
		var record FeedRecord
		require.NoError(h.t, record.DecodeRecord(id, encoded))
		replayed.ApplySlotRecord(&record, everySlot)
		return true
	}))
	replayed.AdvanceTime(h.shard.GetTime())
	require.Equal(h.t, h.shard.GetDataHash(), replayed.GetDataHash())
	h.shard = &testShard{State: replayed, t: h.t, shardVersion: raft.FeatureVersionPinnedIDs}
}

// moveAcrossOutage changes the hold just before the release, and activates the slot after a stall of the source.
func (h *changedHold) moveAcrossOutage() {
	h.move.copySlots(everySlot)
	h.runChange(OpCapture, h.hold, 0)
	h.move.checkRelease(ResultOK)
	h.move.target.advanceTime(3 * holdDuration)
	h.move.activateSlots()
	h.shard = h.move.target
}

func TestEveryChangeOfAHoldIsRememberedAsLongAsTheHold(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newChangedHold(t, raft.FeatureVersionCorrections, newHold(0, "hotel"))
			var raises []*Command
			for range seed % 3 {
				raises = append(raises, h.runChange(OpAuthorize, h.hold, time.Duration(random.IntN(3))*holdDuration))
			}
			h.shard.shardVersion = raft.FeatureVersionPinnedIDs
			eventIndex := random.IntN(6)
			for index := range 6 {
				switch op := []Op{OpAuthorize, OpCapture, OpVoid, OpVoid}[random.IntN(4)]; {
				case op == OpAuthorize:
					raises = append(raises, h.runChange(op, h.hold, time.Duration(random.IntN(4))*holdDuration))
				case op == OpVoid && len(raises) > 0 && random.IntN(2) == 0:
					h.runChange(op, raises[0], 0)
					raises = raises[1:]
				default:
					h.runChange(op, h.hold, 0)
				}
				if index == eventIndex {
					[]func(){h.restoreSnapshot, h.replayFeed, h.moveAcrossOutage, func() { h.restoreRecords(raft.LogTime(holdDuration)) }}[seed%4]()
				}
				h.shard.advanceTime(time.Duration(random.Int64N(int64(holdDuration / 7))))
				h.requireRemembered()
			}
			if seed%5 > 0 {
				h.changes = append(h.changes, newSettlement(OpCapture, h.hold))
				require.Equal(t, StatusCaptured, h.shard.runCommand(h.changes[len(h.changes)-1]).Payment.Status)
			}
			h.advanceUntilForgotten(holdDuration / 50)
		})
	}
}

func TestLaterCaptureDoesNotMakeAHoldOutlastAnEarlierOne(t *testing.T) {
	for _, changeCount := range []int{0, 1} {
		h := newChangedHold(t, raft.FeatureVersionPinnedIDs, newHold(0, "hotel"))
		for range changeCount {
			h.runChange(OpCapture, h.hold, 0)
		}
		h.changes = append(h.changes, newSettlement(OpCapture, h.hold))
		h.shard.runCommand(h.changes[changeCount])
		h.shard.advanceTime(50 * time.Minute)
		h.runChange(OpCapture, h.hold, 0)
		h.advanceUntilForgotten(time.Minute)
	}
}

func TestLongListSurvivesADelayedMoveAndExpiresInBoundedSteps(t *testing.T) {
	for name, legacyCount := range map[string]int{"pinned": 0, "from feature version 5": 2*maxExtendedRaiseCount + 10} {
		t.Run(name, func(t *testing.T) {
			h := newChangedHold(t, raft.FeatureVersionCorrections, newHold(0, "hotel"))
			for range legacyCount {
				h.runChange(OpAuthorize, h.hold, 0)
			}
			h.shard.shardVersion = raft.FeatureVersionPinnedIDs
			for index := range 5 * maxExtendedRaiseCount {
				h.runChange([]Op{OpAuthorize, OpCapture, OpVoid}[index%3], h.hold, 0)
			}
			runExpiryPasses(t, h.shard)
			h.moveAcrossOutage()
			h.shard.advanceTime(holdDuration - time.Minute)
			h.requireRemembered()
			require.EqualValues(t, 2, h.shard.runCommand(newSettlement(OpVoid, h.changes[0])).Payment.Released)
			h.advanceUntilForgotten(20 * time.Minute)
		})
	}
}

func TestCursorOnACaptureIsNoHoldAndItsRecordIsBounded(t *testing.T) {
	hold := newHold(0, "hotel")
	hold.Keys[1] = append(hold.Keys[1], strings.Repeat("k", MaxKeySize-100)...)
	h := newChangedHold(t, raft.FeatureVersionPinnedIDs, hold)
	for range 200 {
		h.runChange(OpCapture, hold, 0)
	}
	cursor := h.shard.GetFeedEnd()
	h.shard.runCommand(newSettlement(OpCapture, hold))
	require.NoError(t, h.shard.ReadFeed(cursor, func(_ FeedID, encoded []byte) bool {
		require.Less(t, len(encoded), 512<<10)
		return true
	}))
	require.Equal(t, 1, h.shard.CountHolds(), "the cursor")
	h.shard.ListHolds(hold.Keys[0], 0, 10, func(listed *Hold) { t.Errorf("HOLDS lists %s", listed.ID) })
	require.NoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(h.shard.State)...), func(record Record) error {
		holds, err := new(HoldDecoder).ListHolds(&record)
		require.Empty(t, holds)
		return err
	}))
	for _, change := range h.changes {
		require.Zero(t, h.shard.GetOutcome(hold.Keys[0], change.RequestID).Held)
	}
	h.requireRemembered()
	h.advanceUntilForgotten(20 * time.Minute)
}

// A member of release 0.5.0 in the target would never expire a pinned ID, and its state would diverge.
func TestPinnedIDsReachOnlyATargetWithTheirFeatureVersion(t *testing.T) {
	h := newChangedHold(t, raft.FeatureVersionCorrections, newHold(0, "hotel"))
	h.move.copySlots(everySlot)
	h.shard.shardVersion = raft.FeatureVersionPinnedIDs
	isPinned := func(change *Command) bool {
		var stored storedPayment
		return h.shard.loadPayment(newRequestName(change.Keys[0], change.RequestID), &stored) && stored.isPinned
	}
	require.False(t, isPinned(h.runChange(OpCapture, h.hold, 0)))
	h.shard.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: h.move.id})
	require.True(t, isPinned(h.runChange(OpCapture, h.hold, 0)))

	h.shard.checkStep(ResultOK, MoveStep{Kind: StepBegin, ID: h.move.id + 1, Slots: everySlot})
	open := h.shard.exportSlots(h.move.id + 1)[0]
	require.Equal(t, raft.FeatureVersionPinnedIDs, GetRequiredVersion(open.AppendCommand(nil)))
	require.True(t, open.HasPinnedIDs)
}
