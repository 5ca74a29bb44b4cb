package kv

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const holdDuration = 7 * 24 * time.Hour

// newUpgradedState returns a state at raft.FeatureVersionPayments.
func newUpgradedState(t testing.TB) *State {
	state := newTestState(t, 1)
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionPayments)
	return state
}

// newHold returns an authorization of 25.00 on the three limits of account, each of 10,000.00.
func newHold(account int, requestID string) *Command {
	command := newDebit("", 2500, requestID)
	command.Op, command.Keys, command.TTL = OpAuthorize, nil, holdDuration
	for _, name := range []string{"card", "account", "day:0108"} {
		command.Keys = append(command.Keys, fmt.Appendf(nil, "{%08d}%s", account, name))
		command.KeyOptions = append(command.KeyOptions, KeyOption{HasInitial: true, InitialLimit: 1_000_000})
	}
	return command
}

// newSettlement returns the OpCapture, OpVoid or OpExpireHold of the whole of target.
func newSettlement(op Op, target *Command) *Command {
	return &Command{
		Op: op, Keys: target.Keys[:1], TargetID: target.RequestID, RequestID: fmt.Append(nil, string(target.RequestID), op),
		Amount: target.Amount, Retention: time.Hour,
	}
}

func getStatus(state *State, command *Command) Status {
	return state.GetOutcome(command.Keys[0], command.RequestID).Status
}

func TestPaymentOperationsKeepTheirLogFormat(t *testing.T) {
	id, target := []byte("i"), []byte("t")
	for expected, command := range map[string]Command{
		"2801016b0601690e01740a01010001120c": {
			Op: OpAuthorize, Amount: 3, RequestID: id, TargetID: target, TTL: 5, Mode: ModePartial,
			KeyOptions: []KeyOption{{HasInitial: true, InitialLimit: 9, InitialTTL: 6}},
		},
		"2901016b0601690e017401":             {Op: OpCapture, Amount: 3, RequestID: id, TargetID: target, KeepsHold: true},
		"2a01016b0601690e0174":               {Op: OpVoid, Amount: 3, RequestID: id, TargetID: target},
		"2b01016b0e0174":                     {Op: OpExpireHold, TargetID: target},
		"2c01016b0601690e":                   {Op: OpSetLimit, Amount: 3, RequestID: id},
		"2e01016b01013700000000000106":       {Op: OpSetBalance, Values: [][]byte{[]byte("7")}, Expected: []byte{}, HasLimit: true, Amount: 3},
		"2d01016b010176010001000a000001690e": {Op: OpSetOnce, Values: sampleValues, Condition: ConditionIfAbsent, Expected: []byte{}, ReturnsPrevious: true, TTL: 5, RequestID: id},
	} {
		if command.Keys = sampleKeys; command.Op != OpSetBalance {
			command.Retention = 7
		}
		encoded := AppendCommand(nil, &command)
		require.Equal(t, expected, hex.EncodeToString(encoded))
		require.Equal(t, raft.FeatureVersionPayments, GetRequiredVersion(encoded))
		var decoded Command
		require.NoError(t, DecodeCommand(encoded, &decoded))
		require.Equal(t, command, decoded)
		require.NoError(t, decoded.Validate())
	}
}

func applyReleasedCommands(t *testing.T, state *State) {
	credit := newDebit("card", 5, "credit")
	credit.Op = OpCredit
	for _, command := range []*Command{newSet("card", "100", time.Hour), newDebit("card", 60, "debit"), credit, {Op: OpIncrBy, Keys: sampleKeys, Amount: 3}} {
		applyCommand(t, state, command)
	}
}

func TestStateBeforeTheUpgradeIsThatOfThePreviousRelease(t *testing.T) {
	// Release 0.3.0 has written this after the same commands. The last 8 bytes are the state hash.
	const expected = "01010002090200a0b830460300006361726434350202016b330380c0e285e3680200ffcc17b21c4b780473fdfc4111ba18fe30b17750289e4e5a0d10" +
		"934d16f7c71f43536f4c30b10a5a04ec4b7da33b146779"
	state := newTestState(t, 1)
	applyReleasedCommands(t, state)
	actual := slices.Concat(takeSnapshot(state)...)
	actual[1] = baseSnapshotVersion
	require.Equal(t, expected, hex.EncodeToString(actual))
	require.Equal(t, state.GetHash(), restoreState(t, 2, [][]byte{actual}).GetHash())
	require.Equal(t, ResultUntrackedDebit, applyCommand(t, state, newSettlement(OpVoid, newDebit("card", 60, "debit"))).Kind)
}

