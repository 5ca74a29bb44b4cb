package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ClusterStatus is the state of all shards. Nodes are queried at slightly different times.
type ClusterStatus struct {
	ClusterID string `json:"cluster_id"`
	// Incarnation is that of the cluster file, or 0.
	Incarnation raft.HistoryID `json:"incarnation,omitzero"`
	Shards      []ShardStatus  `json:"shards"`
	// Machines is set by QueryHealth.
	Machines []adminapi.MachineStatus `json:"machines,omitempty"`
	// Group is set by QueryHealth, if the cluster has a configuration group.
	Group *GroupStatus `json:"configuration_group,omitempty"`
}

// ShardStatus is the state of one shard.
type ShardStatus struct {
	Shard int `json:"shard"`
	// Leader is the responding leader of the highest term, or raft.None.
	Leader raft.NodeID `json:"leader"`
	// IsServing is true if Leader can answer reads.
	IsServing bool `json:"is_serving"`
	// IsStarting is topology.Cluster.IsShardStarting. Such a shard has no problems, and counts as available.
	IsStarting bool           `json:"is_starting,omitempty"`
	Members    []MemberStatus `json:"members"`
}

// MemberStatus holds either the status of a node or the reason why it is unknown.
type MemberStatus struct {
	ID        raft.NodeID          `json:"id"`
	Machine   string               `json:"machine"`
	Zone      string               `json:"zone,omitempty"`
	IsLearner bool                 `json:"is_learner,omitempty"`
	Address   string               `json:"address"`
	Status    *adminapi.NodeStatus `json:"status,omitempty"`
	Error     string               `json:"error,omitempty"`
}

// GetClusterStatus queries every node.
func (c *Client) GetClusterStatus(ctx context.Context) ClusterStatus {
	status := ClusterStatus{ClusterID: c.cluster.ID, Incarnation: c.cluster.Incarnation, Shards: make([]ShardStatus, c.cluster.ShardCount)}
	_ = runConcurrently(len(status.Shards), func(shard int) error { // Failures are in MemberStatus.Error.
		status.Shards[shard] = c.GetShardStatus(ctx, shard)
		return nil
	})
	return status
}

// GetShardStatus queries every node of shard.
func (c *Client) GetShardStatus(ctx context.Context, shard int) ShardStatus {
	return c.queryShard(ctx, shard, func(*adminapi.NodeStatus) bool { return false })
}

// cancellationDelay lets the responsive members answer, because a cancelled query closes its connection.
const cancellationDelay = 20 * time.Millisecond

// queryShard cancels the remaining queries cancellationDelay after isSufficient has accepted a status.
func (c *Client) queryShard(ctx context.Context, shard int, isSufficient func(*adminapi.NodeStatus) bool) ShardStatus {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := c.cluster.GetShardNodes(shard)
	members := make([]MemberStatus, len(nodes))
	_ = ForEachNode(nodes, func(node topology.Node) error { // Failures are in MemberStatus.Error.
		member := &members[node.Replica]
		*member = MemberStatus{ID: node.ID, Machine: node.Machine, Zone: node.Zone, IsLearner: node.IsLearner, Address: node.GetClientAddress()}
		if status, err := c.GetStatus(ctx, node); err != nil {
			member.Error = err.Error()
		} else if member.Status = &status; isSufficient(&status) {
			time.AfterFunc(cancellationDelay, cancel)
		}
		return nil
	})
	result := ShardStatus{Shard: shard, IsStarting: c.cluster.IsShardStarting(shard), Members: members}
	var leaderTerm raft.Term
	for _, member := range members {
		if status := member.Status; status != nil && status.Replica.Role == raft.RoleLeader && status.Replica.Term >= leaderTerm {
			result.Leader, result.IsServing, leaderTerm = member.ID, status.IsServing(), status.Replica.Term
		}
	}
	return result
}

// FindLeader returns the node that serves shard, which may have joined it since c was made. It does not wait for paused followers.
func (c *Client) FindLeader(ctx context.Context, shard int) (topology.Node, error) {
	status := c.queryShard(ctx, shard, (*adminapi.NodeStatus).IsServing)
	if status.IsServing {
		leader, _ := c.cluster.FindNode(status.Leader)
		return leader, nil
	}
	for index, node := range c.cluster.GetShardNodes(shard) {
		if status.Members[index].Status == nil {
			continue
		}
		if newer, err := c.FetchShard(ctx, node); err == nil && newer.Revisions[shard].Number > c.cluster.Revisions[shard].Number {
			return c.WithCluster(newer).FindLeader(ctx, shard)
		}
	}
	return topology.Node{}, fmt.Errorf("shard %d: %s", shard, status.DescribeProblems())
}

// WaitForLeader calls FindLeader until it succeeds or ctx is done.
func (c *Client) WaitForLeader(ctx context.Context, shard int) (leader topology.Node, err error) {
	err = RetryUntilSuccess(ctx, func() (err error) {
		leader, err = c.FindLeader(ctx, shard)
		return err
	})
	return leader, err
}

// WaitUntilServing waits until each shard that is not starting has been seen with a lease.
func (c *Client) WaitUntilServing(ctx context.Context) error {
	return runConcurrently(c.cluster.ShardCount, func(shard int) error {
		if c.cluster.IsShardStarting(shard) {
			return nil
		}
		_, err := c.WaitForLeader(ctx, shard)
		return err
	})
}

// CheckServing returns an error that describes the shards that cannot answer reads.
func (s ClusterStatus) CheckServing() error {
	var failures []error
	for _, shard := range s.Shards {
		if !shard.IsServing && !shard.IsStarting {
			failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, shard.DescribeProblems()))
		}
	}
	if len(failures) == 0 {
		return errors.Join(s.checkOrigins(), s.checkConflicts())
	}
	return errors.Join(fmt.Errorf("%d of %d shards are not serving", len(failures), len(s.Shards)), joinErrors(failures))
}

// FindLeaderMember returns the status of Leader, or nil.
func (s ShardStatus) FindLeaderMember() *MemberStatus {
	index := slices.IndexFunc(s.Members, func(member MemberStatus) bool { return member.ID == s.Leader })
	if index < 0 {
		return nil
	}
	return &s.Members[index]
}

// CheckCaughtUp returns an error if Leader reports that the follower id is not caught up.
func (s ShardStatus) CheckCaughtUp(id raft.NodeID) error {
	leader := s.FindLeaderMember()
	if leader == nil {
		return nil
	}
	for _, peer := range leader.Status.Replica.Peers {
		if peer.ID == id && !peer.IsCaughtUp() {
			return fmt.Errorf("node %d is %s (it has confirmed index %d of %d to leader %d)",
				id, peer.DescribeProblem(), peer.MatchIndex, leader.Status.Replica.CommitIndex, s.Leader)
		}
	}
	return nil
}
