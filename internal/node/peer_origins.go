package node

import (
	"fmt"
	"maps"
	"slices"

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
	// mayBePerShard is true if an earlier release may have given origin to this shard alone, in a restore or recover.
	mayBePerShard bool
}

func newPeerOrigin(node topology.Node, history raft.History) peerOrigin {
	return peerOrigin{node.Shard, node.Machine, history.Origin, history.EpochID != 0 || history.Origin == 0}
}

func (p peerOrigins) hasMemberWithOrigin(shard int, origin raft.HistoryID) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p)), func(peer peerOrigin) bool { return peer.shard == shard && peer.origin == origin })
}

// isOutweighed reports whether no other shard agrees with self, and either two shards or most of the known nodes
// contradict it. A node has few peers in other shards, which may all be on machines with the wrong directories.
// So those machines must include its own, or be at least quorum and more than the ones that agree.
func isOutweighed(self peerOrigin, agreeing, contradicting []peerOrigin, quorum int) bool {
	if slices.ContainsFunc(agreeing, func(peer peerOrigin) bool { return peer.shard != self.shard }) {
		return false
	}
	// The nodes of a shard are on different machines.
	agreeingCount, otherShards, otherMachines := 1+len(agreeing), map[int]bool{}, map[string]bool{}
	for _, peer := range contradicting {
		otherShards[peer.shard], otherMachines[peer.machine] = true, true
	}
	delete(otherShards, self.shard)
	hasEnoughNodes := len(otherShards) > 1 || len(otherShards) == 1 && len(contradicting) > agreeingCount
	hasEnoughMachines := len(otherMachines) > 1 && (otherMachines[self.machine] || len(otherMachines) >= max(quorum, agreeingCount+1))
	return hasEnoughNodes && hasEnoughMachines
}

// checkOrigin returns raft.ErrForeignHistory if the peers of other origins outweigh self.
func (p peerOrigins) checkOrigin(self peerOrigin, quorum int) error {
	var agreeing, contradicting []peerOrigin
	for _, peer := range p {
		switch {
		case peer.origin == self.origin:
			agreeing = append(agreeing, peer)
		case (peer.mayBePerShard || self.mayBePerShard) && !p.hasMemberWithOrigin(self.shard, peer.origin):
			// Nothing shows that this shard has ever had that origin.
		default:
			contradicting = append(contradicting, peer)
		}
	}
	if !isOutweighed(self, agreeing, contradicting, quorum) {
		return nil
	}
	return fmt.Errorf("%w: the other shards do not have the origin ID %v, so the data is from another init or restore: "+
		"start the node on its own directory or an empty one", raft.ErrForeignHistory, self.origin)
}

// announceOrigin tells peer the origin of a node that is not empty. Hints would not suffice, because none exists before the first election.
// It includes the leader hint of the peer's shard, which the peer must have before the origin ends its wait to campaign.
func (n *network) announceOrigin(peer raft.NodeID) {
	if n.node.replica.GetRoute().Term > 0 {
		receiver, _ := n.node.members.view.Load().FindNode(peer)
		n.sendGossip(peer, transport.ChannelHints, hints.EncodeHint(receiver.Shard, n.gossip.GetTable().GetHint(receiver.Shard)))
	}
}

func (n *network) recordPeerOrigin(peer topology.Node, history raft.History) {
	// Without an origin, only the report of a witness confirms anything.
	isConfirmation := history.Origin != 0
	if peer.Shard != n.node.self.Shard && history.Origin == n.node.replica.GetHistory().Origin && isConfirmation {
		n.node.replica.ConfirmOrigin()
	}
	guard, stated := n.node.historyGuard, newPeerOrigin(peer, history)
	isChanged := n.peerOrigins[peer.ID] != stated
	n.peerOrigins[peer.ID] = stated
	if peer.Shard == n.node.self.Shard && history.InitRecordHash != 0 {
		report := reportedHistory{stated, shardHistory{isKnown: true, initRecordHash: history.InitRecordHash}}
		isChanged = isChanged || guard.witness.reported[peer.ID] != report
		guard.witness.reported[peer.ID] = report
	}
	if isChanged {
		guard.updateSuspension()
	}
}

// forgetPeerHistory is called for a new connection. The peer may have restarted on an empty directory, and then states nothing.
func (n *network) forgetPeerHistory(id raft.NodeID) {
	delete(n.peerOrigins, id)
	delete(n.node.historyGuard.witness.reported, id)
	n.node.historyGuard.updateSuspension()
}
