package node

import (
	"context"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// recordPeerLayout keeps the layouts from a payload that the node, being empty, cannot
// adopt. They may name the only members that still hold data.
func (n *network) recordPeerLayout(peer raft.NodeID, origin raft.HistoryID, payload []byte) error {
	shardHints, err := hints.DecodeHints(payload, n.node.options.Cluster.GetInitialShardCount())
	if n.peerMemberships[peer] == nil {
		n.peerMemberships[peer] = map[int]replica.PeerMembership{}
	}
	for shard, hint := range shardHints {
		if hint.Version == 0 {
			continue
		}
		membership, err := raft.DecodeMembership([]byte(hint.Data))
		if err != nil {
			return err
		}
		n.peerMemberships[peer][shard] = replica.PeerMembership{Origin: origin, Members: membership}
	}
	return err
}

func (b adminBackend) GetPeerReport(ctx context.Context) (adminapi.PeerReport, error) {
	return fetchResult(ctx, b, func(done func(adminapi.PeerReport, error)) { done(b.node.network.getPeerReport(), nil) })
}

func (n *network) getPeerReport() (report adminapi.PeerReport) {
	if n.node.members.origin.Load() == nil {
		report.PeerLayouts = n.listPeerLayouts()
	}
	for id, origin := range n.connectionOrigins {
		if shard, found := n.transport.FindPeerShard(id); found {
			report.ConnectedPeers = append(report.ConnectedPeers, adminapi.ConnectedPeer{ID: id, Shard: shard, Origin: origin})
		}
	}
	return report
}

// listPeerLayouts returns the newest layout of each origin and shard.
func (n *network) listPeerLayouts() []adminapi.PeerLayout {
	type key struct {
		origin raft.HistoryID
		shard  int
	}
	newest := map[key]adminapi.PeerLayout{}
	for _, memberships := range n.peerMemberships {
		for shard, stated := range memberships {
			layout, err := topology.DecodeLayout(shard, stated.Members)
			if current := (key{stated.Origin, shard}); err == nil && layout.Revision.Number > newest[current].Layout.Revision.Number {
				newest[current] = adminapi.PeerLayout{Origin: stated.Origin, Layout: layout}
			}
		}
	}
	return slices.Collect(maps.Values(newest))
}

// getInventory adds what the gossip knows to the inventory of the replica.
func (n *network) getInventory() (replica.Inventory, error) {
	inventory, err := n.node.replica.GetInventory()
	if inventory.Status.LastIndex == 0 {
		for _, memberships := range n.peerMemberships {
			if stated, found := memberships[n.node.self.Shard]; found {
				inventory.PeerMemberships = append(inventory.PeerMemberships, stated)
			}
		}
	}
	inventory.LeaderEpochs = map[int]raft.Epoch{}
	for shard := range n.node.members.view.Load().ShardCount {
		epoch := max(n.gossip.GetTable().GetHint(shard).GetTerm().GetEpoch(), n.node.historyTracker.shardHistories.getStored(shard).Epoch)
		if shard == n.node.self.Shard {
			epoch = max(epoch, n.node.historyTracker.getLeaderEpoch())
		}
		if epoch > 0 {
			inventory.LeaderEpochs[shard] = epoch
		}
	}
	return inventory, err
}
