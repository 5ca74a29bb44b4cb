package raft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// createFork runs script while nodes 4 and 5 are cut off, and then rolls node 3 back to before it. Nodes 3, 4
// and 5 elect the returned leader while nodes 1 and 2, which hold the erased entries, are cut off.
func createFork(t *testing.T, script ...string) (*testNetwork, *Core) {
	network := &testNetwork{t: t}
	network.runScript("create 5", "upgrade", "advance 20s")
	node := network.nodes[2]
	state, entries := node.state, slices.Clone(node.entries)
	network.runScript("split 1,2,3 4,5")
	network.runScript(script...)
	network.runScript("advance 1s", "kill 3", "heal all all", "split 1,2 3,4,5")
	node.state, node.entries = state, entries
	network.runScript("change-boot 3", "restart 3", "advance 20s")
	leader := network.findLeader()
	require.Greater(t, leader.config.ID, NodeID(2))
	return network, leader
}

func (n *testNetwork) proposeUntil(leader *Core, lastIndex Index) {
	for leader.log.getLastIndex() < lastIndex {
		n.runLeaderCommand("propose", n.nodes[leader.config.ID-1], nil)
		n.runUntilIdle()
	}
}

var erasedWrites = slices.Repeat([]string{"propose 1"}, 10)

func TestFollowerAcknowledgesNoEntryThatItLacks(t *testing.T) {
	network, leader := createFork(t, erasedWrites...)
	network.runScript("hold 2 all")
	common := leader.log.getPosition(leader.leader.firstIndex - 1)
	network.deliverMessage(&Message{
		Type: MessageAppend, From: leader.config.ID, To: 2, Term: leader.state.Term,
		Append: &Append{Round: 1, MaxPromise: network.timing.ElectionTimeout, Previous: common},
	})
	network.runUntilIdle()
	response := network.held[slices.IndexFunc(network.held, func(message Message) bool { return message.Type == MessageAppendResponse })].AppendResponse
	require.Equal(t, common.Index, max(response.Match, response.Received, response.CommitAck))
}

func TestHolderKeepsItsLogAndTheForkStops(t *testing.T) {
	for name, lastIndex := range map[string]Index{"shorter leader log": 0, "longer leader log": 30} {
		t.Run(name, func(t *testing.T) {
			network, leader := createFork(t, erasedWrites...)
			holder := network.nodes[0]
			expected := slices.Clone(holder.entries)
			network.proposeUntil(leader, lastIndex)
			network.runScript("heal all all", "advance 30s")
			require.Equal(t, expected, holder.entries)
			require.ErrorIs(t, holder.core.CheckConflict(), ErrConflict)
			query := holder.core.RequestQuery(network.readClock(holder))
			network.runScript("advance 1s")
			require.Less(t, holder.core.GetAnsweredQuery(), query, "the stopped nodes must not complete a quorum read of a holder")
			for _, node := range network.nodes[2:5] {
				require.ErrorIs(t, node.core.CheckMissingCommit(), ErrConflict)
				require.False(t, node.core.CanQuery() || node.core.IsLeader())
			}

			network.nodes[leader.config.ID-1].core = nil
			network.runScript("advance 60s")
			for _, node := range network.nodes[:5] {
				require.True(t, node.core == nil || !node.core.IsLeader(), "node %d was elected with the votes of nodes 1 and 2", node.id)
			}
		})
	}
}

// A leader of release 0.3.0 sends no summary, and ignores the one that it receives.
func TestLeaderWithoutSummaryChangesNoTerm(t *testing.T) {
	network, leader := createFork(t, erasedWrites...)
	holder := network.nodes[0].core
	expected := holder.state.Term
	for _, index := range []Index{leader.leader.firstIndex, leader.leader.firstIndex - 1} {
		network.deliverMessage(&Message{
			Type: MessageAppend, From: leader.config.ID, To: 1, Term: leader.state.Term,
			Append: &Append{Round: 1, Previous: leader.log.getPosition(index)},
		})
		require.Equal(t, expected, holder.state.Term)
		require.ErrorIs(t, holder.CheckConflict(), ErrConflict)
	}
}

