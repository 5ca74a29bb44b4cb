package kv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestKeyStatisticsMatchAScan(t *testing.T) {
	state, random := NewSeededState(1), rand.New(rand.NewPCG(1, 2))
	defer state.Close()
	for step := range 2000 {
		now := raft.LogTime(step) * raft.LogTime(time.Second)
		state.AdvanceTime(now)
		key := []byte{byte(random.IntN(100))}
		if lookup := state.keys.findKey(key); lookup.isStored && step%7 == 0 {
			state.keys.removeRecord(&lookup)
		} else {
			state.keys.putRecord(&lookup, key, &keyContents{expiry: raft.LogTime(step%2) * (now + raft.LogTime(1+random.IntN(300))*raft.LogTime(time.Second))})
		}
		state.RunMaintenance()
		var expected KeyStatistics
		addKey := func(key []byte) {
			expected.KeyCount++
			if ttl, _ := state.GetTTL(key); ttl != NoTTL {
				expected.ExpiringCount++
				expected.TTLSecondSum += int64(ttl / time.Second)
			}
		}
		for cursor := state.ScanKeys(0, 10, addKey); cursor != 0; {
			cursor = state.ScanKeys(cursor, 10, addKey)
		}
		require.Equal(t, expected, state.GetKeyStatistics())
	}
}
