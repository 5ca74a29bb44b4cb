package node

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/hints"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/topology"
	"github.com/bellhaven-pay/leasekv/internal/transport"
)

const invalidFrameLogInterval = 10 * time.Second

// network connects the replica and the hints to the transport, through the link faults if they
// are enabled. It implements replica.Network.
type network struct {
	node      *node
	transport *transport.Transport
	gossip    *hints.Gossip
	sendFrame transport.FrameFunc

	// message and payload are reused for every Raft message.
	message raft.Message
	payload []byte

	invalidFrameCount   uint64
	invalidFrameLogTime time.Time
}

func newNetwork(node *node) *network {
	cluster := node.options.Cluster
	n := &network{node: node}
	n.gossip = hints.NewGossip(hints.Options{
		ShardCount: cluster.ShardCount,
		Send:       func(peer raft.NodeID, payload []byte) { n.sendFrame(peer, transport.ChannelHints, payload) },
	})
	receiveFrame := n.receiveFrame
	if node.injector != nil {
		receiveFrame = node.injector.FilterInbound(receiveFrame)
	}
	n.transport = transport.New(transport.Options{
		Loop:            node.loop,
		Identity:        transport.Identity{ClusterID: cluster.ID, Shard: node.self.Shard, ID: node.self.ID},
		ElectionTimeout: cluster.Timing.ElectionTimeout,
		OnFrame:         receiveFrame,
		OnConnected:     n.handleConnected,
		OnDisconnected:  n.gossip.HandleDisconnected,
		Logger:          node.logger,
	})
	n.sendFrame = n.transport.Send
	if node.injector != nil {
		n.sendFrame = node.injector.FilterOutbound(n.sendFrame)
	}
	return n
}

// addPeers links self to the other nodes of its shard, and to its peers in the hint overlay.
func (n *network) addPeers(cluster *topology.Cluster, self topology.Node) {
	peers := cluster.GetShardNodes(self.Shard)
	for _, id := range hints.ListOverlayPeers(cluster, self.ID) {
		peer, _ := cluster.FindNode(id)
		peers = append(peers, peer)
	}
	for _, peer := range peers {
		if peer.ID != self.ID {
			n.transport.AddPeer(transport.Peer{ID: peer.ID, Shard: peer.Shard, Address: peer.GetPeerAddress()})
		}
	}
}

// Send implements replica.Network.
func (n *network) Send(message *raft.Message) {
	n.payload = raft.AppendMessage(n.payload[:0], message)
	n.sendFrame(message.To, transport.ChannelRaft, n.payload)
}

func (n *network) handleConnected(id raft.NodeID) {
	n.gossip.HandleConnected(id)
	if peer, _ := n.node.options.Cluster.FindNode(id); peer.Shard == n.node.self.Shard {
		n.node.replica.ReportConnected(id)
	}
}

func (n *network) receiveFrame(peer raft.NodeID, channel transport.Channel, payload []byte) {
	var err error
	if channel == transport.ChannelRaft {
		err = n.receiveMessage(peer, payload)
	} else {
		err = n.gossip.Receive(peer, payload)
	}
	if err == nil {
		return
	}
	n.invalidFrameCount++
	if time.Since(n.invalidFrameLogTime) >= invalidFrameLogInterval {
		n.invalidFrameLogTime = time.Now()
		n.node.logger.Warn("dropped an invalid frame", "peer", peer, "channel", channel, "error", err)
	}
}

func (n *network) receiveMessage(peer raft.NodeID, payload []byte) error {
	if err := raft.DecodeMessage(payload, &n.message); err != nil {
		return err
	}
	if self := n.node.self.ID; n.message.From != peer || n.message.To != self {
		return fmt.Errorf("message from node %d to node %d arrived on the connection from %d to %d", n.message.From, n.message.To, peer, self)
	}
	n.node.replica.Receive(&n.message)
	return nil
}
