package raft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// confirmFromMemory leaves nodes 2, 4 and 5, of which only node 2 has synced the last commit, and returns its index.
func confirmFromMemory(t *testing.T, needsSnapshot bool) (*testNetwork, Index) {
	network := createQueryNetwork(t, 5)
	if needsSnapshot {
		network.runScript("split 1,2,3 4,5", "propose 1", "advance 300ms")
		network.nodes[1].core.CompactLog(0, 0)
	} else {
		network.runScript("stall-disk 4,5", "hold 1 4", "advance 300ms", "heal 1 4")
	}
	delayed := slices.Clone(network.held)
	network.runScript("hold 3 1", "propose 1", "pause 3", "deliver", "kill 1", "heal all all", "advance 2s")
	network.held = delayed
	core := network.nodes[1].core
	require.Less(t, core.log.applied, core.log.commit)
	require.Equal(t, network.runQuery(2), core.GetAnsweredQuery())
	require.Equal(t, core.log.commit, core.log.applied)
	return network, core.log.commit
}

func TestVolatileAckRaisesTheAnswerOfANodeWithoutTheEntries(t *testing.T) {
	network, index := confirmFromMemory(t, true)
	core := network.nodes[1].core
	require.Less(t, network.nodes[3].core.log.commit, index)
	network.runQuery(2)
	core.query.answers[0].commit = core.log.getPosition(index - 1)
	require.False(t, core.hasMajorityUpTo(index-1), "a reader without the commit must not count nodes 4 and 5")
}

func TestVolatileAckRaisesTheOwnAnswer(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("split 1 2,3")
	core := network.nodes[1].core
	core.query.volatileAck = Position{Index: core.log.commit + 1, Term: core.GetTerm()}
	require.Greater(t, network.runQuery(2), core.GetBoundedQuery())
}

func TestCommitFromAVolatileAckBringsTheTermOfItsSender(t *testing.T) {
	network := createQueryNetwork(t, 5)
	network.runScript("split 1,2 3,4,5", "propose 1", "advance 300ms")
	node := network.nodes[1]
	core := node.core
	query := Message{
		Type: MessageQuery, From: 3, To: 2, Term: core.GetTerm() + 2,
		Committed: core.log.getPosition(core.log.commit), VolatileAck: core.GetLastPosition(),
	}
	core.HandleMessage(network.readClock(node), &query)
	require.Equal(t, query.VolatileAck.Index, core.log.commit)
	require.Equal(t, query.Term, core.GetTerm())
}

func TestHolderLearnsOfACommitFromAVolatileAck(t *testing.T) {
	network, index := confirmFromMemory(t, true)
	network.nodes[2].core.CompactLog(0, 0)
	network.runScript("kill 2", "resume 3")
	core := network.nodes[2].core
	require.Equal(t, network.runQuery(3), core.GetAnsweredQuery())
	require.Equal(t, index, core.log.applied)
}

func TestDelayedAppendDoesNotEndTheAbstentionAfterAVolatileAck(t *testing.T) {
	network, index := confirmFromMemory(t, false)
	network.runScript("split 4 2,5", "restart 4", "resume 4", "advance 16s", "deliver")
	core := network.nodes[3].core
	require.True(t, core.hasCaughtUpWithLeader())
	require.Less(t, core.log.getLastIndex(), index)
	require.True(t, core.isAbstaining())
}

func TestEchoedNonceEndsTheAbstentionOnlyUnderACurrentLeader(t *testing.T) {
	network := createQueryNetwork(t, 5)
	network.runScript("split 5 1,2,3,4", "restart 5", "advance 16s", "split 1 2,3,4", "heal 1,5 1,5", "advance 2s")
	require.True(t, network.nodes[4].core.isAbstaining())
	network.runScript("heal 1,2 1,2", "advance 1s")
	require.False(t, network.nodes[4].core.isAbstaining())
}

func TestEarlierProtocolVersionCountsNoAnswerBelowAVolatileAck(t *testing.T) {
	answer := Message{Type: MessageQueryResponse, Committed: Position{Index: 4, Term: 1}, VolatileAck: Position{Index: 5, Term: 1}}
	for version, expected := range map[ProtocolVersion]bool{volatileAckProtocolVersion - 1: true, volatileAckProtocolVersion: false} {
		var decoded Message
		require.NoError(t, DecodeMessage(AppendMessage(nil, &answer, version), &decoded, version))
		require.Equal(t, expected, decoded.IsRejected, "version %d", version)
	}
}