func TestAtMostOneOfTwoHistoriesContinues(t *testing.T) {
	// Each history is compacted up to its last position. The others are its term boundaries.
	for name, test := range map[string]struct {
		first, second           []Position
		expectsConflict, isKept bool
	}{
		"prefix":                        {[]Position{{5, 1}}, []Position{{5, 1}, {6, 5000}, {20, 5000}}, false, false},
		"shorter original":              {[]Position{{6, 1}}, []Position{{5, 1}, {6, 5000}, {20, 5000}}, true, true},
		"longer original":               {[]Position{{30, 2}}, []Position{{5, 1}, {6, 5000}, {20, 5000}}, true, true},
		"shared unverified term":        {[]Position{{1, 1}, {2, 4200}, {9, 4200}}, []Position{{1, 1}, {2, 4200}, {5, 4200}, {6, 9000}, {20, 9000}}, true, true},
		"original restarts later":       {[]Position{{9, 1}, {10, 7000}, {6, 1}, {10, 7000}, {30, 7000}}, []Position{{5, 1}, {6, 5000}, {8, 5000}}, true, true},
		"uncommitted at the restart":    {[]Position{{9, 1}, {10, 7000}, {5, 1}, {10, 7000}, {30, 7000}}, []Position{{5, 1}, {6, 5000}, {8, 5000}}, true, false},
		"restart under 0.3.0":           {[]Position{{9, 1}, {10, 7000}, {30, 7000}}, []Position{{5, 1}, {6, 5000}, {8, 5000}}, true, false},
		"both unverified from an index": {[]Position{{5, 1}, {6, 7000}, {30, 7000}}, []Position{{5, 1}, {6, 5000}, {20, 5000}}, true, false},
		"neither unverified":            {[]Position{{30, 1}}, []Position{{20, 2}}, true, false},
		"unverified after the fork":     {[]Position{{8, 2}}, []Position{{9, 1}, {10, 5000}, {20, 5000}}, true, false},
	} {
		compareHistories := func(local, remote []Position) (isContradicted, isKept bool) {
			summarize := func(positions []Position) *CommitSummary {
				return &CommitSummary{Commit: positions[len(positions)-1], TermBoundaries: positions[:len(positions)-1]}
			}
			log := newLog(SnapshotMetadata{Position: local[len(local)-1]}, nil)
			isContradicted = log.contradictsSummary(summarize(local), summarize(remote))
			return isContradicted, isContradicted && log.isOriginalHistory(summarize(local), summarize(remote))
		}
		isContradicted, isKept := compareHistories(test.first, test.second)
		require.Equal(t, []bool{test.expectsConflict, test.isKept}, []bool{isContradicted, isKept}, name)
		isContradicted, isKept = compareHistories(test.second, test.first)
		require.Equal(t, []bool{test.expectsConflict, false}, []bool{isContradicted, isKept}, name)
	}
}

// A peer may hold an uncommitted entry of a later term at an index that this node knows to be committed.
func TestPeerMessagesDoNotTruncateCommit(t *testing.T) {
	for _, messageType := range []MessageType{MessageProbeResponse, MessageQuery} {
		t.Run(messageType.String(), func(t *testing.T) {
			network := &testNetwork{t: t}
			network.runScript("create 3", "upgrade", "propose 1", "advance 20s")
			core := network.nodes[2].core
			expected := core.log.getLastPosition()
			previous, other := core.log.getPosition(expected.Index-1), Position{Index: expected.Index, Term: 2}
			message := Message{
				Type: messageType, From: 2, To: 3, Term: 2, Generation: PendingGeneration, Entries: []Entry{{Index: other.Index, Term: other.Term}},
			}
			if messageType == MessageQuery {
				message.Report = &CommitReport{Nonce: core.nonce, Previous: previous, Committed: other}
			} else {
				message.ProbeResponse = &ProbeResponse{Nonce: core.nonce, Previous: previous, Last: other}
			}
			network.deliverMessage(&message)
			require.Equal(t, expected, core.log.getLastPosition())
		})
	}
}

func TestQueryIgnoresCommitOfAnotherHistory(t *testing.T) {
	network, leader := createFork(t, erasedWrites...)
	holder := network.nodes[1]
	network.runScript("heal all all")
	network.links[link{leader.config.ID, 1}], network.links[link{leader.config.ID, 2}] = linkCut, linkCut
	query := holder.core.RequestQuery(network.readClock(holder))
	holder.core.query.deadline = network.readClock(holder).Raw.Add(network.timing.ElectionTimeout)
	network.runScript("advance 1s")
	require.Less(t, holder.core.GetAnsweredQuery(), query)
}
