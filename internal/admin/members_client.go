package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

const (
	// discoverySampleSize is the number of nodes that DiscoverCluster asks first.
	discoverySampleSize = 16
	// discoveryWindow is how long DiscoverCluster waits for further responses after the first.
	discoveryWindow = 100 * time.Millisecond
)

// WithCluster returns a client like c for a newer version of its cluster.
func (c *Client) WithCluster(cluster *topology.Cluster) *Client {
	client := *c
	client.cluster = cluster
	return &client
}

// FetchCluster returns the client's cluster, merged with the newer layouts that node knows.
func (c *Client) FetchCluster(ctx context.Context, node topology.Node) (*topology.Cluster, error) {
	return c.fetchLayouts(ctx, node, fmt.Sprintf("?known=%d", c.cluster.SumRevisions()))
}

// FetchShard is FetchCluster for the layout of node's own shard.
func (c *Client) FetchShard(ctx context.Context, node topology.Node) (*topology.Cluster, error) {
	return c.fetchLayouts(ctx, node, fmt.Sprintf("?shard=%d", node.Shard))
}

func (c *Client) fetchLayouts(ctx context.Context, node topology.Node, query string) (*topology.Cluster, error) {
	var set topology.LayoutSet
	if err := c.sendQuery(ctx, node, membersPath+query, &set); err != nil {
		return nil, err
	}
	return c.cluster.MergeSet(set)
}

// DiscoverCluster returns the client's cluster, merged with the layouts that running nodes know. If
// no node responds, it returns the client's cluster and an error.
func (c *Client) DiscoverCluster(ctx context.Context) (*topology.Cluster, error) {
	nodes := slices.Clone(c.cluster.Nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	cluster, err := c.mergeViews(ctx, nodes[:min(len(nodes), discoverySampleSize)])
	if err != nil && len(nodes) > discoverySampleSize {
		cluster, err = c.mergeViews(ctx, nodes[discoverySampleSize:])
	}
	return cluster, err
}

func (c *Client) mergeViews(ctx context.Context, nodes []topology.Node) (*topology.Cluster, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	merged, hasResponse := c.cluster, false
	err := ForEachNode(nodes, func(node topology.Node) error {
		view, err := c.FetchCluster(ctx, node)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			merged, hasResponse = merged.MergeLayouts(view.ListChangedLayouts()...), true
			time.AfterFunc(discoveryWindow, cancel)
		}
		return err
	})
	if !hasResponse {
		return merged, fmt.Errorf("no node in the cluster file responds: %w", err)
	}
	return merged, nil
}

// ChangeLayout asks leader to append next to its log. FetchShard shows when it is committed.
func (c *Client) ChangeLayout(ctx context.Context, leader topology.Node, next topology.Layout) error {
	return c.sendCommand(ctx, leader, membersPath, next)
}

// ReturnLeadership asks leader to hand over to its shard's preferred leader.
func (c *Client) ReturnLeadership(ctx context.Context, leader topology.Node) error {
	return c.sendCommand(ctx, leader, rebalancePath, emptyBody{})
}

// StopNode has the effect of SIGTERM. The node may exit before it responds.
func (c *Client) StopNode(ctx context.Context, node topology.Node) error {
	return c.sendCommand(ctx, node, stopPath, emptyBody{})
}
