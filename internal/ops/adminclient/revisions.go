package adminclient

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckRevisions returns an error if the client's cluster has a later revision of a shard than the leader that serves it. That
// leader knows every committed layout, so the revision is from another history. A node that does not respond causes no error.
func (c *Client) CheckRevisions(ctx context.Context) error {
	layouts := c.fetchEarlierLayouts(ctx)
	return runConcurrently(len(layouts), func(index int) error {
		expected := c.cluster.Revisions[layouts[index].Shard].Number
		return ForEachNode(layouts[index].Nodes, func(node topology.Node) error {
			if actual, isServing := c.fetchServedRevision(ctx, node); isServing && actual < expected {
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
func (c *Client) fetchServedRevision(ctx context.Context, node topology.Node) (revision uint64, isServing bool) {
	if status, err := c.GetStatus(ctx, node); err != nil || !status.IsServing() {
		return 0, false
	}
	layout, err := c.FetchLayout(ctx, node)
	return layout.Revision.Number, err == nil
}
