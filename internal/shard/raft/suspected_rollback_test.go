package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestSuspectedRollbackEndsOnlyIfEveryMajorityHasAnIntactVoter(t *testing.T) {
	state := HardState{Term: 1, IsRollbackSuspected: true}
	core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
	for _, answer := range []Message{{From: 2}, {From: 3}, {From: 4, IsRejected: true}, {From: 5, IsStalled: true}, {From: 5}} {
		require.True(t, core.state.IsRollbackSuspected, "before the answer %+v", answer)
		answer.Type, answer.To, answer.Term, answer.Nonce = MessageProbeResponse, 1, 1, core.nonce
		core.HandleMessage(clock.Reading{}, &answer)
		core.AdvanceTimers(clock.Reading{})
	}
	require.False(t, core.state.IsRollbackSuspected)
}
