package kv

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLongRetentionKeepsNoLaterRequestID(t *testing.T) {
	const requestCount, roundCount = 30_000, 6
	state := newTestState(t, 1)
	applyCommand(t, state, newSet("card", "100", 0))
	first := newDebit("card", 60, "first")
	first.Retention = 720 * time.Hour
	applyCommand(t, state, first)
	for round := range roundCount {
		for number := range requestCount {
			command := newDebit(formatKey(number), 1, strconv.Itoa(round))
			command.HasExactRetention = true
			applyCommand(t, state, command)
		}
		if round%2 == 1 {
			state = restoreState(t, 2, takeSnapshot(state))
			t.Cleanup(state.Close)
		}
		require.LessOrEqual(t, len(state.requests.queues), 2)
		state.AdvanceTime(raft.LogTime(time.Duration(round+1) * 2 * time.Hour))
		finishMaintenance(state)
		require.Equal(t, 1, state.CountRequestIDs())
		require.Less(t, state.GetMemoryUsage(), int64(1<<20))
		checkResult(t, newApproval(40), applyCommand(t, state, first))
	}
}

func TestSnapshotCopiesRequestsThatExpireMeanwhile(t *testing.T) {
	const requestCount = 100_000
	state := newTestState(t, 1)
	addRequests := func(requestID string) {
		for number := range requestCount {
			command := newDebit(formatKey(number), 1, requestID)
			command.Retention, command.HasExactRetention = time.Duration(3-number%3)*time.Hour, true
			applyCommand(t, state, command)
		}
	}
	addRequests("first")
	snapshot, expectedHash := state.BeginSnapshot(), state.GetHash()
	defer snapshot.Close()
	state.AdvanceTime(raft.LogTime(4 * time.Hour))
	finishMaintenance(state)
	require.Equal(t, state.requests.index.getMemoryUsage(), state.GetMemoryUsage())
	require.GreaterOrEqual(t, snapshot.GetRetainedSize(), int64(requestCount*len(requestDigest{})))
	addRequests("second")

	restored := newTestState(t, 2)
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.NoError(t, restored.RestoreChunk(chunk))
	}
	require.Equal(t, expectedHash, restored.GetHash())
	require.Zero(t, snapshot.GetRetainedSize())
	state.AdvanceTime(raft.LogTime(8 * time.Hour))
	finishMaintenance(state)
	require.Len(t, state.requests.freeBlockNumbers, len(state.requests.blocks))
}

// The expected hash is that of a build with feature version 0, which shares a shard during an upgrade.
func TestHashWithoutExactRetentionIsUnchanged(t *testing.T) {
	state := newTestState(t, 1)
	var actual uint64
	for number := range 5000 {
		state.AdvanceTime(raft.LogTime(time.Duration(number) * time.Second))
		command := newDebit("card", 1, strconv.Itoa(number%700))
		command.Retention = time.Duration(1+number*7%17) * time.Minute
		applyCommand(t, state, command)
		actual = 31*actual + state.GetHash()
	}
	require.Equal(t, uint64(0xa9d83d9055b565dd), actual)
}

func TestBeginSweepFreesFewExpiredKeys(t *testing.T) {
	state := newTestState(t, 1)
	fillState(t, state, 0, 1000, "v", 0)
	fillState(t, state, 1000, 1001, "v", time.Second)
	state.AdvanceTime(raft.LogTime(time.Minute))
	finishMaintenance(state)
	previousUsage := state.GetMemoryUsage()
	state.BeginSweep()
	finishMaintenance(state)
	require.Equal(t, previousUsage-minCellSize, state.GetMemoryUsage())
}
