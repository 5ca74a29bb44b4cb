package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// requestCopy returns the answer of holder to a probe in which node 3 requests its missing entries.
func requestCopy(network *testNetwork, holder NodeID) Message {
	probe := network.nodes[2].core.restart.newProbe(holder)
	probe.RequestsEntries = true
	network.deliverMessage(&Message{Type: MessageProbe, From: 3, To: holder, Term: 1, Probe: probe})
	return network.nodes[holder-1].core.TakeMessages()[0]
}

func TestLeaderOmitsConfirmedEntriesFromProbeAnswers(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s", "split 1,2 3", "propose 1", "propose 1", "advance 1s")
	committed := network.nodes[0].core.log.getLastPosition()
	answer := requestCopy(network, 1)
	require.Empty(t, answer.Entries)
	require.Equal(t, committed, answer.ProbeResponse.Committed)
	require.Len(t, requestCopy(network, 2).Entries, 2, "a follower may not know every commit, so it omits no entry")

	network.runScript("split 1 2,3", "propose 1")
	answer = requestCopy(network, 1)
	require.Equal(t, committed, answer.ProbeResponse.Previous)
	require.Len(t, answer.Entries, 1, "the uncommitted entry")
}
