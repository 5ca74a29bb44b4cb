package kv

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newTransaction(watches []Watch, steps ...*Command) *Command {
	transaction := &Transaction{Watches: watches}
	for _, step := range steps {
		transaction.Steps = append(transaction.Steps, AppendCommand(nil, step))
	}
	return &Command{Op: OpTransaction, Transaction: transaction}
}

func trackEntry(state *State, term raft.Term, index raft.Index) {
	state.TrackChanges(raft.Position{Term: term, Index: index}, raft.FeatureVersionTransactions)
}

func watchKeys(state *State, keys ...string) (watches []Watch) {
	for _, key := range keys {
		watches = append(watches, Watch{Key: []byte(key), Revision: state.AppendRevision(nil, []byte(key))})
	}
	return watches
}

func TestTransactionKeepsItsLogFormat(t *testing.T) {
	command := newTransaction([]Watch{{Key: []byte("w"), Revision: []byte{9}}}, newDel("a"), newDel("b"))
	encoded := AppendCommand(nil, command)
	require.Equal(t, "200001017701090204030101610403010162", hex.EncodeToString(encoded))
	require.Equal(t, raft.FeatureVersionTransactions, GetRequiredVersion(encoded))
	var decoded Command
	require.NoError(t, DecodeCommand(encoded, &decoded))
	require.Equal(t, command.Transaction, decoded.Transaction)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, decoded.Keys)
}

func TestTransactionWithAMalformedStepChangesNothing(t *testing.T) {
	state := newTestState(t, 1)
	for _, step := range []*Command{{Op: 255}, newTransaction(nil)} {
		encoded := AppendCommand(nil, newTransaction(nil, newSet("a", "1", 0), step))
		require.ErrorIs(t, state.ApplyCommand(encoded, new(Result)), wire.ErrMalformed)
		require.Zero(t, state.CountKeys())
	}
}

func TestWatchDecidesAlikeBeforeAndAfterASnapshot(t *testing.T) {
	apply := func(commands ...*Command) func(*State) {
		return func(state *State) {
			for _, command := range commands {
				applyCommand(t, state, command)
			}
		}
	}
	fill := func(count int) func(*State) { return func(state *State) { fillState(t, state, 0, count, "1", 0) } }
	refusedSet := newSet("present", "2", 0)
	refusedSet.Condition = ConditionIfAbsent
	for name, test := range map[string]struct {
		change   func(*State)
		expected ResultKind
	}{
		"next entry":             {func(state *State) { trackEntry(state, 1, 2) }, ResultOK},
		"writes without effect":  {apply(refusedSet, newDel("absent"), newDebit("present", 5, "id")), ResultOK},
		"full log of other keys": {fill(ChangeLogCapacity), ResultOK},
		"sweep of an older expiry": {func(state *State) {
			state.BeginSweep()
			state.RunMaintenance()
		}, ResultOK},
		"same value":          {apply(newSet("present", "1", 0)), ResultNil},
		"deletion":            {apply(newDel("present")), ResultNil},
		"creation and delete": {apply(newSet("absent", "1", 0), newDel("absent")), ResultNil},
		"expiry":              {func(state *State) { state.AdvanceTime(raft.LogTime(time.Hour)) }, ResultNil},
		"new term":            {func(state *State) { trackEntry(state, 2, 2); fill(10)(state) }, ResultNil},
		"restore":             {func(state *State) { trackEntry(state, 1, 100); fill(10)(state) }, ResultNil},
		"oldest change":       {func(state *State) { apply(newSet("present", "1", 0))(state); fill(ChangeLogCapacity - 1)(state) }, ResultNil},
		"overwritten change":  {func(state *State) { apply(newSet("present", "1", 0))(state); fill(ChangeLogCapacity)(state) }, ResultNil},
	} {
		state := newTestState(t, 1)
		trackEntry(state, 1, 1)
		apply(newSet("present", "1", 0), newSet("volatile", "1", time.Minute), newSet("absent", "1", time.Second))(state)
		state.AdvanceTime(raft.LogTime(time.Second))
		transaction := newTransaction(watchKeys(state, "present", "volatile", "absent"), newSet("output", "1", 0))
		test.change(state)
		restored := restoreState(t, 2, takeSnapshot(state))
		for _, replica := range []*State{state, restored} {
			require.Equal(t, test.expected, applyCommand(t, replica, transaction).Kind, name)
			_, found := replica.GetValueSize([]byte("output"))
			require.Equal(t, test.expected == ResultOK, found, name)
		}
		restored.Close()
	}
}

func TestOlderFeatureVersionHasNoChangeLog(t *testing.T) {
	state, untracked := newTestState(t, 1), newTestState(t, 1)
	trackEntry(state, 1, 1)
	state.TrackChanges(raft.Position{Term: 1, Index: 2}, raft.FeatureVersionConfirmedCommits)
	require.Equal(t, takeSnapshot(untracked), takeSnapshot(state))
	require.False(t, state.CheckWatches(watchKeys(state, "a")))
}

func TestCopyEstimateCoversTheStepsOfATransaction(t *testing.T) {
	const size = 100 << 10
	state, set := newTestState(t, 1), newSet("a", strings.Repeat("x", size), 0)
	expire := &Command{Op: OpExpire, Keys: set.Keys, TTL: time.Hour}
	var estimator CopyEstimator
	encoded := AppendCommand(nil, newTransaction(nil, expire, set, expire, expire))
	require.Equal(t, 2*size, estimator.EstimateCopySize(encoded, state, 0))
	estimator.AddCommand(encoded, 0)
	require.Equal(t, size, estimator.EstimateCopySize(AppendCommand(nil, expire), state, 1))
}
