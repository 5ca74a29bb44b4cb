package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func restoreCore(state HardState, entries ...Entry) *Core {
	core := New(Config{ID: 1, Members: sampleMembership, Timing: NewDefaultTiming()}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, entries, 0)
	return core
}

func TestStatusReportsTheKnownCommitWhileTheLogIsOlder(t *testing.T) {
	state := HardState{Term: 2, KnownCommit: Position{Index: 1, Term: 2}}
	longerLog := restoreCore(state, Entry{Index: 1, Term: 1}, Entry{Index: 2, Term: 1})
	require.Equal(t, state.KnownCommit, longerLog.GetStatus().KnownCommit)
	require.Zero(t, restoreCore(state, Entry{Index: 1, Term: 2}).GetStatus().KnownCommit)
}

func TestNodeWithAKnownCommitCannotFoundANewShard(t *testing.T) {
	require.True(t, restoreCore(HardState{IsRecovering: true}).IsEmpty())
	require.False(t, restoreCore(HardState{IsRecovering: true, KnownCommit: Position{Index: 1, Term: 1}}).IsEmpty())
}
