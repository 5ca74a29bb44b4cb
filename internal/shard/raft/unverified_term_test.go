package raft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotDoesNotReplaceConflictingCommit(t *testing.T) {
	network, leader := createFork(t, erasedWrites...)
	network.proposeUntil(leader, 30)
	network.runScript("advance 11s")
	leader.CompactLog(0, math.MaxInt64)
	holder := network.nodes[0].core
	expected := holder.log.getLastPosition()
	require.Zero(t, leader.findFollower(1).match)
	require.False(t, holder.AcceptSnapshot(leader.config.ID, leader.DescribeApplied()))
	require.Equal(t, expected, holder.log.getLastPosition())
	require.ErrorIs(t, holder.CheckConflict(), ErrConflict)
}

func TestSnapshotReplacesLogThatPrecedesUnverifiedTerm(t *testing.T) {
	network, leader := createFork(t)
	network.proposeUntil(leader, 30)
	require.True(t, network.nodes[0].core.AcceptSnapshot(leader.config.ID, leader.DescribeApplied()))
}

func TestErasedTermIsNotReused(t *testing.T) {
	network, leader := createFork(t, "transfer 1 2", "advance 2s", "transfer 2 1", "advance 2s")
	require.Equal(t, Term(3), network.nodes[0].core.log.getLastPosition().Term)
	require.Greater(t, leader.state.Term, Term(3))
	network.proposeUntil(leader, 10)
	expected := leader.log.getLastPosition()
	network.runScript("kill all", "heal all all", "restart all", "advance 30s")
	require.True(t, network.findLeader().log.containsPosition(expected))
}

func TestNoVoteForLogWithoutOwnCommit(t *testing.T) {
	network, leader := createFork(t, erasedWrites...)
	holder := network.nodes[0].core
	network.deliverMessage(&Message{Type: MessageVote, From: 4, To: 1, Term: leader.state.Term + 1, Vote: &VoteRequest{Last: leader.log.getLastPosition()}})
	require.Equal(t, None, holder.state.Vote)
}
