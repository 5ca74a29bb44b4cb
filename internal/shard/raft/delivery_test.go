package raft

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntriesAreRepeatedOnlyAfterTheirPingIsEchoed(t *testing.T) {
	for name, request := range map[string]Message{
		"query": {Type: MessageQuery, Report: &CommitReport{Query: 1}}, "requested copy": {Type: MessageProbe, Probe: &Probe{RequestsEntries: true}}, "relayed copy": {Type: MessageProbe, Probe: &Probe{}},
	} {
		t.Run(name, func(t *testing.T) {
			network := createQueryNetwork(t, 3)
			holder := network.nodes[1].core
			request.From, request.To, request.Term = 3, 2, holder.state.Term
			network.runScript("kill 3")
			data := make([]byte, maxRepeatedCopySize)
			_, err := network.nodes[0].core.ProposeEntry(network.readClock(network.nodes[0]), data)
			require.NoError(t, err)
			for range 2 {
				var sent []Message
				for range 5 {
					network.runScript("advance 300ms")
					if name == "relayed copy" {
						holder.restart.check = &restartCheck{logs: map[NodeID]Position{}, relayed: logSuffix{entries: []Entry{{Index: 100, Term: request.Term, Data: data}}}}
					}
					network.deliverMessage(&request)
					sent = append(sent, holder.TakeMessages()...)
				}
				isPing := func(message Message) bool { return message.Type == MessagePing }
				require.Len(t, slices.DeleteFunc(slices.Clone(sent), func(message Message) bool { return len(message.Entries) == 0 }), 1)
				network.deliverMessage(&Message{Type: MessagePingResponse, From: 3, To: 2, Ping: sent[slices.IndexFunc(sent, isPing)].Ping})
			}
		})
	}
}

func TestEntriesThatCannotBeMergedAreNotRequestedAgainAtOnce(t *testing.T) {
	network := createQueryNetwork(t, 3)
	network.runScript("kill 3", "propose 1", "advance 1s", "propose 1", "kill 1")
	network.nodes[1].core.CompactLog(0, math.MaxInt64)
	network.runScript("restart 3", "advance 1s")
	core := network.nodes[2].core
	require.Len(t, core.restart.check.relayed.entries, 1)
	require.False(t, core.restart.newProbe(2).RequestsEntries)
}

func TestLostPingIsRepeatedAndEntriesFollowAfterAnElectionTimeout(t *testing.T) {
	network := createQueryNetwork(t, 3)
	holder := network.nodes[1].core
	network.runScript("kill 3", "propose 1")
	for range 2 {
		network.runScript("advance " + holder.config.Timing.ElectionTimeout.String())
		relayCount, pingCount := 0, 0
		for range 5 {
			network.deliverMessage(&Message{Type: MessageQuery, From: 3, To: 2, Term: holder.state.Term, Report: &CommitReport{Query: 1}})
			for _, message := range holder.TakeMessages() {
				relayCount += min(1, len(message.Entries))
				if message.Type == MessagePing {
					pingCount++
				}
			}
		}
		require.Equal(t, 1, relayCount)
		require.Equal(t, 5, pingCount)
	}
}
