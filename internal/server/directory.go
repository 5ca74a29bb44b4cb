package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// endpoint is a node as clients see it.
type endpoint struct {
	id                   raft.NodeID
	shard                int
	host                 string
	clientPort, peerPort int
	// name is the 40 hexadecimal digits that Redis Cluster uses as a node ID.
	name string
}

// directory is the server's only source of node addresses. It is immutable.
type directory struct {
	// shards lists the voters of each shard, the preferred leader first.
	shards [][]*endpoint
	nodes  map[raft.NodeID]*endpoint
}

func newDirectory(cluster *topology.Cluster) *directory {
	d := &directory{shards: make([][]*endpoint, cluster.ShardCount), nodes: make(map[raft.NodeID]*endpoint, len(cluster.Nodes))}
	for _, node := range cluster.Nodes {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", cluster.ID, node.ID))
		added := &endpoint{
			id: node.ID, shard: node.Shard, host: node.Host, clientPort: node.ClientPort, peerPort: node.PeerPort,
			name: hex.EncodeToString(digest[:20]),
		}
		d.nodes[node.ID] = added
		if node.ID == cluster.GetPreferredLeader(node.Shard) {
			d.shards[node.Shard] = append([]*endpoint{added}, d.shards[node.Shard]...)
		} else if !node.IsLearner {
			d.shards[node.Shard] = append(d.shards[node.Shard], added)
		}
	}
	return d
}

// findNode returns nil for an unknown id.
func (d *directory) findNode(id raft.NodeID) *endpoint { return d.nodes[id] }

// findMember returns nil unless id is a node of shard.
func (d *directory) findMember(shard int, id raft.NodeID) *endpoint {
	if node := d.nodes[id]; node != nil && node.shard == shard {
		return node
	}
	return nil
}

// SetCluster replaces the node addresses after a change of members. If this node has been removed,
// it redirects every request from then on.
func (s *Server) SetCluster(cluster *topology.Cluster) {
	s.directory, s.slotMaps = newDirectory(cluster), slotMapCache{}
	self := s.directory.findNode(s.self.id)
	s.self, s.isRemoved = cmp.Or(self, s.self), self == nil
	s.nextPollTime = time.Time{}
}
