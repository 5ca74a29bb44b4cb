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
	for _, answer := range []struct {
		from                     NodeID
		isRecovering, cannotVote bool
	}{{from: 2}, {from: 3}, {from: 4, isRecovering: true}, {from: 5, cannotVote: true}, {from: 5}} {
		require.True(t, core.state.IsRollbackSuspected, "before the answer %+v", answer)
		response := &ProbeResponse{Nonce: core.nonce, IsRecovering: answer.isRecovering, CannotVote: answer.cannotVote}
		core.HandleMessage(clock.Reading{}, &Message{Type: MessageProbeResponse, From: answer.from, To: 1, Term: 1, ProbeResponse: response})
		core.AdvanceTimers(clock.Reading{})
	}
	require.False(t, core.state.IsRollbackSuspected)
}
