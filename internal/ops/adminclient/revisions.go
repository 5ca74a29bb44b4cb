package adminclient

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// CheckRevisions returns an error if the client's cluster has a later revision of a shard than the leader that serves it. That
// leader knows every committed layout, so the revision is from another history. A node that does not respond causes no error.
func (c *Client) CheckRevisions(ctx context.Context) error {
	return c.checkRevisions(ctx, func(int, *replica.Status) bool { return true })
}

// CheckRevisionsOfFollowedLeaders is CheckRevisions, but counts only a leader that a voter of the client's layout is or follows.
// Any other may belong to a majority that recover has removed, which serves an earlier revision until it learns of that layout.
func (c *Client) CheckRevisionsOfFollowedLeaders(ctx context.Context) error {
	return c.checkRevisions(ctx, func(shard int, leader *replica.Status) bool { return c.hasFollowingVoter(ctx, shard, leader) })
}

func (c *Client) checkRevisions(ctx context.Context, isLeaderTrusted func(shard int, leader *replica.Status) bool) error {
	layouts := c.fetchEarlierLayouts(ctx)
	return runConcurrently(len(layouts), func(index int) error {
		expected := c.cluster.Revisions[layouts[index].Shard].Number
		return ForEachNode(layouts[index].Nodes, func(node topology.Node) error {
			actual, leader := c.fetchServedRevision(ctx, node)
			if leader != nil && actual < expected && isLeaderTrusted(node.Shard, leader) {
				return fmt.Errorf("the leader has revision %d, expected at least %d", actual, expected)
			}
			return nil
		})
	})
}

// fetchEarlierLayouts returns the running layout of each shard whose revision in the client's cluster no sampled node has reached.
func (c *Client) fetchEarlierLayouts(ctx context.Context) (layouts []topology.Layout) {
	if c.cluster.SumRevisions() == 0 {
		return nil
	}
	unrevised := *c.cluster
	unrevised.Revisions = make([]topology.Revision, unrevised.ShardCount)
	view, _ := c.WithCluster(&unrevised).sampleViews(ctx, unrevised.Nodes) // After an error, view has no source.
	for shard, revision := range view.cluster.Revisions {
		if view.source.ID != raft.None && revision.Number < c.cluster.Revisions[shard].Number {
			if layout, err := c.fetchShardLayout(ctx, view.source, shard); err == nil && layout.Shard == shard {
				layouts = append(layouts, layout)
			}
		}
	}
	return layouts
}

// fetchServedRevision asks for the lease first, so that revision includes every change that was committed before the call.
// leader is nil unless node serves.
func (c *Client) fetchServedRevision(ctx context.Context, node topology.Node) (revision uint64, leader *replica.Status) {
	status, err := c.GetStatus(ctx, node)
	if err != nil || !status.IsServing() {
		return 0, nil
	}
	layout, err := c.FetchLayout(ctx, node)
	if err != nil {
		return 0, nil
	}
	return layout.Revision.Number, &status.Replica
}

// hasFollowingVoter reports whether a voter of the client's layout of shard is leader, or follows it in its term.
func (c *Client) hasFollowingVoter(ctx context.Context, shard int, leader *replica.Status) bool {
	voters := slices.DeleteFunc(slices.Clone(c.cluster.GetShardNodes(shard)), func(node topology.Node) bool { return node.IsLearner })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isFound atomic.Bool
	_ = ForEachNode(voters, func(node topology.Node) error { // A voter that does not respond follows no leader.
		status, err := c.GetStatus(ctx, node)
		if err == nil && status.Replica.Leader == leader.ID && status.Replica.Term == leader.Term {
			isFound.Store(true)
			cancel()
		}
		return err
	})
	return isFound.Load()
}
