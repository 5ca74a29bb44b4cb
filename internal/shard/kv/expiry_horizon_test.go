package kv

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestBoundTreeMatchesALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tree boundTree
	expected := slices.Repeat([]raft.LogTime{maxLogTime}, 3*boundFanout*boundFanout)
	for step := range expected {
		block := random.IntN(min(len(expected), 1+step*step))
		expected[block] = drawItem(random, maxLogTime, raft.LogTime(random.IntN(1000)))
		tree.setBound(block, expected[block])
		require.Equal(t, slices.Min(expected), tree.getMinimum())
		end, limit := random.IntN(len(expected)), raft.LogTime(random.IntN(20))
		expectedBlock := end - 1
		for expectedBlock >= 0 && expected[expectedBlock] > limit {
			expectedBlock--
		}
		require.Equal(t, expectedBlock, tree.findLastBlock(end, limit))
	}
}

// Records move between blocks, and large cells are reused, while the scheduling lags and a snapshot is open.
func TestCountAndHashAreExactAcrossTheHorizon(t *testing.T) {
	const keyCount = 1500
	state, random, expiries := newTestState(t, 1), rand.New(rand.NewPCG(1, 2)), map[string]raft.LogTime{}
	for range 150 {
		snapshot, expectedHash := state.BeginSnapshot(), state.GetHash()
		for range 200 {
			key, ttl := formatKey(random.IntN(keyCount)), time.Duration(1+random.IntN(600))*time.Second
			if random.IntN(3) == 0 {
				applyCommand(t, state, newDel(key))
				delete(expiries, key)
			} else {
				applyCommand(t, state, newSet(key, strings.Repeat("v", drawItem(random, 1, 1, 30, minLargeSize)), ttl))
				expiries[key] = state.keys.now.AddDuration(ttl)
			}
			if random.IntN(150) == 0 {
				state.RunMaintenance()
			}
		}
		advanceBy(state, drawItem(random, time.Second, 20*time.Second, 70*time.Second))
		maps.DeleteFunc(expiries, func(_ string, expiry raft.LogTime) bool { return expiry <= state.keys.now })
		require.Len(t, expiries, state.CountKeys())
		restored := restoreState(t, 2, finishSnapshot(snapshot))
		require.Equal(t, expectedHash, restored.GetHash())
		restored.Close()
	}
}

func TestDistantExpiryTimesTakeNoMemory(t *testing.T) {
	const keyCount = 10_000
	equal, distinct := newTestState(t, 1), newTestState(t, 1)
	fillState(t, equal, 0, keyCount, "1", time.Hour)
	for number := range keyCount {
		applyCommand(t, distinct, newSet(formatKey(number), "1", time.Hour+time.Duration(number)*time.Second))
	}
	require.Equal(t, equal.GetMemoryUsage(), distinct.GetMemoryUsage())
}
