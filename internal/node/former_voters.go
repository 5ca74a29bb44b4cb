package node

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// formerVoterCheckInterval bounds how long a link outlasts the record of its former voter.
const formerVoterCheckInterval = time.Hour

// formerVoters holds the links over which the gossip tells a removed node of its removal, whenever it starts.
type formerVoters struct {
	ids        []raft.NodeID
	checkTimer *eventloop.Timer
}

// linkFormerVoters must follow each change of m.peers.
func (m *members) linkFormerVoters() {
	n, state := m.node, &m.formerVoters
	var ids []raft.NodeID
	for _, voter := range n.replica.ListFormerVoters() {
		peer, err := topology.DecodeNode(n.self.Shard, voter.Member)
		if err != nil {
			n.logger.Error("the log has no valid location of a former voter", "error", err)
			continue
		}
		isAddressInUse := slices.ContainsFunc(m.view.Load().Nodes, func(other topology.Node) bool {
			return other.Host == peer.Host && slices.Contains([]int{other.ClientPort, other.PeerPort, other.AdminPort}, peer.PeerPort)
		})
		if peer.ID != n.self.ID && !m.peers[peer.ID] && !isAddressInUse {
			ids = append(ids, peer.ID)
			n.network.transport.AddPeer(transport.Peer{ID: peer.ID, Shard: peer.Shard, Address: peer.GetPeerAddress()})
		}
	}
	for _, id := range state.ids {
		if !slices.Contains(ids, id) && !m.peers[id] {
			n.network.transport.RemovePeer(id)
		}
	}
	if state.checkTimer == nil {
		state.checkTimer = n.loop.NewTimer(m.linkFormerVoters)
	}
	state.ids = ids
	state.checkTimer.Reset(formerVoterCheckInterval)
}
