package raft

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const largeEntrySize = 1 << 20

// proposeLargeEntries makes node 1 commit entryCount entries, and calls afterCommit after each.
func (n *testNetwork) proposeLargeEntries(entryCount int, afterCommit func()) {
	leader, data := n.nodes[0], make([]byte, largeEntrySize)
	for range entryCount {
		_, err := leader.core.ProposeEntry(n.readClock(leader), data)
		require.NoError(n.t, err)
		n.runUntilIdle()
		n.runScript("advance 200ms")
		afterCommit()
	}
}

func TestCompactionDoesNotReopenWindow(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	leader, follower := network.nodes[0].core, network.nodes[2]
	follower.isDiskStalled = true
	network.runScript("propose 1", "advance 31s")
	network.proposeLargeEntries(10, func() { leader.CompactLog(0, math.MaxInt64) })
	require.Less(t, follower.core.GetUnsyncedSize(), burstWindowSize+largeEntrySize)
}

func TestFollowerBoundsUnsyncedEntries(t *testing.T) {
	for _, messageType := range []MessageType{MessageAppend, MessageQueryResponse, MessageProbeResponse} {
		t.Run(messageType.String(), func(t *testing.T) {
			network := &testNetwork{t: t}
			network.runScript("create 3", "advance 1s")
			core, data := network.nodes[2].core, make([]byte, largeEntrySize)
			core.query.hasCommitFloor = true
			for range 2 * maxUnsyncedSize / largeEntrySize {
				last := core.log.getLastPosition()
				next := Position{Index: last.Index + 1, Term: last.Term}
				message := &Message{From: 1, Term: last.Term, Entries: []Entry{{Index: next.Index, Term: next.Term, Data: data}}}
				switch messageType {
				case MessageAppend:
					message.Append = &Append{Previous: last}
					core.acceptEntries(message)
				case MessageQueryResponse:
					message.Report = &CommitReport{Previous: last, Committed: next}
					core.query.acceptCommitted(message)
				default:
					message.ProbeResponse = &ProbeResponse{Previous: last, Last: next}
					core.restart.copyEntries(message)
				}
			}
			require.InDelta(t, maxUnsyncedSize, core.GetUnsyncedSize(), largeEntrySize)
			require.LessOrEqual(t, core.follower.received, core.log.getLastIndex())
		})
	}
}

// A rejection would make the leader resend its window in every round trip.
func TestFollowerRequestsRefusedEntriesOnlyAfterItsSync(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s", "split 1,2 3")
	leader, follower := network.nodes[0].core, network.nodes[2]
	network.proposeLargeEntries(maxUnsyncedSize/largeEntrySize+4, func() {})
	follower.isDiskStalled = true
	follower.core.log.mergeEntries(slices.Clone(leader.log.entries[:len(leader.log.entries)-4]))
	leader.findFollower(3).sent = leader.log.getLastIndex()
	network.runScript("heal all all", "advance 3s")
	require.Equal(t, leader.log.getLastIndex()-4, follower.core.log.getLastIndex())
	require.True(t, leader.leader.isResponsive(leader.findFollower(3)))
	require.Zero(t, leader.findFollower(3).rewindRound)

	follower.isDiskStalled = false
	network.runScript("advance 3s")
	require.True(t, leader.HasPeerSynced(3, leader.log.getLastIndex()))
}
