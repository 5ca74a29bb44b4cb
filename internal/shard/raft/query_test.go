package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcknowledgementOfFailedLeaderConfirmsItsLastCommit(t *testing.T) {
	for reader := NodeID(2); reader <= 5; reader++ {
		network := createQueryNetwork(t, 5)
		network.nodes[3].isDiskStalled, network.nodes[4].isDiskStalled = true, true
		network.runScript("split 1,2,3 4,5", "propose 1")
		expected := network.nodes[0].core.log.applied
		network.runScript("kill 1", "heal all all")
		core := network.nodes[reader-1].core
		require.Less(t, core.log.applied, expected)
		require.Equal(t, network.runQuery(reader), core.GetAnsweredQuery())
		require.Equal(t, expected, core.log.applied)
	}
}

func TestQueriesAreBoundedWhileCommitCannotBeConfirmed(t *testing.T) {
	for _, killed := range []string{"1,3", "3"} {
		network := createQueryNetwork(t, 5)
		network.nodes[3].isDiskStalled, network.nodes[4].isDiskStalled = true, true
		// Node 3 syncs the entry, and fails before it learns of the commit.
		network.runScript("hold 3 1", "propose 1", "kill 3", "deliver", "kill "+killed)
		core := network.nodes[1].core
		for range 3 {
			require.Equal(t, network.runQuery(2), core.GetBoundedQuery())
		}
		require.Zero(t, core.GetAnsweredQuery(), "node 1 must count once")
		applied, commit := core.GetUnappliedRange()
		require.Equal(t, applied+1, commit)
	}
}

func TestInheritedCommitIsPendingBeforeLeaderSendsAMessage(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("cut 2,3 1", "propose 1")
	core := network.nodes[1].core
	last := core.log.getLastPosition()
	network.deliverMessage(&Message{Type: MessageQueryResponse, From: 3, To: 2, Term: last.Term, Generation: core.GetGeneration(3), Report: &CommitReport{Committed: last}})
	core.becomeLeader(electionResult{})
	_, commit := core.GetUnappliedRange()
	require.Equal(t, last.Index, commit)
}
