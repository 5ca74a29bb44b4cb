package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var samplePairs = [][]byte{Hash(nil).AppendField([]byte("f"), []byte("1"))}

// redisCommandSamples holds each operation of raft.FeatureVersionRedisCommands, by its encoding.
var redisCommandSamples = map[string]Command{
	"X\x01\x01k\x01\x04\x01f\x011":            {Op: OpHashSet, Keys: sampleKeys, Values: samplePairs},
	"Y\x01\x01k\x01\x04\x01f\x011":            {Op: OpHashSetIfAbsent, Keys: sampleKeys, Values: samplePairs},
	"Z\x01\x01k\x01\x04\x01f\x011":            {Op: OpHashDelete, Keys: sampleKeys, Values: samplePairs},
	"[\x01\x01k\x01\x04\x01f\x011\x06":        {Op: OpHashIncrBy, Keys: sampleKeys, Values: samplePairs, Amount: 3},
	"\\\x01\x01k\x01\x04\x01f\x011":           {Op: OpHashIncrByFloat, Keys: sampleKeys, Values: samplePairs},
	"`\x01\x01k":                              {Op: OpGetDel, Keys: sampleKeys},
	"a\x01\x01k\x00\x0a":                      {Op: OpGetEx, Keys: sampleKeys, TTL: 5},
	"b\x01\x01k\x01\x01v":                     {Op: OpMSetIfAbsent, Keys: sampleKeys, Values: sampleValues},
	"c\x01\x01k\x01\x01v":                     {Op: OpAppend, Keys: sampleKeys, Values: sampleValues},
	"d\x01\x01k\x01\x01v\x06":                 {Op: OpSetRange, Keys: sampleKeys, Values: sampleValues, Amount: 3},
	"e\x01\x01k\x01\x031.5":                   {Op: OpIncrByFloat, Keys: sampleKeys, Values: [][]byte{[]byte("1.5")}},
	"f\x01\x01k\x01\x01v\x02\x00\x01\x00\x00": {Op: OpSetExpired, Keys: sampleKeys, Values: sampleValues, Condition: ConditionIfPresent, ReturnsPrevious: true},
	"g\x01\x01k\x01\x011\x06":                 {Op: OpSetBit, Keys: sampleKeys, Values: [][]byte{[]byte("1")}, Amount: 3},
	"h\x02\x01k\x01l\x01":                     {Op: OpCopy, Keys: [][]byte{[]byte("k"), []byte("l")}, Condition: ConditionIfAbsent},
	"i\x02\x01k\x01l\x00":                     {Op: OpRename, Keys: [][]byte{[]byte("k"), []byte("l")}},
	"l\x01\x01k\x01\x0d" + sampleEffect:       {Op: OpEffects, Keys: sampleKeys, Values: [][]byte{[]byte(sampleEffect)}},
	"m\x00\x01s":                              {Op: OpStoreScript, Expected: []byte("s")},
	"n\x00":                                   {Op: OpFlushScripts},
}

// sampleEffect creates the key "k" with the value "v".
const sampleEffect = "\x00\x00\x00\x00\x00\x00\x00\x00\x02\x02\x01kv"

func TestRedisCommandsKeepTheirLogFormatAndNeedTheFeatureVersion(t *testing.T) {
	for expected, command := range redisCommandSamples {
		require.Equal(t, expected, string(AppendCommand(nil, &command)))
		require.NoError(t, command.Validate())
		require.Equal(t, raft.FeatureVersionRedisCommands, GetRequiredVersion([]byte(expected)))
	}
}

// copyThroughSnapshot returns the state that a snapshot of source restores.
func copyThroughSnapshot(t *testing.T, source *State) *State {
	restored, snapshot := newTestState(t, 2), source.BeginSnapshot()
	defer snapshot.Close()
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.LessOrEqual(t, len(chunk), MaxSnapshotStepSize)
		require.NoError(t, restored.RestoreChunk(chunk))
	}
	require.Equal(t, source.GetHash(), restored.GetHash())
	return restored
}

func FuzzRedisCommands(f *testing.F) {
	for encoded := range redisCommandSamples {
		f.Add([]byte("X\x01\x01k\x01\x04\x01f\x011"), []byte(encoded))
		f.Add([]byte(encoded), []byte(encoded))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		state, result := newTestState(t, 1), Result{}
		prediction := NewPrediction(state, 0)
		for _, encoded := range [][]byte{first, second} {
			prediction.AddCommand(encoded)
			before := state.GetHash()
			if state.ApplyCommand(encoded, &result) != nil || result.Kind >= ResultInvalid && result.Payment == nil {
				require.Equal(t, before, state.GetHash())
			}
		}
		require.NoError(t, state.CheckIntegrity())
		copyThroughSnapshot(t, state)
	})
}

func TestHashSurvivesASnapshotAndHasAChecksum(t *testing.T) {
	var hash Hash
	for index := range MaxHashFields {
		hash = hash.AppendField(fmt.Append(nil, index), []byte("value"))
	}
	state := newTestState(t, 1)
	applyCommand(t, state, &Command{Op: OpHashSet, Keys: sampleKeys, Values: [][]byte{hash}})
	state = copyThroughSnapshot(t, state)
	value, keyType := state.GetTypedValue(sampleKeys[0])
	require.Equal(t, TypeHash, keyType)
	require.Equal(t, hash, Hash(value))

	value[len(value)-1] ^= 1
	require.NoError(t, state.ApplyCommand(AppendCommand(nil, &Command{Op: OpHashDelete, Keys: sampleKeys, Values: samplePairs}), new(Result)))
	require.Error(t, state.CheckIntegrity())
}

