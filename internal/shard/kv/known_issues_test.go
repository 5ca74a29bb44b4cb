package kv

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

func TestKnownIssueRaiseBeforeTheLastThousandIsForgotten(t *testing.T) {
	state, _, raiseHold := openHold(t)
	var raises []*Command
	for index := range maxExtendedRaiseCount + 1 {
		raises = append(raises, raiseHold(fmt.Sprint("night-", index, "-raise"), 0))
	}
	raiseHold("postponement", 100*holdDuration)
	state.AdvanceTime(raft.LogTime(99 * holdDuration))
	require.Zero(t, applyCommand(t, state, newSettlement(OpVoid, raises[0])).Payment.Released, "the correct amount is 1")
	require.EqualValues(t, 1, applyCommand(t, state, newSettlement(OpVoid, raises[1])).Payment.Released)
}

func TestKnownIssueLimitIsRefusedIfOnlyItsChangeOverflows(t *testing.T) {
	balance := Balance{Limit: math.MinInt64, Available: math.MinInt64}
	require.False(t, balance.changeLimit(900), "nothing is spent, so the correct result has 900 available")
}
