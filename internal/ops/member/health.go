package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// shardHealth is one observation of a shard that serves.
type shardHealth struct {
	adminclient.ShardStatus
	leader *adminapi.NodeStatus
	// layout lists the nodes that were queried.
	layout topology.Layout
}

func observeShard(ctx context.Context, client *adminclient.Client, shard int) (shardHealth, error) {
	status := client.GetShardStatus(ctx, shard)
	if status.IsStarting {
		return shardHealth{}, fmt.Errorf("%s: %s", status.DescribeProblems(), adminclient.StartingShardAdvice)
	}
	if !status.IsServing {
		return shardHealth{}, errors.New(status.DescribeProblems())
	}
	return shardHealth{ShardStatus: status, leader: status.FindLeaderMember().Status, layout: client.GetCluster().GetLayout(shard)}, nil
}

// observeCurrentShard is observeShard for the leader's layout.
func (o *Operator) observeCurrentShard(ctx context.Context, shard int) (shardHealth, error) {
	if _, err := o.findLeader(ctx, shard); err != nil {
		return shardHealth{}, err
	}
	return observeShard(ctx, o.getClient(), shard)
}

func (h shardHealth) getLeaderNode() topology.Node { return *h.layout.FindNode(h.Leader) }

// newQuorumRequest asks for a quorum of the voters of next without the node absent. It assumes
// that the nodes that do not vote yet will be available.
func (h shardHealth) newQuorumRequest(next topology.Layout, absent raft.NodeID) adminapi.QuorumRequest {
	request := adminapi.QuorumRequest{Revision: h.layout.Revision.Number, RequiredCount: raft.ComputeQuorum(next.CountVoters())}
	for _, id := range next.ListVoters() {
		if node := h.layout.FindNode(id); node == nil || node.IsLearner {
			request.RequiredCount--
		} else if id != absent {
			request.Voters = append(request.Voters, id)
		}
	}
	return request
}

func (o *Operator) verifyQuorum(ctx context.Context, health shardHealth, request adminapi.QuorumRequest) error {
	return o.getClient().VerifyQuorum(ctx, health.getLeaderNode(), request)
}

// findRunning returns the status of a member that has answered.
func (h shardHealth) findRunning(id raft.NodeID) (adminclient.MemberStatus, error) {
	index := slices.IndexFunc(h.Members, func(member adminclient.MemberStatus) bool { return member.ID == id })
	if index < 0 {
		return adminclient.MemberStatus{}, fmt.Errorf("node %d is not a member", id)
	}
	member := h.Members[index]
	if member.Status == nil {
		return member, fmt.Errorf("node %d is unreachable; leasekv machine must run on %s (%s)", id, member.Machine, member.Error)
	}
	return member, nil
}

func (h shardHealth) checkRunning(id raft.NodeID) error {
	_, err := h.findRunning(id)
	return err
}

// checkVoter returns nil if a quorum can rely on the node.
func (h shardHealth) checkVoter(id raft.NodeID) error { return h.checkMember(id, 0) }

// checkMember returns nil if the node runs, is caught up, and has applied the entry at index.
func (h shardHealth) checkMember(id raft.NodeID, index raft.Index) error {
	switch member, err := h.findRunning(id); {
	case err != nil:
		return err
	case member.Status.IsStopping:
		return fmt.Errorf("node %d is stopping", id)
	case member.Status.IsLoading():
		return fmt.Errorf("node %d is loading its data", id)
	case member.Status.Replica.IsRecovering || member.Status.Replica.AppliedIndex < index:
		if err := member.Status.Replica.SupportedFeatureVersion.CheckSupport(h.leader.Replica.FeatureVersion); err != nil {
			return fmt.Errorf("node %d cannot catch up until you upgrade machine %s: %w", id, member.Machine, err)
		}
		return fmt.Errorf("node %d is catching up: it has applied index %d of %d", id, member.Status.Replica.AppliedIndex, h.leader.Replica.CommitIndex)
	}
	return h.CheckCaughtUp(id)
}

// checkVoters returns an error if next lacks a quorum, or removes a voter whose replacement is less healthy.
func (h shardHealth) checkVoters(next topology.Layout) error {
	for _, node := range h.layout.Nodes {
		isReplacing := next.FindNode(node.ID) != nil && !node.IsLearner && next.FindNode(node.Replaces) == nil
		if err := h.checkRunning(node.ID); err != nil && isReplacing && h.checkRunning(node.Replaces) == nil {
			return fmt.Errorf("node %d runs, but its replacement does not, which leasekv member cancel would remove: %w", node.Replaces, err)
		}
		if err := h.checkVoter(node.ID); err != nil && isReplacing && h.checkVoter(node.Replaces) == nil {
			return fmt.Errorf("node %d is caught up, but its replacement is not, which leasekv member cancel would remove: %w", node.Replaces, err)
		}
	}
	return checkQuorum(next, h.checkVoter)
}

// isImpairedReplacement reports whether node is not caught up although the voter that it replaces is. checkVoters then keeps that voter.
func isImpairedReplacement(status adminclient.ShardStatus, node topology.Node) bool {
	if !status.IsServing {
		return false
	}
	health := shardHealth{ShardStatus: status, leader: status.FindLeaderMember().Status}
	return health.checkVoter(node.ID) != nil && health.checkVoter(node.Replaces) == nil
}

// checkQuorum returns an error unless a majority of the voters of layout pass checkVoter.
func checkQuorum(layout topology.Layout, checkVoter func(id raft.NodeID) error) error {
	var problems []string
	for _, node := range layout.Nodes {
		if node.IsLearner {
			continue
		}
		if err := checkVoter(node.ID); err != nil {
			problems = append(problems, err.Error())
		}
	}
	voterCount := layout.CountVoters()
	if availableCount, quorum := voterCount-len(problems), raft.ComputeQuorum(voterCount); availableCount < quorum {
		return fmt.Errorf("%d of %d voters would be available, and a quorum needs %d: %s", availableCount, voterCount, quorum, strings.Join(problems, "; "))
	}
	return nil
}

// checkQuorumWithout is checkQuorum for a shard whose node absent has stopped.
func checkQuorumWithout(layout topology.Layout, absent raft.NodeID, checkVoter func(id raft.NodeID) error) error {
	return checkQuorum(layout, func(id raft.NodeID) error {
		if id == absent {
			return fmt.Errorf("node %d would be down", id)
		}
		return checkVoter(id)
	})
}

// waitUntilCaughtUp waits until node is caught up, and has applied what its leader had committed at the call.
func (o *Operator) waitUntilCaughtUp(ctx context.Context, node topology.Node) error {
	var commitIndex raft.Index
	isMember := true
	err := o.waitUntil(ctx, node.Shard, fmt.Sprintf("node %d to catch up", node.ID), func() error {
		_, err := o.findLeader(ctx, node.Shard)
		if _, isMember = o.GetCluster().FindNode(node.ID); err != nil || !isMember {
			return err
		}
		health, err := observeShard(ctx, o.getClient(), node.Shard)
		if err != nil {
			return err
		}
		if commitIndex == 0 {
			commitIndex = health.leader.Replica.CommitIndex
		}
		return health.checkMember(node.ID, commitIndex)
	})
	if !isMember {
		return fmt.Errorf("shard %d: node %d has been removed: %w", node.Shard, node.ID, ErrConcurrentChange)
	}
	return err
}
