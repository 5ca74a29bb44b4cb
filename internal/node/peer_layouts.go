package node

import (
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// recordPeerLayout keeps the layout of this node's shard from a payload that the node, being empty, cannot
// adopt. It may name the only members that still hold data.
func (n *network) recordPeerLayout(peer raft.NodeID, origin raft.HistoryID, payload []byte) error {
	hint, err := hints.DecodeHint(payload, n.node.options.Cluster.ShardCount, n.node.self.Shard)
	if err != nil || hint.Version == 0 {
		return err
	}
	membership, err := raft.DecodeMembership([]byte(hint.Data))
	if err == nil {
		n.peerMemberships[peer] = replica.PeerMembership{Origin: origin, Members: membership}
	}
	return err
}

// getInventory adds what the gossip knows to the inventory of the replica.
func (n *network) getInventory() (replica.Inventory, error) {
	inventory, err := n.node.replica.GetInventory()
	if inventory.Status.LastIndex == 0 {
		for _, stated := range n.peerMemberships {
			inventory.PeerMemberships = append(inventory.PeerMemberships, stated)
		}
	}
	inventory.LeaderEpochs = map[int]raft.Epoch{}
	for shard := range n.node.options.Cluster.ShardCount {
		epoch := n.gossip.GetTable().GetHint(shard).GetTerm().GetEpoch()
		if shard == n.node.self.Shard {
			epoch = max(epoch, n.node.historyGuard.getLeaderEpoch())
		}
		if epoch > 0 {
			inventory.LeaderEpochs[shard] = epoch
		}
	}
	return inventory, err
}
