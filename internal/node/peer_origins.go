package node

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// peerOrigins holds the origin that each peer has stated on its last connection. It outlasts
// that connection, or a partition would let a foreign directory serve.
type peerOrigins map[raft.NodeID]peerOrigin

type peerOrigin struct {
	shard   int
	machine string
	origin  raft.HistoryID
}

// checkOrigin returns raft.ErrForeignHistory if no other shard has the origin of a node of shard, and either two
// shards or most of the known nodes contradict it. One machine on the wrong directory never suffices.
func (p peerOrigins) checkOrigin(shard int, origin raft.HistoryID) error {
	agreeingCount, otherCount, otherShards, otherMachines := 1, 0, map[int]bool{}, map[string]bool{}
	for _, peer := range p {
		switch {
		case peer.origin != origin:
			otherCount++
			otherShards[peer.shard], otherMachines[peer.machine] = true, true
		case peer.shard != shard:
			return nil
		default:
			agreeingCount++
		}
	}
	if delete(otherShards, shard); len(otherMachines) < 2 || len(otherShards) == 0 || len(otherShards) == 1 && otherCount <= agreeingCount {
		return nil
	}
	return fmt.Errorf("%w: the other shards do not have the origin ID %v, so the data is from another init or restore: "+
		"start the node on its own directory or an empty one", raft.ErrForeignHistory, origin)
}

// announceOrigin tells peer the origin of a node that is not empty. Hints would not suffice, because none exists before the first election.
func (n *network) announceOrigin(peer raft.NodeID) {
	if n.node.replica.GetRoute().Term > 0 {
		n.sendGossip(peer, transport.ChannelHints, hints.EncodeEmptyMessage())
	}
}

func (n *network) recordPeerOrigin(peer topology.Node, origin raft.HistoryID) {
	if stated := (peerOrigin{peer.Shard, peer.Machine, origin}); n.peerOrigins[peer.ID] != stated {
		n.peerOrigins[peer.ID] = stated
		n.compareOrigins()
	}
}

func (n *network) compareOrigins() {
	if replica := n.node.replica; replica.GetRoute().Term > 0 {
		replica.SetForeignOrigin(n.peerOrigins.checkOrigin(n.node.self.Shard, replica.GetHistory().Origin))
	}
}
