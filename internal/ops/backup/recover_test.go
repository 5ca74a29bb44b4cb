package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func newMember(lastTerm raft.Term, lastIndex raft.Index, isRecovering bool) Member {
	return Member{Inventory: replica.Inventory{LastTerm: lastTerm, Status: replica.Status{LastIndex: lastIndex, IsRecovering: isRecovering}}}
}

// newLayout returns a layout of the voters ids.
func newLayout(revision uint64, ids ...raft.NodeID) topology.Layout {
	layout := topology.Layout{Revision: topology.Revision{Number: revision}, PreferredLeader: ids[0]}
	for _, id := range ids {
		layout.Nodes = append(layout.Nodes, topology.Node{ID: id})
	}
	return layout
}

// planMembers numbers members from 1, and plans with a cluster file that lists the first configuredCount.
func planMembers(members []Member, configuredCount int, options RecoveryOptions) RecoveryPlan {
	var layout topology.Layout
	members = slices.Clone(members)
	for index := range members {
		member := &members[index]
		member.Node.ID, member.Inventory.Status.ID = raft.NodeID(index+1), raft.NodeID(index+1)
		if index < configuredCount {
			layout.Nodes = append(layout.Nodes, member.Node)
		}
		if layout.PreferredLeader == raft.None && !member.Node.IsLearner {
			layout.PreferredLeader = member.Node.ID
		}
	}
	for index := range members {
		if inventory := &members[index].Inventory; inventory.Members == nil && members[index].Err == nil {
			inventory.Members = layout.GetMembership()
		}
	}
	return newRecoveryPlan(newShardSurvey(layout, members), options)
}

func describePlan(plan RecoveryPlan) string {
	switch {
	case plan.Obstacle != nil:
		return plan.Obstacle.Error()
	case plan.IsNeeded:
		return fmt.Sprint(plan.DescribeConsequences())
	}
	return "not needed"
}

func TestRecoveryPlans(t *testing.T) {
	intact, empty, unreachable := newMember(2, 10, false), newMember(0, 0, true), Member{Err: errors.New("connection refused")}
	fenced := intact
	fenced.Inventory.Status.Epoch, fenced.Inventory.Status.IsLogObsolete = 9, true
	learner := intact
	learner.Node.IsLearner = true
	awaiting := intact
	awaiting.Inventory.KnownCommit = raft.Position{Index: 11, Term: 2}
	following := awaiting
	following.Inventory.Status.Leader = 1
	for _, test := range []struct {
		members  []Member
		expected string
	}{
		{[]Member{intact, intact, unreachable}, "not needed"},
		{[]Member{intact, awaiting, empty}, "MAY BE LOST: every write after index 10, with its request ID. Index 11 was committed"},
		{[]Member{newMember(2, 11, false), awaiting, empty}, "not needed"},
		{[]Member{intact, following, empty}, "not needed"},
		{[]Member{intact, empty, empty}, "log of node 1 up to index 10"},
		{[]Member{intact, newMember(1, 30, true), newMember(2, 11, true)}, "log of node 3 up to index 11"},
		{[]Member{intact, empty, unreachable}, "voters that do not respond (3) may hold later writes"},
		{[]Member{intact, empty}, "No acknowledged write is lost"},
		{[]Member{intact, intact, empty, empty}, "MAY BE LOST: every write after index 10"},
		{[]Member{fenced, fenced, intact}, "MAY BE LOST"},
		{[]Member{intact, unreachable, unreachable}, "1 voters respond, and 2 must"},
		{[]Member{intact, empty, {Err: replica.ErrLoading}}, "node 3 is still loading"},
		{[]Member{newMember(2, 9, false), empty, empty, learner}, "Node 4 is a learner, and becomes a voter"},
		{[]Member{learner, intact, empty, empty}, "log of node 2 up to index 10"},
		{[]Member{empty, empty, empty}, "use leasekv restore --shard 0"},
	} {
		actual := describePlan(planMembers(test.members, len(test.members), RecoveryOptions{}))
		if !strings.Contains(actual, test.expected) {
			t.Errorf("expected %q, actual %q", test.expected, actual)
		}
	}
}

func TestEpochExceedsThoseOfTheMembersAndFollowsTheClock(t *testing.T) {
	members := []Member{{Inventory: replica.Inventory{Status: replica.Status{Epoch: 90}}}}
	for elapsed, expected := range map[time.Duration]raft.Epoch{-time.Hour: 91, time.Hour: 91, 2 * time.Hour: 120} {
		if actual := chooseEpoch(members, epochOrigin.Add(elapsed)); actual != expected {
			t.Errorf("at %v: expected epoch %d, actual %d", elapsed, expected, actual)
		}
	}
}

func TestRemovedUnreachableMembersAreDropped(t *testing.T) {
	seed, unreachable := newMember(2, 10, false), Member{Err: errors.New("connection refused")}
	plan := planMembers([]Member{seed, unreachable, unreachable}, 3, RecoveryOptions{RemovesUnreachable: true})
	var actual []raft.NodeID
	for _, member := range plan.listDroppedMembers(plan.computeNextLayout(1)) {
		actual = append(actual, member.ID)
	}
	if expected := []raft.NodeID{2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("expected nodes %v, actual %v", expected, actual)
	}
}
