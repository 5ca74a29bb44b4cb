package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// replayAsRelease040 returns a shard that has loaded what that release replays of the writes of change, which follow the upgrade.
func replayAsRelease040(t *testing.T, change func(*testShard)) *testShard {
	source := newTestMove(t).source
	state, cursor := restoreState(t, 3, takeSnapshot(source.State)), source.GetFeedEnd()
	defer state.Close()
	source.shardVersion = raft.FeatureVersionCorrections
	change(source)
	for _, record := range readFeedRecords(t, source.State, cursor) {
		for _, change := range record.Changes {
			for index := range change.Effects {
				change.Effects[index].request.generation %= firstSerialGeneration
			}
		}
		require.NoError(t, state.ReplayFeedRecord(&record))
	}
	state.lastGeneration.setValue(noGeneration)
	shard := &testShard{State: restoreState(t, 4, takeSnapshot(state)), t: t, shardVersion: raft.FeatureVersionMoves}
	t.Cleanup(shard.Close)
	return shard
}

func TestRestoreFindsEachUndeclaredAttribute(t *testing.T) {
	for name, test := range map[string]struct {
		value      string
		command    *Command
		isExtended bool
	}{
		"debit":                 {"100", newDebit("card", 60, "debit"), true},
		"hold":                  {"100", newHold(0, "hotel"), true},
		"Unix time":             {"100", newKeyCommand(OpExpire, "card", time.Hour, testUnixExpiry), true},
		"Unix time of a text":   {strings.Repeat("v", 10), newKeyCommand(OpExpire, "card", time.Hour, testUnixExpiry), true},
		"attributes of a limit": {"100", &Command{Op: OpCredit, Keys: [][]byte{[]byte("card")}, Amount: 1, RequestID: []byte("c"), Retention: time.Hour}, false},
	} {
		shard := replayAsRelease040(t, func(source *testShard) {
			source.runCommand(newSet("card", test.value, 0))
			source.runCommand(test.command)
			require.False(t, restoreState(t, 5, takeSnapshot(source.State)).HasUndeclaredAttributes(), name)
		})
		require.Equal(t, test.isExtended, shard.HasUndeclaredAttributes(), name)
		require.Zero(t, shard.GetUnixExpiry([]byte("card")), name)
	}
}

func TestVoidOfATruncatedDebitRefundsOrFails(t *testing.T) {
	for version, expected := range map[raft.FeatureVersion]struct {
		kind  ResultKind
		value string
	}{raft.FeatureVersionMoves: {ResultSettlement, "100"}, raft.FeatureVersionCorrections: {ResultUntrackedDebit, "40"}} {
		shard := replayAsRelease040(t, func(source *testShard) { chargeNewBalance(source, "debit") })
		shard.shardVersion = version
		require.Equal(t, expected.kind, shard.runCommand(newSettlement(OpVoid, newDebit("card", 60, "debit"))).Kind, "version %d", version)
		checkValue(t, shard.State, "card", expected.value)
	}
}

// The replicas of release 0.4.0 drop the high bits at the next write, and cannot load a snapshot with extended records.
func TestUndeclaredAttributesEnableNoExtendedRecords(t *testing.T) {
	hold := newHold(0, "hotel")
	shard := replayAsRelease040(t, func(source *testShard) { source.runCommand(hold) })
	shard.runCommand(newDebit(string(hold.Keys[0]), 1, "debit"))
	require.False(t, shard.hasExtendedRecords())
	require.False(t, hasExtendedAttributes(new(shard.keys.findKey(hold.Keys[0])).record.getAttributes()))

	shard.shardVersion = raft.FeatureVersionCorrections
	require.Equal(t, hold.Amount, shard.runCommand(newSettlement(OpVoid, hold)).Payment.Released)
	checkValue(t, shard.State, string(hold.Keys[0]), "999999")
}

// GetHash therefore need not cover lastGeneration.
func TestDifferentLastGenerationChangesTheHashAtItsFirstUse(t *testing.T) {
	for _, command := range []*Command{newDebit("card", 60, "debit"), newHold(0, "hotel")} {
		first := newCorrectedMove(t).source
		first.runCommand(newSet("card", "100", 0))
		second := &testShard{State: restoreState(t, 3, takeSnapshot(first.State)), t: t, index: first.index, shardVersion: first.shardVersion}
		t.Cleanup(second.Close)
		second.observeGeneration(first.lastGeneration.value + 1)
		require.Equal(t, first.GetHash(), second.GetHash())
		checkResult(t, first.runCommand(command), second.runCommand(command))
		require.NotEqual(t, first.GetDataHash(), second.GetDataHash())
	}
}

// journal/bugs/old-restore-truncates-generations.md.
func TestKnownIssueUndeclaredUnixExpiryOutlastsALaterTTL(t *testing.T) {
	shard := replayAsRelease040(t, func(source *testShard) {
		source.runCommand(newSet("card", "100", 0))
		source.runCommand(newKeyCommand(OpExpire, "card", time.Hour, testUnixExpiry))
	})
	shard.runCommand(newKeyCommand(OpExpire, "card", time.Minute, 0))
	shard.shardVersion = raft.FeatureVersionCorrections
	shard.runCommand(newSet("other", "100", 0))
	require.Equal(t, testUnixExpiry, shard.GetUnixExpiry([]byte("card")), "the known issue is fixed")
}
