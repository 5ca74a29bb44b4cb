package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newImportKey(key string, sequence uint64, isHash bool) *Command {
	command := &Command{
		Op: OpImportKey, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte("40")}, RequestID: []byte("run"), Retention: time.Hour,
		Expected: ImportWrite{Sequence: sequence, Timeout: 5 * time.Hour, IsHash: isHash}.AppendFields(nil),
	}
	if isHash {
		command.Values = samplePairs
	}
	return command
}

func newImportMove(t *testing.T) testMove {
	move := newTestMove(t)
	move.source.shardVersion, move.target.shardVersion = raft.FeatureVersionImports, raft.FeatureVersionImports
	return move
}

func TestImportKeyKeepsItsLogFormat(t *testing.T) {
	command := &Command{
		Op: OpImportKey, Keys: sampleKeys, Values: [][]byte{[]byte("1")}, TTL: 5, HasLimit: true, Amount: 3, RequestID: []byte("i"), Retention: 7,
		Expected: ImportWrite{Sequence: 2, Timeout: 9}.AppendFields(nil),
	}
	encoded := AppendCommand(nil, command)
	require.Equal(t, "/\x01\x01k\x01\x011\x03\x02\x09\x00\x0a\x01\x06\x01i\x0e", string(encoded))
	require.Equal(t, raft.FeatureVersionImports, GetRequiredVersion(encoded))
}

func TestImportWriteExecutesOnceInAnyOrderAcrossAMoveAndARestart(t *testing.T) {
	const writeCount = 60
	for seed := range uint64(30) {
		random, move := rand.New(rand.NewPCG(seed, 0)), newImportMove(t)
		shard, isExecuted := move.source, map[int]bool{}
		for step := range 4 * writeCount {
			switch step {
			case writeCount / 2:
				move.copySlots(everySlot)
			case writeCount:
				move.transferOwnership()
				shard = move.target
			case 2 * writeCount:
				shard.State = restoreState(t, 3, takeSnapshot(shard.State))
				t.Cleanup(shard.Close)
			}
			index := random.IntN(writeCount)
			write := newImportKey(fmt.Sprintf("{%d}%d", index%2, index), uint64(index/2), index%3 == 0)
			hasOtherValue := random.IntN(4) == 0
			if hasOtherValue {
				shard.runCommand(newSet(string(write.Keys[0]), "other", 0))
			}
			isNew := !isExecuted[index] && !hasOtherValue
			require.Equal(t, isNew, shard.runCommand(write).Kind == ResultOK, "seed %d, step %d", seed, step)
			require.Equal(t, isNew || hasOtherValue, shard.runCommand(&Command{Op: OpDel, Keys: write.Keys}).Integer == 1, "seed %d, step %d", seed, step)
			isExecuted[index] = true
			shard.advanceTime(time.Minute)
		}
		require.Equal(t, 2, shard.CountRequestIDs(), "one for each slot")
		shard.advanceTime(7 * time.Hour)
		require.Zero(t, shard.CountRequestIDs())
	}
}

func TestSequenceRangesMergeAndAreBounded(t *testing.T) {
	shard := newImportMove(t).source
	for index := range uint64(maxSequenceRangeCount) {
		require.Equal(t, ResultOK, shard.runCommand(newImportKey(fmt.Sprint("{a}", 2*index), 2*index, false)).Kind)
	}
	require.Equal(t, ResultInvalid, shard.runCommand(newImportKey("{a}refused", 3*maxSequenceRangeCount, false)).Kind)
	for index := range uint64(maxSequenceRangeCount) {
		require.Equal(t, ResultOK, shard.runCommand(newImportKey(fmt.Sprint("{a}", 2*index+1), 2*index+1, false)).Kind)
	}
	require.Equal(t, sequenceRanges{{0, 2 * maxSequenceRangeCount}}, shard.imports.ranges)
	require.Equal(t, 2*maxSequenceRangeCount, shard.CountKeys())
}

func TestFeedShowsAnImportWriteAsTheOrdinaryCommand(t *testing.T) {
	shard := newImportMove(t).source
	cursor := shard.GetFeedEnd()
	for index, key := range []string{"{a}string", "{a}hash", "{a}string"} {
		shard.runCommand(newImportKey(key, uint64(index), index == 1))
	}
	var actual []Op
	require.NoError(t, shard.ReadFeed(cursor, func(id FeedID, encoded []byte) bool {
		var record FeedRecord
		require.NoError(t, record.DecodeRecord(id, encoded))
		require.Empty(t, record.Changes[0].RequestID)
		actual = append(actual, record.Changes[0].Op)
		return true
	}))
	require.Equal(t, []Op{OpSet, OpHashSet, OpSetOnce}, actual)
}
