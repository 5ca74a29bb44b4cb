package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
}

// ShardStatus is the state of one shard.
type ShardStatus struct {
	Shard int `json:"shard"`
	// Leader is the responding leader of the highest term, or raft.None.
	Leader raft.NodeID `json:"leader"`
	// IsServing is true if Leader can answer reads.
	IsServing bool           `json:"is_serving"`
	Members   []MemberStatus `json:"members"`
}

// MemberStatus holds either the status of a node or the reason why it is unknown.
type MemberStatus struct {
	ID      raft.NodeID          `json:"id"`
	Machine string               `json:"machine"`
	Address string               `json:"address"`
	Status  *adminapi.NodeStatus `json:"status,omitempty"`
	Error   string               `json:"error,omitempty"`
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
		*member = MemberStatus{ID: node.ID, Machine: node.Machine, Address: node.GetClientAddress()}
		if status, err := c.GetStatus(ctx, node); err != nil {
			member.Error = err.Error()
		} else if member.Status = &status; isSufficient(&status) {
			time.AfterFunc(cancellationDelay, cancel)
		}
		return nil
	})
	result := ShardStatus{Shard: shard, Members: members}
	var leaderTerm raft.Term
	for _, member := range members {
		if status := member.Status; status != nil && status.Replica.Role == raft.RoleLeader && status.Replica.Term >= leaderTerm {
			result.Leader, result.IsServing, leaderTerm = member.ID, status.IsServing(), status.Replica.Term
		}
	}
	return result
}

// FindLeader returns the node that serves shard. It does not wait for paused followers.
func (c *Client) FindLeader(ctx context.Context, shard int) (topology.Node, error) {
	status := c.queryShard(ctx, shard, (*adminapi.NodeStatus).IsServing)
	if !status.IsServing {
		return topology.Node{}, fmt.Errorf("shard %d: %s", shard, status.DescribeProblems())
	}
	leader, _ := c.cluster.FindNode(status.Leader)
	return leader, nil
}

// WaitForLeader calls FindLeader until it succeeds or ctx is done.
func (c *Client) WaitForLeader(ctx context.Context, shard int) (leader topology.Node, err error) {
	err = RetryUntilSuccess(ctx, func() (err error) {
		leader, err = c.FindLeader(ctx, shard)
		return err
	})
	return leader, err
}

// WaitUntilServing waits until each shard has been seen with a lease.
func (c *Client) WaitUntilServing(ctx context.Context) error {
	return runConcurrently(c.cluster.ShardCount, func(shard int) error {
		_, err := c.WaitForLeader(ctx, shard)
		return err
	})
}

// CheckServing returns an error that describes the shards that cannot answer reads.
func (s ClusterStatus) CheckServing() error {
	var failures []error
	for _, shard := range s.Shards {
		if !shard.IsServing {
			failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, shard.DescribeProblems()))
		}
	}
	if len(failures) == 0 {
		return errors.Join(s.checkOrigins(), s.checkConflicts())
	}
	return errors.Join(fmt.Errorf("%d of %d shards are not serving", len(failures), len(s.Shards)), joinErrors(failures))
}

// CheckCommitting returns an error that describes the shards that serve reads without a caught-up majority.
func (s ClusterStatus) CheckCommitting() error {
	var failures []error
	for _, shard := range s.Shards {
		if shard.lacksCommitQuorum() {
			failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, shard.DescribeProblems()))
		}
	}
	return joinErrors(failures)
}

