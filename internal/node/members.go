package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// members keeps the node's view of the cluster current. The view starts as the cluster file. A node
// publishes each layout that its own log commits, and adopts the newer layouts that others publish.
type members struct {
	node *node
	// view is also read by the admin server's goroutines.
	view atomic.Pointer[topology.Cluster]
	// origin is that of the node's data, for the same goroutines. It is nil while the node is empty.
	origin atomic.Pointer[raft.HistoryID]
	// committed is the newest layout that the node's own log has committed, for the same goroutines.
	committed atomic.Pointer[topology.Layout]
	// hasDocument is true if the view includes a configuration document.
	hasDocument bool
	// gossip spreads layouts as hints: Version is the revision and Data the encoded membership.
	gossip        *hints.Gossip
	gossipVersion uint64

	// configured is the replica's membership while its log has none.
	configured raft.Membership
	// newest is the position of the newest membership in the log, of which logged is the layout.
	newest      raft.Position
	logged      topology.Layout
	isCommitted bool

	peers        map[raft.NodeID]bool
	fallbacks    hints.Fallbacks
	formerVoters formerVoters

	// leaderHintVersion is that of the last table that storeConfirmedSettings examined.
	leaderHintVersion uint64
	areSettingsStored bool
}

func newMembers(n *node) *members {
	cluster := n.options.Cluster
	m := &members{node: n, configured: cluster.GetMembers(n.self.Shard), logged: cluster.GetLayout(n.self.Shard), isCommitted: true, hasDocument: n.options.Document != nil}
	m.view.Store(cluster)
	m.gossip = hints.NewGossip(hints.Options{
		ShardCount: cluster.GetInitialShardCount(),
		Send:       func(peer raft.NodeID, payload []byte) { n.network.sendGossip(peer, transport.ChannelLayouts, payload) },
	})
	return m
}

// getLayout returns the newest committed layout of this node's shard that it knows.
func (m *members) getLayout() topology.Layout { return m.view.Load().GetLayout(m.node.self.Shard) }

// processChanges runs in every iteration of the loop.
func (m *members) processChanges() time.Duration {
	membership, isCommitted := m.node.replica.GetMembership()
	if position := m.node.replica.GetMembershipPosition(); position != m.newest || isCommitted != m.isCommitted {
		m.newest, m.isCommitted = position, isCommitted
		m.handleLoggedMembership(membership)
	}
	m.adoptIncarnation()
	if version := m.gossip.GetTable().GetVersion(); version != m.gossipVersion {
		m.gossipVersion = version
		m.adoptLayouts()
	}
	m.node.epochStore.syncEpochs()
	m.node.historyTracker.processChanges()
	m.node.network.batchReporter.reportNewBatches()
	m.publishOrigin()
	m.node.network.usersConfirmer.processChanges()
	m.storeConfirmedSettings()
	sleep := m.gossip.Process()
	if !m.fallbacks.IsSettled() {
		sleep = min(sleep, m.updateFallbacks())
	}
	return sleep
}

func (m *members) updateFallbacks() time.Duration {
	isConnected := func(id raft.NodeID) bool { return m.node.network.getConnectionAge(id) > 0 }
	isChanged, sleep := m.fallbacks.UpdateLinks(m.view.Load(), m.node.self.ID, time.Now(), isConnected)
	if isChanged {
		m.updatePeers()
	}
	return sleep
}

func (m *members) handleLoggedMembership(membership raft.Membership) {
	layout, err := topology.DecodeLayout(m.node.self.Shard, membership)
	if err != nil {
		m.node.logger.Error("the membership in the log has no valid layout", "error", err)
		return
	}
	m.logged = layout
	if !m.isCommitted {
		// Without a leader, a restarted node may never learn more, and its peers may have lost all layouts.
		previous, err := topology.DecodeLayout(layout.Shard, m.node.replica.GetCommittedMembership())
		if err == nil && previous.Revision.Number+1 == layout.Revision.Number {
			m.publishLayout(previous)
		}
	} else if m.newest.Index != 0 {
		m.publishLayout(layout)
	}
	m.updatePeers()
}

func (m *members) publishLayout(layout topology.Layout) {
	m.committed.Store(&layout)
	m.gossip.PublishHint(layout.Shard, hints.Hint{
		Leader: layout.PreferredLeader, Version: hints.Version(layout.Revision.Number), Data: string(raft.EncodeMembership(layout.GetMembership())),
	})
}

