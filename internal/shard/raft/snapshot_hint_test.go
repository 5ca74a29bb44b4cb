package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestRefusedSnapshotRaisesAHintThatCopiedEntriesHaveOutdated(t *testing.T) {
	c := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: NewDefaultTiming()}, HardState{Term: 1}, clock.Reading{})
	c.RestoreState(clock.Reading{}, HardState{Term: 1}, SnapshotMetadata{}, []Entry{{Index: 1, Term: 1}}, 0)
	c.lowerHint(Position{Index: 5, Term: 1})
	c.log.appendEntries(Entry{Index: 2, Term: 1})
	expected := Position{Index: 2, Term: 1}
	require.False(t, c.InstallSnapshot(SnapshotMetadata{Position: expected}, 1))
	require.Equal(t, expected, c.follower.hint)
}
