package node

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// network connects the replica and the hints to the transport, through the link faults if they
// are enabled. It implements replica.Network.
type network struct {
	node      *node
	transport *transport.Transport
	gossip    *hints.Gossip
	sendFrame transport.FrameFunc

	// connectionTimes holds the start of each present connection.
	connectionTimes map[raft.NodeID]time.Time
	// resetTimes holds when this node last reset each connection to deliver a release.
	resetTimes map[raft.NodeID]time.Time
	// connectionOrigins holds the origins of the connected peers, including those that the view lacks.
	connectionOrigins map[raft.NodeID]raft.HistoryID
	// peerMemberships holds, by peer and shard, what the connected peers have stated while this node was empty.
	peerMemberships map[raft.NodeID]map[int]replica.PeerMembership
	batchReporter   *batchReporter
	usersConfirmer  *usersConfirmer

	// decoder and payload are reused for every Raft message.
	decoder raft.MessageDecoder
	payload []byte

	invalidFrameCount uint64
	invalidFrameLog   admission.RefusalLog
}

func newNetwork(node *node) *network {
	cluster := node.options.Cluster
	n := &network{node: node, connectionTimes: map[raft.NodeID]time.Time{}, peerMemberships: map[raft.NodeID]map[int]replica.PeerMembership{}}
	n.connectionOrigins = map[raft.NodeID]raft.HistoryID{}
	n.resetTimes = map[raft.NodeID]time.Time{}
	n.batchReporter = newBatchReporter(node)
	n.usersConfirmer = &usersConfirmer{node: node, statements: map[raft.NodeID]usersStatement{}}
	n.gossip = hints.NewGossip(hints.Options{
		ShardCount:    cluster.GetInitialShardCount(),
		DelaysPublish: node.options.PlacesByRole,
		Send:          func(peer raft.NodeID, payload []byte) { n.sendGossip(peer, transport.ChannelHints, payload) },
	})
	receiveFrame := n.receiveFrame
	if node.faults != nil {
		filterFrame := node.faults.FilterInbound(receiveFrame)
		receiveFrame = func(peer raft.NodeID, channel transport.Channel, payload []byte) {
			if channel == transport.ChannelUsers { // It is sent only once, because no network drops a frame and keeps its connection.
				n.receiveFrame(peer, channel, payload)
			} else {
				filterFrame(peer, channel, payload)
			}
		}
	}
	n.transport = transport.New(transport.Options{
		Loop:            node.loop,
		Identity:        transport.Identity{ClusterID: cluster.ID, Shard: node.self.Shard, ID: node.self.ID},
		ElectionTimeout: cluster.Timing.GetMinElectionTimeout(),
		FindMachine:     node.members.findMachine,
		GetGeneration:   func(id raft.NodeID) raft.Generation { return node.replica.GetGeneration(id) },
		GetDirectoryID:  func() string { return node.store.GetDirectoryID().String() },
		OnFrame:         receiveFrame,
		OnConnected:     n.handleConnected,
		OnDisconnected:  n.handleDisconnected,
		Logger:          node.logger,

		RequestIDRetention: cluster.ComputeEffectiveRetention(),
	})
	n.sendFrame = n.transport.SendFrame
	if node.faults != nil {
		n.sendFrame = node.faults.FilterOutbound(n.sendFrame)
	}
	return n
}

// Send implements replica.Network.
func (n *network) Send(message *raft.Message) {
	n.payload = raft.AppendMessage(n.payload[:0], message)
	n.sendFrame(message.To, transport.ChannelRaft, n.payload)
}

func (n *network) handleConnected(id raft.NodeID) {
	if err := n.checkPeerRelease(id); err != nil {
		n.node.handleFatalError(err)
	}
	n.batchReporter.sendReport(id)
	n.gossip.HandleConnected(id)
	n.node.slotTracker.gossip.HandleConnected(id)
	if n.node.members.exchangesLayouts(id) {
		n.node.members.gossip.HandleConnected(id)
	}
	n.connectionTimes[id] = time.Now()
	n.forgetPeerHistory(id)
	n.announceOrigin(id)
	n.usersConfirmer.forgetPeer(id)
	n.usersConfirmer.sendStatement(id)
	n.node.historyTracker.shardHistories.sendReport(id)
	if peer, found := n.node.members.view.Load().FindNode(id); !found || peer.Shard == n.node.self.Shard {
		n.node.replica.ReportConnected(id)
	}
}

func (n *network) handleDisconnected(id raft.NodeID) {
	n.gossip.HandleDisconnected(id)
	n.node.slotTracker.gossip.HandleDisconnected(id)
	n.node.members.gossip.HandleDisconnected(id)
	n.node.members.fallbacks.RequestCheck()
	n.usersConfirmer.forgetPeer(id)
	delete(n.connectionTimes, id)
	delete(n.connectionOrigins, id)
	delete(n.peerMemberships, id)
	n.node.replica.ReportDisconnected(id)
}

// getConnectionAge returns 0 if there is no connection to the peer.
func (n *network) getConnectionAge(id raft.NodeID) time.Duration {
	if start, isConnected := n.connectionTimes[id]; isConnected {
		return max(time.Since(start), 1)
	}
	return 0
}

// isShardConnected reports whether this node and the voters connected to it form a majority of several.
func (n *network) isShardConnected() bool {
	layout, connectedCount := n.node.members.getLayout(), 0
	for _, member := range layout.Nodes {
		if !member.IsLearner && n.getConnectionAge(member.ID) > 0 {
			connectedCount++
		}
	}
	return connectedCount >= max(layout.CountVoters()/2, 1)
}

func (n *network) receiveFrame(peer raft.NodeID, channel transport.Channel, payload []byte) {
	var err error
	switch channel {
	case transport.ChannelRaft:
		err = n.receiveMessage(peer, payload)
	case transport.ChannelLayouts:
		if n.node.members.exchangesLayouts(peer) {
			err = n.receiveGossip(peer, channel, payload, n.node.members.gossip.ReceiveMessage)
		}
	case transport.ChannelSlots:
		err = n.receiveGossip(peer, channel, payload, n.node.slotTracker.gossip.ReceiveMessage)
	case transport.ChannelUsers:
		err = n.usersConfirmer.receiveStatement(peer, payload)
	case transport.ChannelBatches:
		err = n.batchReporter.receiveReport(peer, payload)
	case transport.ChannelHistories:
		err = n.receiveGossip(peer, channel, payload, n.node.historyTracker.shardHistories.receiveReport)
	default:
		err = n.receiveGossip(peer, channel, payload, n.gossip.ReceiveMessage)
	}
	if err == nil {
		return
	}
	n.invalidFrameCount++
	n.invalidFrameLog.LogRefusal(n.node.logger, "dropped an invalid frame", "peer", peer, "channel", channel, "error", err)
}

func (n *network) receiveMessage(peer raft.NodeID, payload []byte) error {
	message, err := n.decoder.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if self := n.node.self.ID; message.From != peer || message.To != self {
		return fmt.Errorf("message from node %d to node %d arrived on the connection from %d to %d", message.From, message.To, peer, self)
	}
	n.node.replica.ReceiveMessage(message)
	return nil
}
