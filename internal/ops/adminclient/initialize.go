package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// Initialization gives all nodes one random incarnation, and then has two steps.
// PrepareInit records the directory IDs of all members of a shard on
// each member, and requires all of them to be empty. ActivateNode turns a prepared member into a
// voter. A wiped directory has a new ID and no record, so ActivateNode alone never revives it.

// ErrNotEmpty means that a shard has both members with data and empty members that were not
// prepared with them.
var ErrNotEmpty = errors.New("init needs every member to be empty")

// NodeStatuses is parallel to a list of nodes. PrepareShards and ActivateShards need that list
// to be topology.Cluster.Nodes.
type NodeStatuses []adminapi.NodeStatus

// InitializeCluster waits for every node, then initializes the shards that are not yet
// initialized and returns their count. It resumes an interrupted run. If a node is missing or
// PrepareShards refuses a shard, it modifies nothing.
func (c *Client) InitializeCluster(ctx context.Context) (shardCount int, err error) {
	statuses, err := c.WaitForNodes(ctx, c.cluster.Nodes)
	if err != nil {
		return 0, fmt.Errorf("init needs every node to be running: %w", err)
	}
	for _, status := range statuses {
		if actual := status.Replica.GetHistory().Origin; !status.Replica.IsEmpty && !c.cluster.AcceptsIncarnation(actual) {
			return 0, fmt.Errorf("%w: it has incarnation %v, but node %d has %v. Use the file that the last init or restore has written",
				ErrOtherIncarnation, c.cluster.Incarnation, status.Replica.ID, actual)
		}
	}
	if err := c.PrepareShards(ctx, statuses); err != nil {
		return 0, err
	}
	return c.ActivateShards(ctx, statuses)
}

// WaitForFeatureVersions waits until the leader of each new shard has heard all members and raised the feature version, which starts the feed.
func (c *Client) WaitForFeatureVersions(ctx context.Context) error {
	return runConcurrently(c.cluster.ShardCount, func(shard int) error {
		return RetryUntilSuccess(ctx, func() error {
			status := c.queryShard(ctx, shard, (*adminapi.NodeStatus).IsServing)
			leader := status.FindLeaderMember()
			if leader == nil || leader.Status.Replica.FeatureVersion < adminapi.OldestFeatureVersion {
				return fmt.Errorf("shard %d has not raised its feature version, which needs all members: %s", shard, status.DescribeProblems())
			}
			return nil
		})
	})
}

// WaitForNodes returns the statuses of nodes once each has responded and loaded its data.
func (c *Client) WaitForNodes(ctx context.Context, nodes []topology.Node) (NodeStatuses, error) {
	statuses := make(NodeStatuses, len(nodes))
	err := runConcurrently(len(nodes), func(index int) error {
		return AnnotateError(nodes[index], RetryUntilSuccess(ctx, func() (err error) {
			if statuses[index], err = c.GetStatus(ctx, nodes[index]); err == nil && statuses[index].IsLoading() {
				return errors.New("still loading its data")
			}
			return err
		}))
	})
	return statuses, err
}

// PrepareShards prepares each shard whose members are all empty, and updates statuses. All shards are
// prepared before any node is activated, so once a node has been, an unprepared shard has been wiped.
func (c *Client) PrepareShards(ctx context.Context, statuses NodeStatuses) error {
	var failures []error
	var nodes []topology.Node
	activated := slices.IndexFunc(statuses, func(status adminapi.NodeStatus) bool { return !status.Replica.IsEmpty })
	for shard := range c.cluster.ShardCount {
		members := c.selectShard(statuses, shard)
		nonEmpty := slices.IndexFunc(members, func(member adminapi.NodeStatus) bool { return !member.Replica.IsEmpty })
		unprepared := slices.IndexFunc(members, func(member adminapi.NodeStatus) bool { return member.Replica.IsEmpty && !isPrepared(member) })
		switch {
		case nonEmpty < 0 && unprepared >= 0 && activated >= 0:
			failures = append(failures, fmt.Errorf("shard %[1]d is empty although node %[2]d is initialized, so it has lost its data or was never restored: "+
				"use leasekv restore --shard %[1]d, or leasekv recover --shard %[1]d --start-empty", shard, statuses[activated].Replica.ID))
		case nonEmpty < 0:
			members.setInitRecords()
			nodes = append(nodes, c.cluster.GetShardNodes(shard)...)
		case unprepared >= 0:
			failures = append(failures, fmt.Errorf("shard %d: %w, but node %d is not; the empty node %d needs no init and recovers from the leader",
				shard, ErrNotEmpty, members[nonEmpty].Replica.ID, members[unprepared].Replica.ID))
		}
	}
	if len(failures) > 0 {
		return joinErrors(failures)
	}
	if activated < 0 {
		if err := c.checkNoUnlistedMembers(ctx); err != nil {
			return err
		}
		if err := c.beginInitIncarnation(ctx, statuses); err != nil {
			return err
		}
	}
	return ForEachNode(nodes, func(node topology.Node) error {
		record := c.selectShard(statuses, node.Shard)[node.Replica].Replica.InitRecord
		return c.sendCommand(ctx, node, adminapi.PreparePath, adminapi.PrepareRequest{DirectoryIDs: record})
	})
}

// checkNoUnlistedMembers returns an error if the empty nodes have heard of further members, which may hold the cluster's data.
func (c *Client) checkNoUnlistedMembers(ctx context.Context) error {
	return RetryUntilSuccess(ctx, func() error {
		stated, err := c.DiscoverPeerLayouts(ctx, c.cluster.Nodes)
		if err := c.CheckStatedMembers(stated); err != nil {
			return MarkPermanent(fmt.Errorf("%w, but %w", ErrNotEmpty, err))
		}
		for shard := range c.cluster.ShardCount {
			if err := stated.CheckConnectedPeers(c.cluster.GetLayout(shard)); err != nil {
				return MarkPermanent(err)
			}
		}
		return err
	})
}

// ActivateShards activates the nodes that are prepared and still empty, and returns the number
// of their shards. It is safe at any time after PrepareShards has succeeded once.
func (c *Client) ActivateShards(ctx context.Context, statuses NodeStatuses) (shardCount int, err error) {
	var nodes []topology.Node
	shards := map[int]bool{}
	for index, node := range c.cluster.Nodes {
		if statuses[index].Replica.IsEmpty && isPrepared(statuses[index]) {
			nodes = append(nodes, node)
			shards[node.Shard] = true
		}
	}
	return len(shards), ForEachNode(nodes, func(node topology.Node) error {
		return c.sendCommand(ctx, node, adminapi.ActivatePath, adminapi.EmptyBody{})
	})
}

func (c *Client) selectShard(statuses NodeStatuses, shard int) NodeStatuses {
	return statuses[c.cluster.FindShardOffset(shard):c.cluster.FindShardOffset(shard+1)]
}

func (s NodeStatuses) setInitRecords() {
	var record []storage.DirectoryID
	for _, member := range s {
		record = append(record, member.Replica.DirectoryID)
	}
	for index := range s {
		s[index].Replica.InitRecord = record
	}
}

func isPrepared(status adminapi.NodeStatus) bool {
	return slices.Contains(status.Replica.InitRecord, status.Replica.DirectoryID)
}
