package kv

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLimitChangeFailsOnlyIfAnAmountOverflows(t *testing.T) {
	amounts := []int64{math.MinInt64, math.MinInt64 + 900, -900, 0, 900, math.MaxInt64 - 900, math.MaxInt64}
	subtract := func(left, right *big.Int) *big.Int { return new(big.Int).Sub(left, right) }
	for _, oldLimit := range amounts {
		for _, unspent := range amounts[1:] {
			for _, newLimit := range amounts {
				balance := Balance{Limit: oldLimit, Held: 5, Available: unspent - 5}
				spent := subtract(big.NewInt(oldLimit), big.NewInt(unspent))
				newUnspent := subtract(big.NewInt(newLimit), spent)
				available := subtract(newUnspent, big.NewInt(5))
				isValid := spent.IsInt64() && newUnspent.IsInt64() && available.IsInt64()
				require.Equal(t, isValid, balance.changeLimit(newLimit), "limit %d to %d, unspent %d", oldLimit, newLimit, unspent)
				if isValid {
					require.Equal(t, Balance{Limit: newLimit, Held: 5, Available: available.Int64()}, balance)
				}
			}
		}
	}
}

func TestLargeLimitChangeNeedsTheFeatureVersion(t *testing.T) {
	for version, expected := range map[raft.FeatureVersion]ResultKind{raft.FeatureVersionPayments: ResultOverflow, raft.FeatureVersionCorrections: ResultBalance} {
		state, setLimit := newTestState(t, 1), newDebit("card", 900, "limit")
		state.TrackChanges(raft.Position{Term: 1, Index: 1}, version)
		applyCommand(t, state, newSet("card", "-9223372036854775808", 0))
		setLimit.Op = OpSetLimit
		require.Equal(t, expected, applyCommand(t, state, setLimit).Kind)
	}
}
