package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const testUnixExpiry int64 = 1_900_000_000_123

func newKeyCommand(op Op, key string, ttl time.Duration, unixExpiry int64) *Command {
	return &Command{Op: op, Keys: [][]byte{[]byte(key)}, TTL: ttl, UnixExpiry: unixExpiry}
}

func newValueCommand(op Op, value string) *Command {
	command := newSet("key", value, 0)
	command.Op = op
	return command
}

func TestUnixExpiryLastsAsLongAsItsTTL(t *testing.T) {
	setKeepingTTL, setAt, increment, hold := newSet("key", "7", 0), newSet("key", "7", time.Hour), newKeyCommand(OpIncrBy, "key", 0, 0), newDebit("key", 1, "hold")
	setKeepingTTL.KeepsTTL, setAt.UnixExpiry, increment.Amount = true, testUnixExpiry+1, 1
	hold.Op, hold.TTL, hold.KeyOptions = OpAuthorize, time.Hour, []KeyOption{{}}
	largeValue := strings.Repeat("v", 1000)
	for _, test := range []struct {
		value    string
		command  *Command
		expected int64
	}{
		{"100", setKeepingTTL, testUnixExpiry}, {"100", increment, testUnixExpiry}, {"100", newDebit("key", 1, "debit"), testUnixExpiry},
		{"100", hold, testUnixExpiry}, {"100", newValueCommand(OpIncrByFloat, "0.5"), testUnixExpiry}, {"1", newValueCommand(OpAppend, "x"), testUnixExpiry},
		{"100", setAt, testUnixExpiry + 1}, {"text", newKeyCommand(OpGetEx, "key", time.Hour, testUnixExpiry+1), testUnixExpiry + 1},
		{largeValue, newKeyCommand(OpExpire, "key", time.Hour, testUnixExpiry+1), testUnixExpiry + 1},
		{"100", newSet("key", "7", 0), 0}, {"100", newSet("key", "7", time.Hour), 0}, {"100", newValueCommand(OpMSet, "7"), 0},
		{"100", newKeyCommand(OpExpire, "key", time.Hour, 0), 0}, {largeValue, newKeyCommand(OpExpire, "key", time.Hour, 0), 0},
		{"100", newKeyCommand(OpGetEx, "key", time.Hour, 0), 0}, {"text", newKeyCommand(OpPersist, "key", 0, 0), 0},
	} {
		runForEachPath(t, func(t *testing.T, source *testShard, transferData func(func()) *testShard) {
			// The twin never has a Unix time.
			twin, twinCommand := newCorrectedMove(t).source, *test.command
			twinCommand.UnixExpiry = 0
			twin.runCommand(newSet("key", test.value, time.Hour))
			twin.runCommand(&twinCommand)
			source.runCommand(newSet("key", test.value, 0))
			shard := transferData(func() {
				source.runCommand(newKeyCommand(OpExpire, "key", time.Hour, testUnixExpiry))
				source.runCommand(test.command)
			})
			key := []byte("key")
			require.Equal(t, test.expected, shard.GetUnixExpiry(key), "operation %d", test.command.Op)
			expectedValue, _ := twin.GetValue(key)
			checkValue(t, shard.State, "key", string(expectedValue))
			expected, _ := twin.GetBalance(key)
			actual, _ := shard.GetBalance(key)
			actual.Generation = expected.Generation
			require.Equal(t, expected, actual, "operation %d", test.command.Op)
		})
	}
}

func TestFeedOmitsALargeValueWhoseUnixExpiryChanges(t *testing.T) {
	shard := newCorrectedMove(t).source
	shard.runCommand(newSet("key", strings.Repeat("v", 1000), 0))
	cursor := shard.GetFeedEnd()
	shard.runCommand(newKeyCommand(OpExpire, "key", time.Hour, testUnixExpiry))
	require.True(t, readFeedRecords(t, shard.State, cursor)[0].Changes[0].Effects[0].KeepsValue)
}

func TestUnixExpiryNeedsTheFeatureVersion(t *testing.T) {
	expire := newKeyCommand(OpExpire, "key", time.Hour, testUnixExpiry)
	require.Equal(t, raft.FeatureVersionCorrections, GetRequiredVersion(AppendCommand(nil, expire)))
	require.Equal(t, raft.FeatureVersionCorrections, GetRequiredVersion(AppendCommand(nil, newTransaction(nil, expire))))
	for shard, expected := range map[*testShard]int64{newTestMove(t).source: 0, newCorrectedMove(t).source: testUnixExpiry} {
		shard.runCommand(newSet("key", "1", 0))
		workspace, copies := NewWorkspace(), KeyCopies{Keys: expire.Keys}
		require.NoError(t, NewPrediction(shard.State, 0).CopyKeys(&copies, shard.GetTime()))
		workspace.LoadKeys(&copies)
		workspace.ExecuteCommand(expire)
		effects, _ := workspace.BuildEffects()
		require.Equal(t, ResultOK, shard.runCommand(&effects).Kind)
		workspace.RemoveKeys()
		require.Equal(t, expected, shard.GetUnixExpiry(expire.Keys[0]))
	}
}

// The replicas of release 0.4.0 would drop the Unix time at the next write, and so diverge from the others.
func TestReplayedUnixExpiryNeedsTheFeatureVersion(t *testing.T) {
	for _, value := range []string{"100", strings.Repeat("v", 1000)} {
		shard := newTestMove(t).source
		shard.runCommand(newSet("key", value, 0))
		state, cursor := restoreState(t, 3, takeSnapshot(shard.State)), shard.GetFeedEnd()
		t.Cleanup(state.Close)
		shard.shardVersion = raft.FeatureVersionCorrections
		shard.runCommand(newKeyCommand(OpExpire, "key", time.Hour, testUnixExpiry))
		for _, record := range readFeedRecords(t, shard.State, cursor) {
			require.NoError(t, state.ReplayFeedRecord(&record))
		}
		require.Equal(t, testUnixExpiry, state.GetUnixExpiry([]byte("key")))
		version, err := FindSnapshotVersion(takeSnapshot(state)[0])
		require.NoError(t, err)
		require.Equal(t, UnixExpiryVersion, version)
	}
}
