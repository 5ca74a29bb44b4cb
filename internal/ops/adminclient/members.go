package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// discoverySampleSize is the number of nodes that DiscoverCluster asks first.
	discoverySampleSize = 16
	// discoveryWindow is how long DiscoverCluster waits for further responses after the first of a node with data.
	discoveryWindow = 100 * time.Millisecond
)

// WithCluster returns a client like c for a newer version of its cluster.
func (c *Client) WithCluster(cluster *topology.Cluster) *Client {
	client := *c
	client.cluster = cluster
	return &client
}

// FetchCluster returns the client's cluster, merged with the newer layouts that node knows. That node
// may run on a foreign directory, so a caller that stores the result uses DiscoverCluster.
func (c *Client) FetchCluster(ctx context.Context, node topology.Node) (*topology.Cluster, error) {
	cluster, _, err := c.FetchClusterAndOrigin(ctx, node)
	return cluster, err
}

// FetchClusterAndOrigin is FetchCluster, and also returns the origin of node's data, or nil if node is empty.
func (c *Client) FetchClusterAndOrigin(ctx context.Context, node topology.Node) (*topology.Cluster, *raft.HistoryID, error) {
	view, err := c.fetchNewerLayouts(ctx, node)
	return view.cluster, view.origin, err
}

// FetchShard is FetchCluster for the layout of node's own shard.
func (c *Client) FetchShard(ctx context.Context, node topology.Node) (*topology.Cluster, error) {
	view, err := c.fetchLayouts(ctx, node, fmt.Sprintf("?shard=%d", node.Shard))
	return view.cluster, err
}

// clusterView is the cluster as one node knows it. origin is LayoutResponse.Origin.
type clusterView struct {
	cluster *topology.Cluster
	origin  *raft.HistoryID
	// source is that node. In a merged view it is one of the nodes, or the zero value if none was merged.
	source topology.Node
	// relayedOrigin is LayoutResponse.RelayedOrigin.
	relayedOrigin raft.HistoryID
}

func (c *Client) fetchNewerLayouts(ctx context.Context, node topology.Node) (clusterView, error) {
	return c.fetchLayouts(ctx, node, fmt.Sprintf("?known=%d", c.cluster.SumRevisions()))
}

func (c *Client) fetchLayouts(ctx context.Context, node topology.Node, query string) (clusterView, error) {
	var response adminapi.LayoutResponse
	if err := c.sendQuery(ctx, node, adminapi.MembersPath+query, &response); err != nil {
		return clusterView{}, err
	}
	cluster, err := c.cluster.MergeSet(response.LayoutSet)
	return clusterView{cluster, response.Origin, node, response.RelayedOrigin}, err
}

// DiscoverCluster returns the client's cluster, merged with the layouts that running nodes know. If
// no node responds, it returns the client's cluster and an error.
func (c *Client) DiscoverCluster(ctx context.Context) (*topology.Cluster, error) {
	cluster, _, err := c.DiscoverRelayedCluster(ctx)
	return cluster, err
}

// DiscoverRelayedCluster is DiscoverCluster, and also reports whether the result includes layouts from RelayPeerLayouts.
func (c *Client) DiscoverRelayedCluster(ctx context.Context) (cluster *topology.Cluster, isRelayed bool, err error) {
	view, err := c.sampleViews(ctx, c.cluster.Nodes)
	return view.cluster, view.relayedOrigin != 0, err
}

// ReplaceForeignLayouts returns the client's cluster, unless its LayoutOrigin is not the origin of the
// running nodes. Then it returns base, merged with their layouts.
func (c *Client) ReplaceForeignLayouts(ctx context.Context, base *topology.Cluster) *topology.Cluster {
	view, err := c.WithCluster(base).sampleViews(ctx, c.cluster.Nodes)
	if err != nil || *view.origin == 0 || *view.origin == c.cluster.LayoutOrigin {
		return c.cluster
	}
	replacement := *view.cluster
	replacement.LayoutOrigin = *view.origin
	return &replacement
}

func (c *Client) sampleViews(ctx context.Context, nodes []topology.Node) (clusterView, error) {
	nodes = slices.Clone(nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	views, err := c.fetchViews(ctx, nodes[:min(len(nodes), discoverySampleSize)])
	hasData := slices.ContainsFunc(views, func(view clusterView) bool { return view.origin != nil })
	if !hasData && len(nodes) > discoverySampleSize {
		var remainingViews []clusterView
		remainingViews, err = c.fetchViews(ctx, nodes[discoverySampleSize:])
		views = append(views, remainingViews...)
	}
	if len(views) == 0 {
		return clusterView{cluster: c.cluster}, fmt.Errorf("no node in the cluster file responds: %w", err)
	}
	return mergeMajorityViews(c.cluster, views), nil
}

// fetchViews returns the views of the nodes that respond in time, and an error that names the others.
func (c *Client) fetchViews(ctx context.Context, nodes []topology.Node) ([]clusterView, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var views []clusterView
	err := ForEachNode(nodes, func(node topology.Node) error {
		view, err := c.fetchNewerLayouts(ctx, node)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			if views = append(views, view); view.origin == nil {
				return nil // An empty node knows only its cluster file, so its response starts no discoveryWindow.
			}
			// Newer layouts count only if most nodes share their origin, so the first response does not suffice.
			if view.cluster == c.cluster || 2*len(views) > len(nodes) {
				time.AfterFunc(discoveryWindow, cancel)
			}
		}
		return err
	})
	return views, err
}

