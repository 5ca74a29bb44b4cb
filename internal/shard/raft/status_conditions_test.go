package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (n *testNetwork) getConditions(id NodeID) Conditions {
	return n.nodes[id-1].core.GetConditions(n.readClock(n.nodes[id-1]))
}

func TestFollowersOfASilentLeaderHearEachOther(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("advance 5s", "kill 1", "advance 3s")
	require.Equal(t, []NodeID{3}, network.getConditions(2).HeardPeers)
	network.runScript("kill 3", "advance 3s")
	require.Empty(t, network.getConditions(2).HeardPeers)
}

func TestObservationStartsAgainAtARestart(t *testing.T) {
	network := createQueryNetwork(t, 3)
	first := network.getConditions(2).Observation
	network.runScript("transfer 1 3", "advance 1s")
	later := network.getConditions(2).Observation
	require.Equal(t, first.Start, later.Start)
	require.Greater(t, later.CommitTerm, first.CommitTerm)
	network.runScript("restart 2", "advance 1s")
	leader := network.nodes[2].core.GetStatus()
	require.Equal(t, Observation{Start: Position{Index: leader.CommitIndex, Term: leader.Term}, VoterCount: 3, CommitTerm: leader.Term}, network.getConditions(2).Observation)
}
