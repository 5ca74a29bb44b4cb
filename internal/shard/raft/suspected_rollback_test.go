package raft

import (
	"slices"
	"testing"
	"time"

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

func TestUnprovedLogEndNeedsAnAnswerFromEveryVoter(t *testing.T) {
	state, timing := HardState{Term: 1}, NewDefaultTiming()
	core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: timing}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
	core.DistrustLogEnd()
	later := clock.Instant(0).Add(10 * timing.ElectionTimeout)
	now := clock.Reading{Raw: later, Boot: later}
	for _, peer := range []NodeID{2, 3} {
		core.AdvanceTimers(now)
		require.Equal(t, clock.Never, core.restart.getRestartVoteTime(Position{}), "before the answer of node %d", peer)
		core.HandleMessage(now, &Message{Type: MessageProbeResponse, From: peer, To: 1, Term: 1, ProbeResponse: &ProbeResponse{Nonce: core.nonce, CannotVote: true}})
	}
	core.AdvanceTimers(now)
	require.False(t, core.state.IsRollbackSuspected)
}

// runUnprovedFollower delivers six appends of leader, at intervals of half an election timeout. The leader answers
// the probes behind the first answeredRoundCount of them. It returns node 1, and whether it was recovering after each.
func runUnprovedFollower(leader NodeID, answeredRoundCount Round) (core *Core, isRecovering []bool) {
	state, timing := HardState{Term: 1}, NewDefaultTiming()
	core = New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}, {ID: 3}}, Timing: timing, RequestTimeout: timing.ElectionTimeout / 2}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
	core.DistrustLogEnd()
	for round := range Round(6) {
		instant := clock.Instant(0).Add(time.Duration(round) * timing.ElectionTimeout / 2)
		now := clock.Reading{Raw: instant, Boot: instant}
		request := &Append{Round: round + 1, MaxPromise: timing.ElectionTimeout, Previous: Position{Index: 100, Term: 1}, Commit: 100}
		core.HandleMessage(now, &Message{Type: MessageAppend, From: leader, To: 1, Term: 1, Append: request})
		sentCount := len(core.outbox.messages)
		core.AdvanceTimers(now)
		for _, sent := range slices.Clone(core.outbox.messages[sentCount:]) {
			if sent.Type == MessageProbe && sent.To == leader && round < answeredRoundCount {
				response := &ProbeResponse{Nonce: sent.Probe.Nonce, SendTime: sent.Probe.SendTime, Last: request.Previous, CannotVote: true}
				core.HandleMessage(now, &Message{Type: MessageProbeResponse, From: leader, To: 1, Term: 1, ProbeResponse: response})
			}
		}
		isRecovering = append(isRecovering, core.state.IsRecovering)
	}
	return core, isRecovering
}

// The log of node 1 lacks the replacement of node 3 by node 4, so the voters that it knows can never be a majority.
func TestUnprovedLogEndRecoversOnceItsLeaderOutlastsTheQuorumTimeout(t *testing.T) {
	for _, leader := range []NodeID{2, 4} {
		_, isRecovering := runUnprovedFollower(leader, 6)
		require.Equal(t, []bool{false, false, false, false, false, true}, isRecovering, "leader %d", leader)
	}
}

// A growing delay spreads the appends of a leader that has since stepped down over any time.
func TestUnprovedLogEndStartsNoRecoveryWithoutALateAnswerOfItsLeader(t *testing.T) {
	_, isRecovering := runUnprovedFollower(2, 3)
	require.NotContains(t, isRecovering, true)
}

// A leader that resumes after a pause can answer its queued probes before its timers make it step down. It then sends no append.
func TestUnprovedLogEndStartsNoRecoveryUntilAnAppendFollowsTheLateAnswer(t *testing.T) {
	core, isRecovering := runUnprovedFollower(2, 0)
	require.NotContains(t, isRecovering, true)
	now, last := core.now, Position{Index: 100, Term: 1}
	response := &ProbeResponse{Nonce: core.nonce, SendTime: now.Raw, Last: last, CannotVote: true}
	core.HandleMessage(now, &Message{Type: MessageProbeResponse, From: 2, To: 1, Term: 1, ProbeResponse: response})
	core.AdvanceTimers(now)
	require.False(t, core.state.IsRecovering)
	request := &Append{Round: 7, MaxPromise: NewDefaultTiming().ElectionTimeout, Previous: last, Commit: 100}
	core.HandleMessage(now, &Message{Type: MessageAppend, From: 2, To: 1, Term: 1, Append: request})
	core.AdvanceTimers(now)
	require.True(t, core.state.IsRecovering)
}
