package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseIsPendingUntilItsAcknowledgement(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade")
	leader := network.findLeader()
	require.False(t, leader.IsReleasePending(3))
	network.runScript("split 1,2 3,4,5", "advance 8s")
	require.False(t, leader.IsReleasePending(2))
	require.True(t, leader.IsReleasePending(3))
	network.runScript("heal 3,4,5 1", "advance 8s")
	require.False(t, leader.IsReleasePending(3), "a later leader is known")
}

func TestFormerLeaderDoesNotWinIfItsSuccessorFails(t *testing.T) {
	for seed := range uint64(20) {
		network := &testNetwork{t: t, startCount: 3 * seed}
		network.runScript("create 3", "upgrade", "kill 2")
		network.findLeader().ReleaseLeadership(2, EventReleaseForTransfer)
		network.runUntilIdle()
		network.runScript("advance 3s")
		require.Equal(t, NodeID(3), network.findLeader().config.ID, "seed %d", seed)
	}
}
