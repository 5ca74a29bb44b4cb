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
