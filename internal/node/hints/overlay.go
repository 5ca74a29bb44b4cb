package hints

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ListOverlayPeers returns the nodes of other shards to which node id keeps a link, in ascending order:
// at most four, or five with one replica. The relation is symmetric. Hints also travel over the links
// within a shard, which exist anyway.
//
// Ring links join equal replicas of adjacent shards. They keep the overlay connected while any two
// adjacent shards have a running replica index in common. Chord links form a de Bruijn graph of the
// shards, whose diameter is logarithmic in the shard count.
func ListOverlayPeers(cluster *topology.Cluster, id raft.NodeID) []raft.NodeID {
	self, found := cluster.FindNode(id)
	if !found {
		return nil
	}
	var peers []raft.NodeID
	for _, node := range cluster.Nodes {
		if node.Shard != self.Shard && (hasLink(cluster, self, node) || hasLink(cluster, node, self)) {
			peers = append(peers, node.ID)
		}
	}
	slices.Sort(peers)
	return peers
}

// hasLink reports whether the ring link or the chord link that starts at source ends at target.
func hasLink(cluster *topology.Cluster, source, target topology.Node) bool {
	shardCount, replicaCount := cluster.ShardCount, cluster.ReplicaCount
	if target.Shard == (source.Shard+1)%shardCount && target.Replica == source.Replica {
		return true
	}
	chordShard := (source.Shard*max(replicaCount, 2) + source.Replica) % shardCount
	chordReplica := (source.Shard*replicaCount + source.Replica) / shardCount
	return target.Shard == chordShard && target.Replica == chordReplica
}