// mergeMajorityViews merges the views of the origin that most nodes have into merged, or none if there is no such origin.
func mergeMajorityViews(merged *topology.Cluster, views []clusterView) clusterView {
	counts := OriginCounts{}
	for _, view := range views {
		if view.origin != nil {
			counts[*view.origin]++
		}
	}
	expected, err := counts.SelectOrigin()
	var source topology.Node
	var relayedOrigin raft.HistoryID
	for _, view := range views {
		if err == nil && (view.origin == nil && expected == 0 || view.origin != nil && *view.origin == expected) {
			merged, source = merged.MergeLayoutsOfOrigin(cmp.Or(expected, view.relayedOrigin), view.cluster.ListChangedLayouts()), view.source
			relayedOrigin = cmp.Or(relayedOrigin, view.relayedOrigin)
		}
	}
	return clusterView{merged, &expected, source, relayedOrigin}
}

// ChangeLayout asks leader to append next to its log. FetchShard shows when it is committed.
func (c *Client) ChangeLayout(ctx context.Context, leader topology.Node, next topology.Layout) error {
	return c.sendCommand(ctx, leader, adminapi.MembersPath, next)
}

// ReturnLeadership asks leader to hand over to its shard's preferred leader.
func (c *Client) ReturnLeadership(ctx context.Context, leader topology.Node) error {
	return c.sendCommand(ctx, leader, adminapi.RebalancePath, adminapi.EmptyBody{})
}

// FetchLayout returns the layout of node's shard as node knows it, whatever its revision.
func (c *Client) FetchLayout(ctx context.Context, node topology.Node) (topology.Layout, error) {
	return c.fetchShardLayout(ctx, node, node.Shard)
}

func (c *Client) fetchShardLayout(ctx context.Context, node topology.Node, shard int) (topology.Layout, error) {
	var response adminapi.LayoutResponse
	if err := c.sendQuery(ctx, node, fmt.Sprintf("%s?shard=%d", adminapi.MembersPath, shard), &response); err != nil {
		return topology.Layout{}, err
	}
	if len(response.Layouts) != 1 {
		return topology.Layout{}, fmt.Errorf("node %d returned %d layouts, expected 1", node.ID, len(response.Layouts))
	}
	return response.Layouts[0], nil
}

// FetchListenHosts returns the listen_host that the responding nodes use, by machine. The command's
// cluster file may be outdated, and a machine's own file may be the only one that has the value.
func (c *Client) FetchListenHosts(ctx context.Context, nodes []topology.Node) map[string]string {
	var mutex sync.Mutex
	listenHosts := map[string]string{}
	_ = ForEachNode(nodes, func(node topology.Node) error { // A machine that is down has no entry.
		layout, err := c.FetchLayout(ctx, node)
		if own := layout.FindNode(node.ID); own != nil {
			mutex.Lock()
			defer mutex.Unlock()
			listenHosts[node.Machine] = own.ListenHost
		}
		return err
	})
	return listenHosts
}

// VerifyQuorum returns nil once the voters of request have synced a new entry of leader.
func (c *Client) VerifyQuorum(ctx context.Context, leader topology.Node, request adminapi.QuorumRequest) error {
	return c.sendCommand(ctx, leader, adminapi.QuorumPath, request)
}

// ReleaseStop ends the reservation that VerifyQuorum has made on leader for the node id.
func (c *Client) ReleaseStop(ctx context.Context, leader topology.Node, id raft.NodeID) error {
	return c.sendCommand(ctx, leader, adminapi.ReleaseStopPath, adminapi.ReleaseStopRequest{Node: id})
}

// StopNode has the effect of SIGTERM. The node may exit before it responds.
func (c *Client) StopNode(ctx context.Context, node topology.Node) error {
	return c.sendCommand(ctx, node, adminapi.StopPath, adminapi.EmptyBody{})
}

// GetRestartMark returns the mark of the process of node.
func (c *Client) GetRestartMark(ctx context.Context, node topology.Node) (adminapi.RestartMark, error) {
	var mark adminapi.RestartMark
	err := c.sendQuery(ctx, node, adminapi.RestartMarkPath, &mark)
	return mark, err
}

// SetRestartMark replaces the mark of the process of node.
func (c *Client) SetRestartMark(ctx context.Context, node topology.Node, mark adminapi.RestartMark) error {
	return c.sendCommand(ctx, node, adminapi.RestartMarkPath, mark)
}
