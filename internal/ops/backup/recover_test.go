package backup

import (
	"errors"
	"fmt"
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
		{[]Member{intact, empty, unreachable}, "MAY BE LOST: every write after index 10"},
		{[]Member{intact, intact, empty, empty}, "No acknowledged write is lost"},
		{[]Member{fenced, fenced, intact}, "MAY BE LOST"},
		{[]Member{intact, unreachable, unreachable}, "1 voters respond, and 2 must"},
		{[]Member{intact, empty, {Err: replica.ErrLoading}}, "node 3 is still loading"},
		{[]Member{newMember(2, 9, false), empty, empty, learner}, "Node 4 is a learner, and becomes a voter"},
		{[]Member{learner, intact, empty, empty}, "log of node 2 up to index 10"},
		{[]Member{empty, empty, empty}, "use leasekv restore --shard 0"},
	} {
		var layout topology.Layout
		for index := range test.members {
			member := &test.members[index]
			member.Node.ID, member.Inventory.Status.ID = raft.NodeID(index+1), raft.NodeID(index+1)
			layout.Nodes = append(layout.Nodes, member.Node)
		}
		actual, plan := "not needed", newRecoveryPlan(layout, test.members, RecoveryOptions{})
		if plan.Obstacle != nil {
			actual = plan.Obstacle.Error()
		} else if plan.IsNeeded {
			actual = fmt.Sprint(plan.DescribeConsequences())
		}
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
