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

func TestRestartCheckCoversPeerOutsideTheStoredMembership(t *testing.T) {
	const holder NodeID = 99
	core, position := restoreCore(HardState{Term: 1}, Entry{Index: 1, Term: 1}), Position{Index: 1, Term: 1}
	core.HandleMessage(clock.Reading{}, &Message{Type: MessageProbe, From: holder, To: 1, Term: 1, Probe: &Probe{}})
	for _, member := range sampleMembership {
		core.HandleMessage(clock.Reading{}, &Message{Type: MessageProbeResponse, From: member.ID, To: 1, Term: 1, ProbeResponse: &ProbeResponse{Nonce: core.nonce, Last: position}})
	}
	require.Positive(t, core.restart.getRestartVoteTime(position), "the earliest vote without the answer of the holder")

	core.AdvanceTimers(clock.Reading{})
	var probed []NodeID
	for _, message := range core.TakeMessages() {
		if message.Type == MessageProbe {
			probed = append(probed, message.To)
		}
	}
	require.Contains(t, probed, holder)

	last := Position{Index: 2, Term: 2}
	core.HandleMessage(clock.Reading{}, &Message{
		Type: MessageProbeResponse, From: holder, To: 1, Term: 2, Entries: []Entry{{Index: 2, Term: 2}},
		ProbeResponse: &ProbeResponse{Nonce: core.nonce, Last: last, Previous: position},
	})
	require.Equal(t, last, core.GetLastPosition())
}
