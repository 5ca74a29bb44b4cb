package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// endpoint is a node as clients see it.
type endpoint struct {
	id                   raft.NodeID
	shard                int
	host                 string
	clientPort, peerPort int
	// name is the 40 hexadecimal digits that Redis Cluster uses as a node ID.
	name string
	// address is the target of a redirect. Clients split it at its last colon, so an IPv6 host has no brackets.
	address string
}

func computeEndpointName(scope string, number int) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", scope, number))
	return hex.EncodeToString(digest[:20])
}

// getAddress returns "" for a nil endpoint.
func (e *endpoint) getAddress() string {
	if e == nil {
		return ""
	}
	return e.address
}

// directory is the server's only source of node addresses.
type directory struct {
	// shards lists the voters of each shard, the preferred leader first.
	shards [][]*endpoint
	nodes  map[raft.NodeID]*endpoint
	// cluster is the one that the other fields describe.
	cluster *topology.Cluster
}

func newDirectory(cluster *topology.Cluster) *directory {
	d := &directory{shards: make([][]*endpoint, cluster.ShardCount), nodes: make(map[raft.NodeID]*endpoint, len(cluster.Nodes)), cluster: cluster}
	for shard := range d.shards {
		d.addShard(shard)
	}
	return d
}

// setCluster rebuilds only the shards that have changed, because every node runs it for every change.
func (d *directory) setCluster(cluster *topology.Cluster) {
	previous := d.cluster
	if cluster.ShardCount != previous.ShardCount {
		*d = *newDirectory(cluster)
		return
	}
	d.cluster = cluster
	for shard, revision := range cluster.Revisions {
		if revision == previous.Revisions[shard] {
			continue
		}
		for _, node := range previous.GetShardNodes(shard) {
			delete(d.nodes, node.ID)
		}
		d.addShard(shard)
	}
}

func (d *directory) addShard(shard int) {
	var voters []*endpoint
	for _, node := range d.cluster.GetShardNodes(shard) {
		added := &endpoint{
			id: node.ID, shard: shard, host: node.Host, clientPort: node.ClientPort, peerPort: node.PeerPort,
			name: computeEndpointName(d.cluster.ID, int(node.ID)), address: node.Host + ":" + strconv.Itoa(node.ClientPort),
		}
		d.nodes[node.ID] = added
		if node.ID == d.cluster.GetPreferredLeader(shard) {
			voters = append([]*endpoint{added}, voters...)
		} else if !node.IsLearner {
			voters = append(voters, added)
		}
	}
	d.shards[shard] = voters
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

// SetCluster replaces the node addresses and the memory limit. If this node has been removed,
// it redirects every request from then on.
func (s *NodeServer) SetCluster(cluster *topology.Cluster) {
	s.directory.setCluster(cluster)
	if s.options.Cluster.MemoryLimit != cluster.MemoryLimit {
		s.options.Cluster = new(*s.options.Cluster)
		s.options.Cluster.MemoryLimit = cluster.MemoryLimit
	}
	if s.slotMaps = (slotMapCache{}); s.slotMap.CountShards() != cluster.ShardCount {
		s.SetSlotMap(slot.NewClaimedMap(cluster.ShardCount, append(cluster.ListSlotClaims(), s.slotMap.ListClaims()...)))
	}
	self := s.directory.findNode(s.self.id)
	s.self = cmp.Or(self, s.self)
	s.sessions.SetRemoved(self == nil)
	s.nextPollTime = time.Time{}
}
