package kv

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const sampleHoldDuration = 10 * time.Hour

// newSampleHold returns a hold of 30 on the key "k", which starts from 100.
func newSampleHold(requestID string) *Command {
	command := newSettlement(OpAuthorize, 30, requestID)
	command.KeyOptions, command.TTL = []KeyOption{{HasInitial: true, InitialValue: 100}}, sampleHoldDuration
	return command
}

func newSettlement(op Op, amount int64, requestID string) *Command {
	command := newDebit("k", amount, requestID)
	command.Op = op
	return command
}

func advanceBy(state *State, duration time.Duration) {
	state.AdvanceTime(state.keys.now.AddDuration(duration))
}

func applyReleases(t *testing.T, state *State, releases [][]byte) {
	for _, release := range releases {
		require.NoError(t, state.ApplyCommand(release, new(Result)))
	}
}

// requireOutcomeAfter advances the time, releases the holds that are due, and checks the status of the ID "hold".
func requireOutcomeAfter(t *testing.T, state *State, duration time.Duration, expected Status) {
	t.Helper()
	advanceBy(state, duration)
	applyReleases(t, state, listDueHolds(state, state.keys.now, time.Hour))
	actual, _ := state.GetOutcome([]byte("k"), []byte("hold"))
	require.Equal(t, expected, actual)
}

func TestHoldIsRememberedForItsLifeAndOneRetention(t *testing.T) {
	state := newTestState(t, 1)
	applyCommand(t, state, newSampleHold("hold"))
	requireOutcomeAfter(t, state, sampleHoldDuration-1, StatusHeld)
	requireOutcomeAfter(t, state, 1, StatusExpired)
	requireOutcomeAfter(t, state, time.Hour-1, StatusExpired)
	checkValue(t, state, "k", "100")
	applyCommand(t, state, newSettlement(OpCapture, 130, "hold"))
	checkValue(t, state, "k", "-30")
	requireOutcomeAfter(t, state, time.Hour-1, StatusCaptured)
	requireOutcomeAfter(t, state, time.Hour/cohortsPerRetention, StatusUnknown)
	require.Zero(t, state.CountRequestIDs())
}

func TestReleaseBehindAPostponingRaiseChangesNothing(t *testing.T) {
	state := newTestState(t, 1)
	applyCommand(t, state, newSampleHold("hold"))
	advanceBy(state, sampleHoldDuration)
	releases, raise := listDueHolds(state, state.keys.now, time.Hour), newSampleHold("raise")
	require.Len(t, releases, 1)
	raise.HoldID = []byte("hold")
	applyCommand(t, state, raise)
	applyReleases(t, state, releases)
	requireOutcomeAfter(t, state, sampleHoldDuration-1, StatusHeld)
	requireOutcomeAfter(t, state, 1, StatusExpired)
	checkValue(t, state, "k", "100")
}

func TestReleaseStopsAtTheLargestInteger(t *testing.T) {
	state := newTestState(t, 1)
	applyCommand(t, state, newSampleHold("hold"))
	applyCommand(t, state, newSettlement(OpCredit, math.MaxInt64-80, "credit"))
	requireOutcomeAfter(t, state, sampleHoldDuration, StatusExpired)
	checkValue(t, state, "k", strconv.Itoa(math.MaxInt64))
}

func TestVoidOfAnUntrackedDebitOutlivesItsLongerRetention(t *testing.T) {
	state, void := newTestState(t, 1), newSettlement(OpVoid, 0, "debit")
	applyCommand(t, state, newSet("k", "100", 0))
	applyCommand(t, state, newDebit("k", 60, "debit"))
	require.Equal(t, []byte{byte(RecordHeader), baseSnapshotVersion}, takeSnapshot(state)[0][:2])
	for void.Retention = time.Minute; state.keys.now < raft.LogTime(2*time.Hour); advanceBy(state, 7*time.Minute) {
		applyCommand(t, state, void)
		checkValue(t, state, "k", "100")
	}
	require.Equal(t, AuthorizationVersion, restoreState(t, 2, takeSnapshot(state)).GetRequiredVersion())
}

func TestSetWithIDRemembersTheLargestPreviousValue(t *testing.T) {
	state, value, command := newTestState(t, 1), strings.Repeat("v", MaxValueSize), newSettlement(OpSetWithID, 0, "set")
	command.Values, command.ReturnsPrevious = sampleValues, true
	applyCommand(t, state, newSet("k", value, 0))
	applyCommand(t, state, command)
	restored := restoreState(t, 2, takeSnapshot(state))
	defer restored.Close()
	command.Retention++
	checkResult(t, Result{Kind: ResultBulk, Value: []byte(value)}, applyCommand(t, restored, command))
}

func TestOnlyRememberedRequestIDsPassAtTheMemoryLimit(t *testing.T) {
	state := newTestState(t, 1)
	applyCommand(t, state, newSampleHold("hold"))
	for requestID, expected := range map[string]bool{"hold": true, "other": false} {
		require.Equal(t, expected, state.IsDuplicateRequest(AppendCommand(nil, newSampleHold(requestID))))
		require.Equal(t, expected, state.IsDuplicateRequest(AppendCommand(nil, newSettlement(OpVoid, 0, requestID))))
	}
}