func TestSnapshotWithPaymentsKeepsItsFormat(t *testing.T) {
	const expected = "01030002c940020600a0b83046030000c80119fe391863617264343502c2400101006b3302dc40060a80897a2a99625d01c4137b30303030303030317d636172643939353030" +
		"3002e240060a80897a2a99625d01c4137b30303030303030317d6163636f756e7439393530303002e440060a80897a2a99625d01c4137b30303030303030317d6461793a3031" +
		"3038393935303030051f2f000029f90f2602007b30303030303030317d6361726400126f70656e0c00d1682a00c41336f8e179f8e179f8e179022a99625d400a6163636f756e" +
		"74480a6461793a3031303806252a00a0b830460300004164ed035b0cd13f1aa45a954751f12698360d008642bacfc41336f0ba79f0ba79f0ba79022a99625d400a6163636f75" +
		"6e74480a6461793a3031303806253a00a0b830460300002d28a38e7124a5f4154aa68c9941b8c798369d00d10e071e00c41300009c0188278727f0ba7988278727f0ba798827" +
		"8727f0ba790201000000400a6163636f756e74480a6461793a303130380380c0e285e3680200ffcc17b21c4b780473fdfc4111ba18fe30b10019fe39187750289e4e5a0d1093" +
		"4d16f7c71f43536f4c30b10a5a046efc926cd734a8a7"
	state := newUpgradedState(t)
	applyReleasedCommands(t, state)
	for _, command := range []*Command{newHold(1, "open"), newHold(1, "ended"), newSettlement(OpCapture, newHold(1, "ended"))} {
		applyCommand(t, state, command)
	}
	state.TrackChanges(raft.Position{}, raft.FeatureVersionBase)
	snapshot := slices.Concat(takeSnapshot(state)...)
	require.Equal(t, expected, hex.EncodeToString(snapshot))
	require.NoError(t, new(SnapshotVerifier).VerifyChunk(snapshot))
}

func TestDebitedKeyGrowsByAtMost16Bytes(t *testing.T) {
	state := newUpgradedState(t)
	applyCommand(t, state, newSet("card", fmt.Sprint(math.MaxInt64), 0))
	plainSize := state.keys.live.size
	require.EqualValues(t, 2+len("card")+19, plainSize)
	applyCommand(t, state, newDebit("card", 1, "id"))
	require.Equal(t, plainSize+16, state.keys.live.size)
}

func TestHoldIsRememberedForItsLifeAndOneRetention(t *testing.T) {
	state, hold := newUpgradedState(t), newHold(1, "hotel")
	applyCommand(t, state, hold)
	state.AdvanceTime(raft.LogTime(holdDuration - 1))
	checkResult(t, newIntegerResult(0), applyCommand(t, state, newSettlement(OpExpireHold, hold)))
	require.Equal(t, StatusHeld, getStatus(state, hold))
	state.AdvanceTime(raft.LogTime(holdDuration))
	checkResult(t, newIntegerResult(1), applyCommand(t, state, newSettlement(OpExpireHold, hold)))
	state.AdvanceTime(raft.LogTime(holdDuration + time.Hour - 1))
	require.Equal(t, StatusExpired, getStatus(state, hold))
	require.True(t, state.IsDuplicateRequest(AppendCommand(nil, hold)))
	state.AdvanceTime(raft.LogTime(holdDuration + time.Hour + time.Minute))
	require.Equal(t, StatusUnknown, getStatus(state, hold))
	for state.RunMaintenance() {
	}
	require.Zero(t, state.holds.cells.memoryUsage+state.payments.cells.memoryUsage)
}

func TestDebitIsReversedOnceAfterTheRetentionIsShortened(t *testing.T) {
	state, debit := newUpgradedState(t), newDebit("card", 60, "debit")
	applyCommand(t, state, newSet("card", "100", 0))
	applyCommand(t, state, debit)
	for _, elapsed := range []time.Duration{0, time.Minute, 2 * time.Minute} {
		state.AdvanceTime(raft.LogTime(elapsed))
		void := newSettlement(OpVoid, debit)
		void.Retention = time.Second
		applyCommand(t, state, void)
		checkValue(t, state, "card", "100")
	}
}

func TestRepeatedSetReturnsAndReservesTheLargestValue(t *testing.T) {
	state, value := newUpgradedState(t), strings.Repeat("v", MaxValueSize)
	applyCommand(t, state, newSet("key", value, 0))
	set := newSet("key", "small", 0)
	set.Op, set.RequestID, set.Retention, set.ReturnsPrevious = OpSetOnce, []byte("swap"), time.Hour, true
	applyCommand(t, state, set)
	restored := restoreState(t, 2, takeSnapshot(state))
	defer restored.Close()
	require.GreaterOrEqual(t, new(CopyEstimator).EstimateCopySize(AppendCommand(nil, set), restored, 0), MaxValueSize)
	checkResult(t, Result{Kind: ResultBulk, Value: []byte(value)}, applyCommand(t, restored, set))
}