func (s ShardStatus) lacksCommitQuorum() bool {
	return s.IsServing && s.FindLeaderMember().Status.CountToleratedFailures() < 0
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

// DescribeProblems says why the shard is not serving and which members cannot vote or are not caught up.
// It returns an empty string for a healthy shard.
func (s ShardStatus) DescribeProblems() string {
	problems := s.describeRefusals()
	emptyCount, recoveringCount, obsoleteCount := 0, 0, 0
	var maxLastIndex, maxKnownCommitIndex raft.Index
	for _, member := range s.Members {
		if status := member.Status; status != nil {
			maxLastIndex, maxKnownCommitIndex = max(maxLastIndex, status.Replica.LastIndex), max(maxKnownCommitIndex, status.Replica.KnownCommitIndex)
		}
		switch status := member.Status; {
		case status == nil:
			problems = append(problems, fmt.Sprintf("node %d is unreachable (%s)", member.ID, member.Error))
		case status.IsLoading():
			problems = append(problems, fmt.Sprintf("node %d is loading", member.ID))
		case s.describeExclusion(status) != "":
			problems = append(problems, fmt.Sprintf("node %d is excluded (%s)", member.ID, s.describeExclusion(status)))
		case status.Replica.IsEmpty:
			emptyCount++
			recoveringCount++
			problems = append(problems, fmt.Sprintf("node %d is empty", member.ID))
		case status.Replica.IsRecovering:
			recoveringCount++
			problems = append(problems, fmt.Sprintf("node %d is recovering (%s)", member.ID, status.Replica.RecoveryCause))
		case status.Replica.IsSuperseded:
			recoveringCount++
			problems = append(problems, fmt.Sprintf("node %d has run on another directory, and must recover", member.ID))
		case status.Replica.IsRollbackSuspected:
			recoveringCount++
			problems = append(problems, fmt.Sprintf("node %d may have been rolled back, and waits for an answer from every voter", member.ID))
		case status.Replica.IsLogObsolete:
			obsoleteCount++
			problems = append(problems, fmt.Sprintf("node %d awaits the data of epoch %d", member.ID, status.Replica.Epoch))
		case !s.IsServing && status.Replica.KnownCommitIndex > 0:
			problems = append(problems, fmt.Sprintf("node %d votes only for a log with the committed index %d", member.ID, status.Replica.KnownCommitIndex))
		default:
			if err := s.CheckCaughtUp(member.ID); err != nil {
				problems = append(problems, err.Error())
			}
		}
	}
	for _, member := range s.Members {
		if member.Status != nil && member.Status.IsDiskStalled {
			problems = append(problems, fmt.Sprintf("the disk of node %d is stalled", member.ID))
		}
		if member.Status != nil && member.Status.Replica.MachineMemory.IsRefusingWrites {
			problems = append(problems, fmt.Sprintf("the machine of node %d is low on memory, so writes that add data are refused", member.ID))
		}
	}
	if leader := s.FindLeaderMember(); leader != nil {
		if limit, found := leader.Status.Counters["memory_limit_bytes"]; found && uint64(leader.Status.Replica.MemoryBytes) >= limit {
			problems = append(problems, "the data is at memory_limit_mib, so writes that add data are refused")
		}
		for _, divergence := range leader.Status.Replica.Divergences {
			problems = append(problems, fmt.Sprintf("the state of node %d differs from the leader's since index %d", divergence.Peer, divergence.Index))
		}
	}
	switch {
	case s.lacksCommitQuorum():
		problems = slices.Insert(problems, 0, "too few voters are caught up to commit writes")
	case s.IsServing:
	case emptyCount == len(s.Members):
		return "every node is empty: run leasekv init for a new cluster, or leasekv restore if the shard has lost its data"
	case 2*recoveringCount >= len(s.Members):
		problems = slices.Insert(problems, 0, "too many nodes are empty or recovering to form a majority: see leasekv recover")
	case 2*obsoleteCount > len(s.Members):
		problems = slices.Insert(problems, 0, "leasekv restore or recover is in progress, or was interrupted and must be run again")
	case maxLastIndex < maxKnownCommitIndex:
		problems = slices.Insert(problems, 0, "no responding node holds the committed entries: wait for a node that does, or see leasekv recover")
	default:
		problems = slices.Insert(problems, 0, "no node holds a lease")
	}
	return strings.Join(problems, "; ")
}
