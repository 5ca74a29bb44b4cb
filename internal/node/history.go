package node

import (
	"cmp"
	"context"

	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func (n *node) checkSettings() error {
	return cmp.Or(replica.CheckStoredSettings(n.store.GetHardState(), n.options.Cluster.GetFixedSettings(n.self.Shard)), n.checkReplicaCount())
}

// storeConfirmedSettings records the settings in the directory of a cluster without an origin, once every
// shard has had a leader. A shard with few keys cannot detect a wrong shard_count alone, and must not record it.
func (m *members) storeConfirmedSettings() {
	table := m.node.network.gossip.GetTable()
	if m.areSettingsStored || table.GetVersion() == m.leaderHintVersion || !m.node.replica.IsLoaded() {
		return
	}
	m.leaderHintVersion = table.GetVersion()
	for shard := range m.node.options.Cluster.ShardCount {
		if table.GetHint(shard).Leader == raft.None {
			return
		}
	}
	m.areSettingsStored = true
	m.node.replica.StoreSettings()
}

// sendGossip sends hints or layouts, preceded by this node's history.
func (n *network) sendGossip(peer raft.NodeID, channel transport.Channel, payload []byte) {
	n.payload = append(raft.AppendHistory(n.payload[:0], n.node.replica.GetHistory()), payload...)
	n.sendFrame(peer, channel, n.payload)
}

// receiveGossip passes a payload of sendGossip to receive, unless it is from another origin. Such a node's
// higher terms would hide the current leaders, and its higher revisions would remove members. An empty
// node has no origin yet, and gets the payload again because it does not echo it.
func (n *network) receiveGossip(peer raft.NodeID, channel transport.Channel, payload []byte, receive func(raft.NodeID, []byte) error) error {
	reader := wire.NewReader(payload)
	local, remote := n.node.replica.GetHistory(), raft.ReadHistory(&reader)
	if reader.Err() != nil {
		return reader.Err()
	}
	payload = payload[len(payload)-reader.Len():]
	n.connectionOrigins[peer] = remote.Origin
	sender, found := n.node.members.view.Load().FindNode(peer)
	if found {
		n.recordPeerOrigin(sender, remote)
	}
	if !found || sender.Shard != n.node.self.Shard {
		remote.InitRecordHash, remote.Settings.InitialMembersHash = 0, 0
	}
	if channel == transport.ChannelHints && local.Origin == 0 && n.node.replica.GetRoute().Term == 0 {
		// A sender without an origin would match, and its epochs would suspend the shards of a later init.
		return nil
	}
	err := cmp.Or(remote.CheckOrigin(local), remote.Settings.CheckMatch(local.Settings))
	if err == nil {
		err = receive(peer, payload)
		n.node.replica.ReportLeaderEpoch(n.gossip.GetTable().GetHint(n.node.self.Shard).GetTerm().GetEpoch())
		return err
	}
	if n.node.replica.GetRoute().Term > 0 {
		return err
	}
	if channel == transport.ChannelLayouts && remote.Settings.CheckMatch(local.Settings) == nil {
		return n.recordPeerLayout(peer, remote.Origin, payload)
	}
	return nil
}

func (b adminBackend) AssignOrigin(ctx context.Context, request replica.OriginRequest) error {
	if b.node.isGroupNode() {
		request.Origin = b.node.options.Cluster.Incarnation
	}
	return b.runOperation(ctx, func(done func(error)) { b.node.replica.AssignOrigin(request, done) })
}

func (m *members) publishOrigin() {
	origin := m.node.replica.GetHistory().Origin
	if published := m.origin.Load(); (published == nil || *published != origin) && m.node.replica.GetRoute().Term > 0 {
		m.origin.Store(new(origin))
		m.node.reportIncarnation(origin)
		m.node.historyTracker.updateSuspension()
		for peer := range m.node.network.connectionTimes {
			m.node.network.announceOrigin(peer)
		}
	}
}

func (b adminBackend) GetOrigin() *raft.HistoryID { return b.node.members.origin.Load() }
