package adminclient

import (
	"context"
	"fmt"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// DiscoverPeerLayouts returns the client's cluster, merged with the layouts that peers have stated to the empty ones
// among nodes. The client's cluster may list none of the nodes that still hold data. Those that it lists decide which
// origin counts, or else the statements do. The error names the nodes that have not answered, and the result is still valid.
func (c *Client) DiscoverPeerLayouts(ctx context.Context, nodes []topology.Node) (*topology.Cluster, error) {
	var mutex sync.Mutex
	heldOrigins, statedOrigins, layouts := OriginCounts{}, OriginCounts{}, map[raft.HistoryID][]topology.Layout{}
	err := ForEachNode(nodes, func(node topology.Node) error {
		var response adminapi.LayoutResponse
		if err := c.sendQuery(ctx, node, fmt.Sprintf("%s?shard=%d&peers", adminapi.MembersPath, node.Shard), &response); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if response.Origin != nil {
			heldOrigins[*response.Origin]++
		}
		for _, stated := range response.PeerLayouts {
			if err := c.cluster.CheckLayout(stated.Layout); err != nil {
				return err
			}
			statedOrigins[stated.Origin]++
			layouts[stated.Origin] = append(layouts[stated.Origin], stated.Layout)
		}
		return nil
	})
	if len(heldOrigins) == 0 {
		heldOrigins = statedOrigins
	}
	merged := c.cluster
	if origin, originErr := heldOrigins.SelectOrigin(); originErr == nil {
		merged = merged.MergeLayoutsOfOrigin(origin, layouts[origin])
	}
	return merged, err
}

// WithPeerLayouts returns a client that also knows what DiscoverPeerLayouts learns from the responding nodes.
func (c *Client) WithPeerLayouts(ctx context.Context) *Client {
	cluster, _ := c.DiscoverPeerLayouts(ctx, c.cluster.Nodes)
	return c.WithCluster(cluster)
}
