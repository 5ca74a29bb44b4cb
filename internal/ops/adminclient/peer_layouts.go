package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// DiscoverPeerLayouts returns a client whose cluster is merged with the layouts that peers have stated to the empty ones
// among nodes. The client's cluster may list none of the nodes that still hold data. Unless it has an incarnation, those that it lists
// decide which one counts, or else the statements do. The error names the nodes that have not answered, and the result is still valid.
func (c *Client) DiscoverPeerLayouts(ctx context.Context, nodes []topology.Node) (*Client, error) {
	var mutex sync.Mutex
	var peers []adminapi.ConnectedPeer
	heldOrigins, statedOrigins, layouts := OriginCounts{}, OriginCounts{}, map[raft.HistoryID][]topology.Layout{}
	err := ForEachNode(nodes, func(node topology.Node) error {
		var response adminapi.LayoutResponse
		if err := c.sendQuery(ctx, node, fmt.Sprintf("%s?shard=%d&peers", adminapi.MembersPath, node.Shard), &response); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		peers = append(peers, response.ConnectedPeers...)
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
	} else {
		peers = slices.DeleteFunc(peers, func(peer adminapi.ConnectedPeer) bool { return heldOrigins[peer.Origin] == 0 })
	}
	merged := c.cluster
	if origin, originErr := heldOrigins.SelectOrigin(); originErr == nil || merged.Incarnation != 0 {
		origin = cmp.Or(merged.Incarnation, origin)
		merged = merged.MergeLayoutsOfIncarnation(origin, layouts[origin])
	}
	client := c.WithCluster(merged)
	client.connectedPeers = peers
	return client, err
}

// WithPeerLayouts returns a client that also knows what DiscoverPeerLayouts learns from the responding nodes.
func (c *Client) WithPeerLayouts(ctx context.Context) *Client {
	client, _ := c.DiscoverPeerLayouts(ctx, c.cluster.Nodes)
	return client
}

// CheckStatedMembers returns an error if stated, a result of DiscoverPeerLayouts, has a node that the cluster of c lacks.
func (c *Client) CheckStatedMembers(stated *Client) error {
	for _, member := range stated.cluster.Nodes {
		if _, found := c.cluster.FindNode(member.ID); !found {
			return fmt.Errorf("a running node with data names a member that the cluster file lacks (node %d): to continue with that data, see leasekv recover; "+
				"for a separate cluster on these addresses, start them empty with a new file from leasekv config, which has another cluster_id", member.ID)
		}
	}
	return nil
}

// CheckConnectedPeers returns an error if DiscoverPeerLayouts has seen a node that joined the shard after layout. IDs only increase.
func (c *Client) CheckConnectedPeers(layout topology.Layout) error {
	for _, peer := range c.connectedPeers {
		if peer.Shard == layout.Shard && peer.ID > layout.GetLastNodeID() {
			return fmt.Errorf("node %d is running and may hold data, but the cluster file lacks it: "+
				"use the current cluster file, wait until that node has loaded its data, or stop it", peer.ID)
		}
	}
	return nil
}
