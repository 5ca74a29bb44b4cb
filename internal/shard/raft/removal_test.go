package raft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedNodeFormsNoMajorityWithRolledBackVoter(t *testing.T) {
	for _, isLoading := range []bool{false, true} {
		network := &testNetwork{t: t}
		network.runScript("create 3", "upgrade")
		rolledBack, removed := network.nodes[1], network.nodes[2]
		state, entries := rolledBack.state, slices.Clone(rolledBack.entries)
		network.runScript("change-membership 1 1,2", "propose 1")
		network.runScript("split 1,2 3")
		if isLoading {
			network.runScript("start 3")
		}
		removed.core.MarkRemoved()
		if isLoading {
			network.runScript("load 3")
		}
		network.runScript("split 1 2,3", "kill 2,3", "heal 2,3 2,3")
		rolledBack.state, rolledBack.entries = state, entries
		network.runScript("restart 2,3", "advance 30s")
		require.False(t, rolledBack.core.IsLeader() || removed.core.IsLeader(), "isLoading=%t", isLoading)
	}
}

func TestEarlierRecoveryDoesNotUndoAStoredRemoval(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade", "wipe 3", "restart 3", "advance 1s")
	removed := network.nodes[2]
	require.False(t, removed.state.IsRecovering)
	network.runScript("change-membership 1 1,2", "advance 1s")
	removed.core.MarkRemoved()
	network.runScript("advance 1s")
	require.True(t, removed.state.IsRecovering)
}

func TestFormerVotersAreReplicatedAndExpire(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade")
	members := slices.Clone(network.members)
	for index := range members {
		members[index].Location = fmt.Sprint("host-", index)
	}
	leader, follower := network.nodes[0], network.nodes[1]
	for _, next := range []Membership{members, members[:2]} {
		require.Empty(t, follower.core.ListFormerVoters())
		require.NoError(t, leader.core.ChangeMembership(network.readClock(leader), next))
		network.runScript("advance 1s")
	}
	network.runScript("restart 2", "advance 1s")
	voters := follower.core.ListFormerVoters()
	require.Len(t, voters, 1)
	require.Equal(t, members[2], voters[0].Member)

	snapshot := follower.core.DescribeApplied()
	for age, expectedCount := range map[LogTime]int{LogTime(formerVoterRetention): 1, LogTime(formerVoterRetention) + 1: 0} {
		snapshot.Time = voters[0].RemovalTime + age
		network.startNode(follower)
		follower.core.RestoreState(network.readClock(follower), follower.state, snapshot, nil, snapshot.Index)
		require.Len(t, follower.core.ListFormerVoters(), expectedCount)
	}
}

func TestEpochRecordsDroppedMembers(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade")
	newMember := func(id NodeID) Member { return Member{ID: id, Location: fmt.Sprint("host-", id)} }
	seed, members := network.nodes[0], Membership{newMember(1), newMember(2), newMember(3)}
	for _, next := range []Membership{members, members[:2]} {
		require.NoError(t, seed.core.ChangeMembership(network.readClock(seed), next))
		network.runScript("advance 1s", "propose 1", "advance 1s")
	}
	age := seed.core.DescribeApplied().Time - seed.core.ListFormerVoters()[0].RemovalTime
	require.Positive(t, age)
	require.NoError(t, seed.core.FenceEpoch(1, History{}, 0))
	listFormerVoters := func(logTime LogTime, reported ...Member) []FormerVoter {
		snapshot, err := seed.core.DescribeEpochStart(1, members[:1], nil)
		require.NoError(t, err)
		snapshot.Time = logTime
		seed.core.RecordDroppedMembers(&snapshot, reported)
		decoded, err := decodeRegistry(EncodeRegistry(snapshot.Registry))
		require.NoError(t, err)
		require.Equal(t, snapshot.Registry.FormerVoters, decoded.FormerVoters)
		return decoded.FormerVoters
	}

	const lateTime = 2 * LogTime(formerVoterRetention)
	learner := Member{ID: 4, IsLearner: true, Location: newMember(4).Location}
	require.Equal(t, []FormerVoter{{members[2], lateTime - age}, {members[1], lateTime}, {newMember(4), lateTime}}, listFormerVoters(lateTime, members[0], members[1], learner))
	require.Equal(t, []FormerVoter{{members[2], 0}, {members[1], 0}}, listFormerVoters(0))
	var reported Membership
	for id := range NodeID(maxFormerVoterCount - 1) {
		reported = append(reported, newMember(4+id))
	}
	voters := listFormerVoters(0, reported...)
	require.Len(t, voters, maxFormerVoterCount)
	require.Equal(t, members[1], voters[0].Member, "the oldest removal must be discarded first")
}

func TestRestartedNodeAwaitsFormerVotersOnlyAfterANewEpoch(t *testing.T) {
	formerVoters := []FormerVoter{{Member: Member{ID: 3, Location: "host-3"}}}
	for name, test := range map[string]struct {
		epoch                  Epoch
		formerVoters           []FormerVoter
		hearsLeader, isDelayed bool
	}{
		"former voters":   {epoch: 1, formerVoters: formerVoters, isDelayed: true},
		"leader":          {epoch: 1, formerVoters: formerVoters, hearsLeader: true},
		"first epoch":     {formerVoters: formerVoters},
		"no former voter": {epoch: 1},
	} {
		t.Run(name, func(t *testing.T) {
			network := &testNetwork{t: t}
			network.runScript("create 1")
			node, position := network.nodes[0], Position{Index: test.epoch.GetMinIndex() + 1, Term: test.epoch.GetMinTerm() + 1}
			node.state = HardState{Term: position.Term}
			network.startNode(node)
			core, now := node.core, network.readClock(node)
			core.RestoreState(now, node.state, SnapshotMetadata{Position: position, Membership: network.members, Registry: Registry{FormerVoters: test.formerVoters}}, nil, position.Index)
			if test.hearsLeader {
				core.HandleMessage(now, &Message{Type: MessageAppend, From: 2, To: 1, Term: position.Term, Append: &Append{Previous: position}})
				core.HandleMessage(now, &Message{Type: MessageRelease, From: 2, To: 1, Term: position.Term, Release: Release{Leader: 2, Term: position.Term}})
				core.restart.endCheck() // The restart check would wait for an answer of node 2.
			}
			require.Equal(t, test.isDelayed, core.election.getCampaignTime() > now.Raw)
			require.LessOrEqual(t, core.election.getCampaignTime(), now.Raw.Add(core.config.Timing.ElectionTimeout/2))
		})
	}
}
