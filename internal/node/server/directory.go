package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// clusterNode is a node or an endpoint as clients see it.
type clusterNode struct {
	id                   raft.NodeID
	shard                int
	machine, host        string
	clientPort, peerPort int
	// name is the 40 hexadecimal digits that Redis Cluster uses as a node ID.
	name string
	// address is the target of a redirect. Clients split it at its last colon, so an IPv6 host has no brackets.
	address string
}

// getAddress returns "" for a nil clusterNode.
func (e *clusterNode) getAddress() string {
	if e == nil {
		return ""
	}
	return e.address
}

// directory is the server's only source of node addresses.
type directory struct {
	// shards lists the voters of each shard, the preferred leader first.
	shards         [][]*clusterNode
	nodes          map[raft.NodeID]*clusterNode
	nodesByAddress map[string]*clusterNode
	// endpoints is indexed by machine name.
	endpoints map[string]*clusterNode
	// cluster is the one that the other fields describe.
	cluster *topology.Cluster
}

func newDirectory(cluster *topology.Cluster) *directory {
	d := &directory{shards: make([][]*clusterNode, cluster.ShardCount), nodes: make(map[raft.NodeID]*clusterNode, len(cluster.Nodes)), cluster: cluster}
	d.nodesByAddress = make(map[string]*clusterNode, len(cluster.Nodes))
	d.addEndpoints()
	for shard := range d.shards {
		d.addShard(shard)
	}
	return d
}

// setCluster rebuilds only the shards that have changed, because every node runs it for every change.
func (d *directory) setCluster(cluster *topology.Cluster) {
	previous := d.cluster
	d.cluster = cluster
	d.addEndpoints()
	for shard, revision := range cluster.Revisions {
		if revision == previous.Revisions[shard] {
			continue
		}
		for _, node := range previous.GetShardNodes(shard) {
			if removed := d.nodes[node.ID]; d.nodesByAddress[removed.getAddress()] == removed {
				delete(d.nodesByAddress, removed.getAddress())
			}
			delete(d.nodes, node.ID)
		}
		d.addShard(shard)
	}
}

func (d *directory) newClusterNode(identity any, host string, clientPort int) *clusterNode {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%v", d.cluster.ID, identity))
	return &clusterNode{host: host, clientPort: clientPort, name: hex.EncodeToString(digest[:20]), address: host + ":" + strconv.Itoa(clientPort)}
}

func (d *directory) addEndpoints() {
	d.endpoints = map[string]*clusterNode{}
	for _, machine := range d.cluster.Machines {
		if machine.EndpointPort != 0 {
			d.endpoints[machine.Name] = d.newClusterNode("endpoint/"+machine.Name, machine.Host, machine.EndpointPort)
		}
	}
}

// findEndpoint returns the endpoint of the machine of node, or node itself if there is none.
func (d *directory) findEndpoint(node *clusterNode) *clusterNode {
	return cmp.Or(d.endpoints[node.machine], node)
}

func (d *directory) addShard(shard int) {
	var voters []*clusterNode
	for _, node := range d.cluster.GetShardNodes(shard) {
		added := d.newClusterNode(uint64(node.ID), node.Host, node.ClientPort)
		added.id, added.shard, added.machine, added.peerPort = node.ID, shard, node.Machine, node.PeerPort
		d.nodes[node.ID], d.nodesByAddress[added.address] = added, added
		if node.ID == d.cluster.GetPreferredLeader(shard) {
			voters = append([]*clusterNode{added}, voters...)
		} else if !node.IsLearner {
			voters = append(voters, added)
		}
	}
	d.shards[shard] = voters
}

// findNode returns nil for an unknown id.
func (d *directory) findNode(id raft.NodeID) *clusterNode { return d.nodes[id] }

// findMember returns nil unless id is a node of shard.
func (d *directory) findMember(shard int, id raft.NodeID) *clusterNode {
	if node := d.nodes[id]; node != nil && node.shard == shard {
		return node
	}
	return nil
}

// SetCluster replaces the node addresses after a change of members. If this node has been removed,
// it redirects every request from then on.
func (s *Server) SetCluster(cluster *topology.Cluster) {
	s.directory.setCluster(cluster)
	s.slotMaps = slotMapCache{}
	self := s.directory.findNode(s.self.id)
	s.self = cmp.Or(self, s.self)
	s.sessions.SetRemoved(self == nil)
	s.nextPollTime = time.Time{}
}
