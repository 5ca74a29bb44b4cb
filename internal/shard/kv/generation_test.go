package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// journal/bugs/void-refunds-a-later-balance.md
func TestKnownIssueVoidRefundsALaterBalanceOfTheSameGeneration(t *testing.T) {
	state := newTestState(t, 1)
	state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.FeatureVersionCorrections)
	debits := map[Generation]*Command{}
	for index := range 1 << 19 {
		debit := newDebit("card", 60, fmt.Sprint("debit-", index))
		applyCommand(t, state, newSet("card", "100", 0))
		applyCommand(t, state, debit)
		balance, _ := state.GetBalance(debit.Keys[0])
		if earlier := debits[balance.Generation]; earlier != nil {
			applyCommand(t, state, newSettlement(OpVoid, earlier))
			balance, _ = state.GetBalance(debit.Keys[0])
			require.EqualValues(t, 100, balance.Available, "the known issue is fixed if 40 remain")
			t.Logf("%s and %s have the same generation", earlier.RequestID, debit.RequestID)
			return
		}
		debits[balance.Generation] = debit
	}
	t.Fatal("no two generations are equal, so the known issue is fixed")
}