func TestCaptureDetectsEveryBitFlipInItsRecords(t *testing.T) {
	hold := newHold(1, "order")
	for _, kind := range tableKinds {
		for bit, bitCount := 0, 1; bit < bitCount; bit++ {
			state := newUpgradedState(t)
			if applyCommand(t, state, hold); kind == RecordPayment || kind == recordLongPayment {
				state.AdvanceTime(raft.LogTime(holdDuration))
				applyCommand(t, state, newSettlement(OpExpireHold, hold))
				key := state.target.computeRecordKey()
				state.putPaymentRecord(key[:], appendPayment(nil, &state.target.payment, hold.Keys[0]), state.target.expiry, kind == recordLongPayment)
			}
			require.NoError(t, state.CheckIntegrity())
			var record keyRecord
			table := state.getTable(kind)
			table.readRecord(table.cells.getLastCell(len(table.cells.arrays)-1), &record)
			bitCount = 8 * len(record.encoded)
			flipBit(record.encoded, bit)
			applyCommand(t, state, newSettlement(OpCapture, hold))
			require.Error(t, state.CheckIntegrity(), "record kind %d, bit %d", kind, bit)
		}
	}
}

func TestVoidInATransactionAffectsReadsAndWatchesOfTheKeysThatItDoesNotName(t *testing.T) {
	state, hold := newUpgradedState(t), newHold(1, "order")
	applyCommand(t, state, hold)
	watches := []Watch{{Key: hold.Keys[1], Revision: state.AppendRevision(nil, hold.Keys[1])}}
	applyCommand(t, state, hold)
	require.True(t, state.CheckWatches(watches))
	transaction := &Command{Op: OpTransaction, Transaction: &Transaction{Steps: [][]byte{AppendCommand(nil, newSettlement(OpVoid, hold))}}}
	require.True(t, transaction.WritesWholeSlot())
	applyCommand(t, state, transaction)
	require.False(t, state.CheckWatches(watches))
}

func FuzzPayments(f *testing.F) {
	hold := newHold(1, "order")
	for _, command := range []*Command{newHold(1, "other"), newSettlement(OpCapture, hold), newSettlement(OpVoid, hold), newSettlement(OpSetLimit, hold)} {
		f.Add(AppendCommand(nil, command), AppendCommand(nil, &Command{Op: OpIncrBy, Keys: hold.Keys[:1], Amount: math.MaxInt64 - 2_000_000}))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		state := newUpgradedState(t)
		applyCommand(t, state, hold)
		for _, encoded := range [][]byte{first, second, first} {
			_ = state.ApplyCommand(encoded, new(Result)) // A malformed command changes nothing.
		}
		checkSnapshotRoundTrip(t, state)
		state.AdvanceTime(math.MaxInt64)
		expireDueHolds(t, state)
		for _, key := range hold.Keys {
			balance, _ := state.GetBalance(key)
			require.Zero(t, balance.Held|balance.HoldCount)
		}
		require.NoError(t, state.CheckIntegrity())
	})
}

func TestRaiseIsRememberedUntilTheDeadlineOfItsHold(t *testing.T) {
	for _, version := range []raft.FeatureVersion{raft.FeatureVersionPayments, raft.FeatureVersionCorrections} {
		state := newTestState(t, 1)
		state.TrackChanges(raft.Position{Term: 1, Index: 1}, version)
		var holds, raises []*Command
		for account := range 2 {
			hold, raise := newHold(account, "hotel"), newHold(account, "night")
			raise.TargetID, raise.TTL = hold.RequestID, 0
			applyCommand(t, state, hold)
			applyCommand(t, state, raise)
			holds, raises = append(holds, hold), append(raises, raise)
		}
		applyCommand(t, state, newSettlement(OpCapture, holds[1]))
		state.AdvanceTime(raft.LogTime(holdDuration - time.Second))
		if version < raft.FeatureVersionCorrections {
			require.Equal(t, 1, state.CountRequestIDs(), "a log of an earlier version must give its former state")
			continue
		}
		require.Equal(t, raises[0].Amount, applyCommand(t, state, newSettlement(OpVoid, raises[0])).Payment.Released)
		// No new hold can take the ID that a remembered raise names.
		require.Equal(t, StatusCaptured, getStatus(state, holds[1]))
		applyCommand(t, state, newSettlement(OpVoid, holds[0]))
		state.AdvanceTime(raft.LogTime(holdDuration + 2*time.Hour))
		require.Zero(t, state.CountRequestIDs())
	}
}
