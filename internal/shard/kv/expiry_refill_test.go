package kv

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDistinctExpiryTimesTakeBoundedMemory(t *testing.T) {
	const keyCount = 20_000
	state := newTestState(t, 1)
	fillState(t, state, 0, keyCount, "1", 0)
	initialSize := state.GetDataSize()
	for number := range keyCount {
		applyCommand(t, state, &Command{Op: OpExpire, Keys: [][]byte{[]byte(formatKey(number))}, TTL: time.Duration(keyCount-number) * time.Second})
	}
	for second := range keyCount + 1 {
		now := raft.LogTime(time.Duration(second) * time.Second)
		require.LessOrEqual(t, now, state.keys.schedule.horizon.value, "AdvanceTime would refill the schedule in one step")
		state.AdvanceTime(now)
		finishMaintenance(state)
		require.Equal(t, keyCount-second, state.CountKeys())
		require.LessOrEqual(t, state.GetDataSize(), initialSize+initialSize/16)
	}
}

// The state is large enough for a refill to span many commands, which move, add and remove cells around its cursor.
func TestCountAndHashStayExactDuringRefills(t *testing.T) {
	type expectedKey struct {
		expiry raft.LogTime
		hash   uint64
	}
	const keyCount = 1500
	state, random, expected := newTestState(t, 1), rand.New(rand.NewPCG(1, 2)), map[string]expectedKey{}
	var now raft.LogTime
	refillingCount := 0
	for range 20_000 {
		for range 5 {
			key, value := formatKey(random.IntN(keyCount)), strings.Repeat("v", random.IntN(20))
			if ttl := time.Duration(random.IntN(4000)-500) * time.Millisecond; ttl > 0 {
				applyCommand(t, state, newSet(key, value, ttl))
				expiry := now.AddDuration(ttl)
				expected[key] = expectedKey{expiry, xxhash.Sum64(appendKeyRecord(nil, []byte(key), &keyContents{value: []byte(value), expiry: expiry}))}
			} else {
				applyCommand(t, state, newDel(key))
				delete(expected, key)
			}
		}
		if state.keys.schedule.isRefilling {
			refillingCount++
		}
		elapsed := time.Duration(random.IntN(10)) * time.Millisecond
		if random.IntN(200) == 0 {
			elapsed *= 100
		}
		now = now.AddDuration(elapsed)
		state.AdvanceTime(now)
		maps.DeleteFunc(expected, func(_ string, key expectedKey) bool { return key.expiry <= now })
		nextExpiry, _ := state.GetNextExpiry()
		var hash uint64
		for _, key := range expected {
			hash += key.hash
			checkEqual(t, "next expiry is a future lower bound", true, now < nextExpiry && nextExpiry <= key.expiry)
		}
		require.Equal(t, len(expected), state.CountKeys())
		require.Equal(t, hash, state.GetHash())
	}
	require.NoError(t, state.CheckIntegrity())
	require.Greater(t, refillingCount, 1000)
}