func TestSnapshotKeepsTheNewestScripts(t *testing.T) {
	state, digests := newTestState(t, 1), []string{}
	for index := range maxStoredScriptsSize/MaxScriptSize + 1 {
		source := fmt.Appendf(nil, "%*d", MaxScriptSize, index)
		applyCommand(t, state, &Command{Op: OpStoreScript, Expected: source})
		digests = append(digests, ComputeScriptDigest(source))
	}
	state = copyThroughSnapshot(t, state)
	for index, digest := range digests {
		_, found := state.GetScript(digest)
		require.Equal(t, index > 0, found)
	}
}

func TestEffectsOfAWrongPredictionChangeNothing(t *testing.T) {
	for name, interfere := range map[string]func(*State){
		"write":  func(state *State) { applyCommand(t, state, newSet("k", "5", 0)) },
		"expiry": func(state *State) { state.AdvanceTime(raft.LogTime(time.Hour)) },
	} {
		state, workspace, copies := newTestState(t, 1), NewWorkspace(), KeyCopies{Keys: [][]byte{[]byte("a"), []byte("k")}}
		applyCommand(t, state, newSet("k", "1", time.Second))
		prediction := NewPrediction(state, 0)
		require.NoError(t, prediction.CopyKeys(&copies, 0))
		workspace.LoadKeys(&copies)
		workspace.ExecuteCommand(newSet("a", "1", 0))
		effects, addsData := workspace.BuildEffects()
		require.True(t, addsData)

		interfere(state)
		require.Equal(t, ResultConflict, applyCommand(t, state, &effects).Kind, name)
		require.Equal(t, TypeNone, state.GetType([]byte("a")), name)
		require.False(t, prediction.IsValidFor(state), name)
	}
}

func TestCopyEstimateFollowsUnappliedExtensions(t *testing.T) {
	state, estimator := newTestState(t, 1), CopyEstimator{}
	extend := AppendCommand(nil, &Command{Op: OpAppend, Keys: sampleKeys, Values: [][]byte{make([]byte, 100)}})
	for pendingCount := range 50 {
		require.Equal(t, 100*pendingCount, estimator.EstimateCopySize(extend, state, pendingCount))
		estimator.AddCommand(extend, pendingCount)
	}
	require.Zero(t, estimator.EstimateCopySize(extend, state, 0))

	const offset = 500_000
	estimator.AddCommand(AppendCommand(nil, &Command{Op: OpSetRange, Keys: sampleKeys, Values: sampleValues, Amount: offset}), 0)
	estimator.AddCommand(AppendCommand(nil, &Command{Op: OpRename, Keys: [][]byte{sampleKeys[0], []byte("l")}}), 1)
	require.Equal(t, offset+1, estimator.EstimateCopySize(AppendCommand(nil, &Command{Op: OpGetDel, Keys: [][]byte{[]byte("l")}}), state, 2))
}

func TestWatchFailsIfEffectsLeaveAWrittenKeyMissing(t *testing.T) {
	for name, commands := range map[string][]*Command{
		"deleted": {newSet("k", "1", 0), newDel("k")},
		"expired": {newSet("k", "1", time.Millisecond)},
	} {
		for _, version := range []raft.FeatureVersion{raft.FeatureVersionTransactions, raft.FeatureVersionCorrections} {
			state, workspace, copies := newTestState(t, 1), NewWorkspace(), KeyCopies{Keys: [][]byte{[]byte("k"), []byte("read")}}
			state.TrackChanges(raft.Position{Term: 1, Index: 1}, version)
			written, read := watchKeys(state, "k"), watchKeys(state, "read")
			require.NoError(t, NewPrediction(state, 0).CopyKeys(&copies, 0))
			workspace.LoadKeys(&copies)
			for _, command := range commands {
				workspace.ExecuteCommand(command)
			}
			effects, _ := workspace.BuildEffects()
			state.AdvanceTime(raft.LogTime(time.Second))
			require.Equal(t, ResultOK, applyCommand(t, state, &effects).Kind)
			require.True(t, state.CheckWatches(read), name)
			// A log of an earlier version must give its former state.
			require.Equal(t, version < raft.FeatureVersionCorrections, state.CheckWatches(written), "%s at version %d", name, version)
		}
	}
}

func TestCopyEstimateIgnoresUnappliedWritesOfOtherKeys(t *testing.T) {
	const pendingCount = 2000
	state, estimator := newTestState(t, 1), CopyEstimator{}
	for index := range pendingCount {
		estimator.AddCommand(AppendCommand(nil, newSet(formatKey(index), string(make([]byte, minTrackedSize)), 0)), index)
	}
	command := AppendCommand(nil, &Command{Op: OpGetDel, Keys: sampleKeys})
	require.Zero(t, estimator.EstimateCopySize(command, state, pendingCount))
	require.Zero(t, estimator.EstimateCopySize(command, state, 0))
	require.Empty(t, estimator.buckets)
}
