package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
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

// FetchCluster returns the client's cluster, merged with the newer layouts that node knows. Without an incarnation
// it accepts those of a foreign directory too, so a caller that stores the result uses DiscoverCluster.
func (c *Client) FetchCluster(ctx context.Context, node topology.Node) (*topology.Cluster, error) {
	view, err := c.fetchNewerLayouts(ctx, node)
	return view.cluster, err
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
	// documentHolders lists the nodes that have a configuration document, the newest first. documentRevision is that of a single node.
	documentHolders  []topology.Node
	documentRevision configuration.Revision
}

func (c *Client) fetchNewerLayouts(ctx context.Context, node topology.Node) (clusterView, error) {
	return c.fetchLayouts(ctx, node, fmt.Sprintf("?known=%d", c.cluster.SumRevisions()))
}

func (c *Client) fetchLayouts(ctx context.Context, node topology.Node, query string) (clusterView, error) {
	var response adminapi.LayoutResponse
	if err := c.sendQuery(ctx, node, adminapi.MembersPath+query, &response); err != nil {
		return clusterView{}, err
	}
	// The view of a node follows the origin of its data with a delay.
	response.Incarnation = *cmp.Or(response.Origin, &response.Incarnation)
	cluster, err := c.cluster.MergeSet(response.LayoutSet)
	view := clusterView{cluster: cluster, origin: response.Origin, documentRevision: response.DocumentRevision}
	if view.documentRevision.Epoch != 0 {
		view.documentHolders = []topology.Node{node}
	}
	return view, err
}

// DiscoverCluster returns the client's cluster, merged with the layouts that running nodes know. If
// no node responds, or after ErrOtherIncarnation, it returns the client's cluster and an error.
func (c *Client) DiscoverCluster(ctx context.Context) (*topology.Cluster, error) {
	view, err := c.discoverView(ctx)
	return view.cluster, err
}

// ErrOtherIncarnation means that nodes with data respond, and none of them has the incarnation of the client's cluster.
var ErrOtherIncarnation = errors.New("the cluster file is from another init or restore")

// DiscoverIncarnation returns the incarnation of most running nodes, whatever that of the client's cluster, or 0.
func (c *Client) DiscoverIncarnation(ctx context.Context) raft.HistoryID {
	view, err := c.WithCluster(c.cluster.AdoptIncarnation(0)).sampleViews(ctx, c.cluster.Nodes)
	if err != nil {
		return 0
	}
	return *view.origin
}

// hasAcceptedData reports whether view is from a node with data that may be of the client's cluster.
func (c *Client) hasAcceptedData(view clusterView) bool {
	return view.origin != nil && c.cluster.AcceptsIncarnation(*view.origin)
}

func (c *Client) sampleViews(ctx context.Context, nodes []topology.Node) (clusterView, error) {
	nodes = slices.Clone(nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	views, err := c.fetchViews(ctx, nodes[:min(len(nodes), discoverySampleSize)])
	if !slices.ContainsFunc(views, c.hasAcceptedData) && len(nodes) > discoverySampleSize {
		var remainingViews []clusterView
		remainingViews, err = c.fetchViews(ctx, nodes[discoverySampleSize:])
		views = append(views, remainingViews...)
	}
	if len(views) == 0 {
		return clusterView{cluster: c.cluster}, fmt.Errorf("no node in the cluster file responds: %w", err)
	}
	isForeign := func(view clusterView) bool { return view.origin != nil && !c.hasAcceptedData(view) }
	if index := slices.IndexFunc(views, isForeign); index >= 0 && !slices.ContainsFunc(views, c.hasAcceptedData) {
		return clusterView{cluster: c.cluster}, fmt.Errorf("%w than every responding node with data: its incarnation is %v, and theirs is %v. "+
			"Use the file that the last init or restore has written, or start the nodes on their current directories", ErrOtherIncarnation, c.cluster.Incarnation, *views[index].origin)
	}
	return mergeMajorityViews(c.cluster, slices.DeleteFunc(views, isForeign)), nil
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
			if views = append(views, view); !c.hasAcceptedData(view) {
				return nil // An empty or foreign node knows no current layout, so its response starts no discoveryWindow.
			}
			// Without an incarnation, newer layouts count only if most nodes share theirs, so the first response does not suffice.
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
	var documentHolders []topology.Node
	slices.SortStableFunc(views, func(a, b clusterView) int { return b.documentRevision.Compare(a.documentRevision) })
	for _, view := range views {
		documentHolders = append(documentHolders, view.documentHolders...)
		if err == nil && (view.origin == nil && expected == 0 || view.origin != nil && *view.origin == expected) {
			merged = merged.MergeLayoutsOfIncarnation(cmp.Or(expected, view.cluster.Incarnation), view.cluster.ListChangedLayouts())
		}
	}
	return clusterView{cluster: merged, origin: &expected, documentHolders: documentHolders}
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
	var response adminapi.LayoutResponse
	if err := c.sendQuery(ctx, node, fmt.Sprintf("%s?shard=%d", adminapi.MembersPath, node.Shard), &response); err != nil {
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
	nodesByMachine := map[string][]topology.Node{}
	for _, node := range nodes {
		nodesByMachine[node.Machine] = append(nodesByMachine[node.Machine], node)
	}
	fetchListenHost := func(node topology.Node) bool { // A machine that is down has no entry.
		layout, _ := c.FetchLayout(ctx, node)
		own := layout.FindNode(node.ID)
		if own != nil {
			mutex.Lock()
			defer mutex.Unlock()
			listenHosts[node.Machine] = own.ListenHost
		}
		return own != nil
	}
	samples := slices.Collect(maps.Values(nodesByMachine))
	_ = runConcurrently(len(samples), func(machineIndex int) error {
		// The first node usually suffices. The others wait only briefly for it, so that a silent machine costs about one queryTimeout.
		const sampleSize, hedgeDelay = 8, queryTimeout / 4
		sample := samples[machineIndex][:min(len(samples[machineIndex]), sampleSize)]
		firstContext, endFirstCall := context.WithTimeout(ctx, hedgeDelay)
		defer endFirstCall()
		var isKnown atomic.Bool
		return runConcurrently(len(sample), func(index int) error {
			if index == 0 {
				defer endFirstCall()
			} else {
				<-firstContext.Done()
			}
			if !isKnown.Load() && fetchListenHost(sample[index]) {
				isKnown.Store(true)
			}
			return nil
		})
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
