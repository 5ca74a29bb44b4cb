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
