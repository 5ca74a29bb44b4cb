package adminclient

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// GenerateHistoryID returns a random ID.
func GenerateHistoryID() raft.HistoryID { return raft.ComputeHistoryID([]byte(rand.Text())) }

// ProposeOrigin returns the origin of node, which takes a random one if it is empty and has none.
// So concurrent commands that ask the same node agree.
func (c *Client) ProposeOrigin(ctx context.Context, node topology.Node) (raft.HistoryID, error) {
	if err := c.sendCommand(ctx, node, adminapi.OriginPath, replica.OriginRequest{Origin: GenerateHistoryID(), KeepsExisting: true}); err != nil {
		return 0, AnnotateError(node, err)
	}
	status, err := c.GetStatus(ctx, node)
	return status.Replica.GetHistory().Origin, AnnotateError(node, err)
}

// oldReleaseError is an ErrAccessDenied, so that no command retries the node, or gives it up as unreachable.
type oldReleaseError struct{}

func (oldReleaseError) Error() string {
	return "it runs release 0.4.0 or earlier: " + adminapi.UpgradeAdvice
}

func (oldReleaseError) Unwrap() error { return ErrAccessDenied }

// checkCompatibility returns an error if node runs an unsupported release, or if the client's cluster file contradicts that of node.
// A backup would then omit shards, a restore would misplace keys, and a recover would count the wrong majority.
func (c *Client) checkCompatibility(node topology.Node, status *replica.Status) error {
	if status.SupportedFeatureVersion < adminapi.OldestFeatureVersion {
		return oldReleaseError{}
	}
	if err := c.cluster.GetFixedSettings(node.Shard).CheckMatch(status.GetHistory().Settings); err != nil {
		return fmt.Errorf("this command's cluster file differs from the node's: %w", err)
	}
	return nil
}

// OriginCounts holds the number of nodes of each origin.
type OriginCounts map[raft.HistoryID]int

// SelectOrigin returns the origin of more than half of the nodes, or 0 if there is no node.
func (o OriginCounts) SelectOrigin() (raft.HistoryID, error) {
	var best raft.HistoryID
	nodeCount := 0
	for origin, count := range o {
		if nodeCount += count; count > o[best] {
			best = origin
		}
	}
	if nodeCount > 0 && 2*o[best] <= nodeCount {
		return 0, fmt.Errorf("the nodes hold data of different runs of init or restore, and no incarnation has a majority (node counts: %v): "+
			"stop the nodes that run on the wrong directories", map[raft.HistoryID]int(o))
	}
	return best, nil
}

// ListHistories returns the histories of the nodes that respond and are not empty.
func (s ClusterStatus) ListHistories() (histories []raft.History) {
	for _, shard := range s.Shards {
		for _, member := range shard.Members {
			if member.Status != nil && member.Status.Replica.Term > 0 {
				histories = append(histories, member.Status.Replica.GetHistory())
			}
		}
	}
	return histories
}

// FindOrigin returns 0 if ListHistories is empty, and otherwise Incarnation, or without one the origin of most histories.
func (s ClusterStatus) FindOrigin() (raft.HistoryID, error) {
	counts := OriginCounts{}
	for _, history := range s.ListHistories() {
		counts[history.Origin]++
	}
	switch {
	case len(counts) == 0 || s.Incarnation == 0:
		return counts.SelectOrigin()
	case counts[s.Incarnation] == 0:
		return 0, fmt.Errorf("%w: no node has its incarnation %v (node counts: %v); use the file that the last init or restore has written",
			ErrOtherIncarnation, s.Incarnation, map[raft.HistoryID]int(counts))
	}
	return s.Incarnation, nil
}

// checkOrigins returns an error if the leader of a shard has another origin than the cluster, or an epoch that has ended.
func (s ClusterStatus) checkOrigins() error {
	expected, err := s.FindOrigin()
	if err != nil {
		return err
	}
	for _, shard := range s.Shards {
		if leader := shard.FindLeaderMember(); leader != nil && leader.Status.Replica.GetHistory().Origin != expected {
			return fmt.Errorf("shard %d runs on the directories of another init or restore: its incarnation %v differs from the cluster's %v",
				shard.Shard, leader.Status.Replica.GetHistory().Origin, expected)
		}
		if err := shard.CheckLeaderEpoch(); err != nil {
			return fmt.Errorf("shard %d: %w", shard.Shard, err)
		}
	}
	return nil
}

// CheckLeaderEpoch returns an error if a member holds the log of a later epoch than the leader, which does not hear that member.
func (s ShardStatus) CheckLeaderEpoch() error {
	leader := s.FindLeaderMember()
	for _, member := range s.Members {
		if leader == nil || member.Status == nil {
			continue
		}
		own, other := &leader.Status.Replica, &member.Status.Replica
		if other.Epoch > own.Epoch && other.LastIndex >= other.Epoch.GetMinIndex() && other.GetHistory().CheckOrigin(own.GetHistory()) == nil {
			return fmt.Errorf("leader %d is in epoch %d, but node %d holds the later epoch %d: start the nodes whose data you give up on empty directories",
				leader.ID, own.Epoch, member.ID, other.Epoch)
		}
	}
	return nil
}

// describeRefusals returns the refusals of the leader or, without one, of the member that is not excluded and
// refuses the fewest peers. Refusals are mutual, so those of a foreign node name all the others.
func (s ShardStatus) describeRefusals() (problems []string) {
	source := s.FindLeaderMember()
	for index, member := range s.Members {
		if s.Leader == raft.None && member.Status != nil && member.Status.Replica.ExclusionCause == "" && len(member.Status.Replica.RefusedPeers) > 0 &&
			(source == nil || len(member.Status.Replica.RefusedPeers) < len(source.Status.Replica.RefusedPeers)) {
			source = &s.Members[index]
		}
	}
	if source == nil {
		return nil
	}
	for _, refused := range source.Status.Replica.RefusedPeers {
		problems = append(problems, fmt.Sprintf("node %d is refused by node %d (%s): start it with the shard's cluster file, on its own directory or an empty one",
			refused.Peer, source.ID, refused.Cause))
	}
	return problems
}
