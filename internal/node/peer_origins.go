package node

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// announceOrigin tells peer the origin of a node that is not empty. Hints would not suffice, because none exists before the first election.
// It includes the leader hint of the peer's shard, which the peer must have before the origin ends its wait to campaign.
func (n *network) announceOrigin(peer raft.NodeID) {
	if n.node.replica.GetRoute().Term > 0 {
		receiver, _ := n.node.members.view.Load().FindNode(peer)
		n.sendGossip(peer, transport.ChannelHints, n.gossip.GetTable().EncodeHint(receiver.Shard))
	}
}

func (n *network) recordPeerOrigin(peer topology.Node, history raft.History) {
	// Without an origin, only the report of another shard confirms anything.
	isConfirmation := history.Origin != 0
	if peer.Shard != n.node.self.Shard && history.Origin == n.node.replica.GetHistory().Origin && isConfirmation {
		n.node.replica.ConfirmOrigin()
	}
	tracker, stated := n.node.historyTracker, identity.NewPeer(peer.Shard, peer.Machine, history)
	isChanged := tracker.evidence.Peers[peer.ID] != stated
	tracker.evidence.Peers[peer.ID] = stated
	if peer.Shard == n.node.self.Shard && history.InitRecordHash != 0 {
		report := identity.History{IsKnown: true, InitRecordHash: history.InitRecordHash}
		isChanged = isChanged || tracker.evidence.Reports[peer.ID] != report
		tracker.evidence.Reports[peer.ID] = report
	}
	if isChanged {
		tracker.updateSuspension()
	}
}

// forgetPeerHistory is called for a new connection. The peer may have restarted on an empty directory, and then states nothing.
func (n *network) forgetPeerHistory(id raft.NodeID) {
	n.node.historyTracker.evidence.ForgetPeer(id)
	n.node.historyTracker.updateSuspension()
}