// adoptIncarnation keeps a node with data from stating the layouts of files that lack its incarnation.
func (m *members) adoptIncarnation() {
	if view, incarnation := m.view.Load(), m.node.replica.GetHistory().Origin; view.Incarnation != incarnation && m.node.replica.GetRoute().Term > 0 {
		m.view.Store(view.AdoptIncarnation(incarnation))
		if m.hasDocument {
			m.hasDocument = false
			for peer := range m.node.network.connectionTimes {
				m.gossip.HandleConnected(peer)
			}
		}
	}
}

// adoptLayouts takes the newer layouts of the gossip. They come from logs, so they replace an unconfirmed one of any revision.
func (m *members) adoptLayouts() {
	view, self := m.view.Load(), m.node.self
	layouts := map[int]topology.Layout{}
	for shard, revision := range view.Revisions {
		hint := m.gossip.GetTable().GetHint(shard)
		isNewer := uint64(hint.Version) > revision.Number
		if !isNewer && (hint.Version == 0 || !view.IsUnconfirmed(shard)) {
			continue
		}
		membership, encodingErr := raft.DecodeMembership([]byte(hint.Data))
		layout, err := topology.DecodeLayout(shard, membership)
		if err = cmp.Or(encodingErr, err); err != nil {
			m.node.logger.Warn("ignoring an invalid layout", "layout_shard", shard, "revision", hint.Version, "error", err)
			continue
		}
		// A layout from before this node's addition must not count as its removal.
		if isNewer || shard != self.Shard || layout.GetLastNodeID() >= self.ID {
			layouts[shard] = layout
		}
	}
	if merged := view.ReplaceLayouts(layouts); merged != view {
		m.setView(merged)
	}
}

func (m *members) setView(view *topology.Cluster) {
	m.view.Store(view)
	m.node.server.SetCluster(view)
	m.applyView()
}

// applyView adjusts the links and the ranking to the view. The first view contains this node and IDs
// are never reused, so a later view without it proves that its removal is committed.
func (m *members) applyView() {
	n, layout := m.node, m.getLayout()
	if layout.FindNode(n.self.ID) == nil && !n.replica.IsRemoved() {
		n.replica.MarkRemoved()
		n.logger.Warn("this node has been removed from its shard, and only redirects clients", "revision", layout.Revision.Number)
	}
	var drained, remote []raft.NodeID
	for _, member := range layout.Nodes {
		if member.IsDrained {
			drained = append(drained, member.ID)
		}
		if m.view.Load().IsOutsideLeaderZone(member) {
			remote = append(remote, member.ID)
		}
	}
	m.publishOrigin()
	n.replica.SetRanking(layout.PreferredLeader, drained)
	n.replica.SetRemoteNodes(remote)
	m.updatePeers()
}

// updatePeers links this node to the members of its shard, including those of a membership that is
// not committed yet, and to its peers in the hint overlay.
func (m *members) updatePeers() {
	view, self, links := m.view.Load(), m.node.self, m.node.network.transport
	nodes := view.GetShardNodes(self.Shard)
	if m.logged.Revision.Number > view.Revisions[self.Shard].Number {
		nodes = append(nodes, m.logged.Nodes...)
	}
	if configured := m.node.options.Cluster; configured.Revisions[self.Shard].Number > view.Revisions[self.Shard].Number {
		// The view may be that of an outdated log, whose members have all been replaced.
		nodes = append(nodes, slices.DeleteFunc(slices.Clone(configured.GetShardNodes(self.Shard)), func(peer topology.Node) bool {
			_, isInView := view.FindNode(peer.ID)
			return isInView
		})...)
	}
	m.fallbacks.RequestCheck()
	for _, id := range m.fallbacks.ListPeers(view, self.ID) {
		peer, _ := view.FindNode(id)
		nodes = append(nodes, peer)
	}
	peers := map[raft.NodeID]bool{}
	for _, peer := range nodes {
		if peer.ID != self.ID && !peers[peer.ID] {
			peers[peer.ID] = true
			links.AddPeer(transport.Peer{ID: peer.ID, Shard: peer.Shard, Address: peer.GetPeerAddress()})
		}
	}
	for id := range m.peers {
		if !peers[id] {
			links.RemovePeer(id)
		}
	}
	m.peers = peers
	m.linkFormerVoters()
	links.CheckCertificates()
}
