package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// documentHolder keeps the newest configuration document that has reached the node. It is safe for concurrent use.
type documentHolder struct {
	node *node
	// startSettings are those with which the process has started.
	startSettings topology.Settings
	// mutex orders the updates of held.
	mutex sync.Mutex
	held  atomic.Pointer[heldDocument]
	// usersMutex orders the calls of publishUsers. The event loop cannot take mutex, whose holder may wait for it.
	usersMutex sync.Mutex
}

// heldDocument keeps the encoding, which takes a tenth of the memory. The zero value stands for no document.
type heldDocument struct {
	encoded        []byte
	incarnation    raft.HistoryID
	revision       configuration.Revision
	sharedSettings topology.Settings
	users          string
	usersHash      raft.HistoryID
}

func (n *node) openDocumentHolder() error {
	n.documents = &documentHolder{node: n, startSettings: n.options.Cluster.ListSettings()}
	n.documents.held.Store(&heldDocument{})
	if document := n.options.Document; document != nil {
		n.documents.held.Store(newHeldDocument(document, configuration.EncodeDocument(document)))
	}
	return nil
}

func (n *node) isGroupNode() bool { return configuration.IsGroupNode(n.self.ID) }

func newHeldDocument(document *configuration.Document, encoded []byte) *heldDocument {
	return &heldDocument{encoded, document.Incarnation, document.Revision, document.ListBindingSettings(), document.Users, raft.ComputeHistoryID([]byte(document.Users))}
}

// holdDocument changes the users before it publishes the document, so that a confirmation of the document never applies to earlier users.
func (h *documentHolder) holdDocument(held *heldDocument) {
	h.usersMutex.Lock()
	defer h.usersMutex.Unlock()
	if h.node.security != nil {
		h.node.security.SetUsers(held.users)
	}
	h.held.Store(held)
	h.node.loop.Post(h.node.network.usersConfirmer.processChanges)
}

// publishUsers follows a change of the result of getHeld that holdDocument has not made.
func (h *documentHolder) publishUsers() {
	h.usersMutex.Lock()
	defer h.usersMutex.Unlock()
	h.node.security.SetUsers(h.getHeld().users)
}

// getHeld omits a document of another incarnation than the node's data.
func (h *documentHolder) getHeld() *heldDocument {
	held := h.held.Load()
	if own := h.node.members.origin.Load(); own != nil && *own != held.incarnation && !h.node.isGroupNode() {
		return &heldDocument{}
	}
	return held
}

// GetRevision implements adminserver.ConfigurationBackend.
func (h *documentHolder) GetRevision() configuration.Revision { return h.getHeld().revision }

func (h *documentHolder) getStatus(held *heldDocument) adminapi.ConfigurationStatus {
	return adminapi.ConfigurationStatus{HasCache: h.node.options.DocumentCache != "", Revision: held.revision, NeedsRestart: h.startSettings.NeedsRestart(held.sharedSettings)}
}

// decodeOwnDocument refuses the document of another cluster or incarnation.
func (h *documentHolder) decodeOwnDocument(encoded []byte) (*configuration.Document, error) {
	document, err := configuration.DecodeDocument(encoded)
	if err != nil {
		return nil, err
	}
	n := h.node
	expected := cmp.Or(n.identity.getMachine().Incarnation, n.members.view.Load().Incarnation, document.Incarnation)
	if own := n.members.origin.Load(); n.isGroupNode() {
		expected = h.held.Load().incarnation
	} else if own != nil {
		expected = *own
	}
	if document.ClusterID != n.options.Cluster.ID || document.Incarnation != expected {
		return nil, fmt.Errorf("the document is of cluster %q with incarnation %v, but the node belongs to %q with %v", document.ClusterID, document.Incarnation, n.options.Cluster.ID, expected)
	}
	return document, nil
}

// OfferDocument implements adminserver.ConfigurationBackend.
func (h *documentHolder) OfferDocument(ctx context.Context, request adminapi.DocumentRequest) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if bytes.Equal(request.Document, h.getHeld().encoded) {
		return nil
	}
	document, err := h.decodeOwnDocument(request.Document)
	if err != nil || !h.getHeld().revision.IsBefore(document.Revision) {
		return err
	}
	if !h.node.isGroupNode() {
		if err := (adminBackend{h.node}).runOperation(ctx, func(done func(error)) { done(h.node.members.applyDocument(document)) }); err != nil {
			return err
		}
	}
	held := h.getHeld()
	if kept := document.KeepWithdrawals(&configuration.Document{Incarnation: held.incarnation, Revision: held.revision, Users: held.users}); kept != document {
		document, request.Document = kept, configuration.EncodeDocument(kept)
	}
	h.holdDocument(newHeldDocument(document, request.Document))
	return nil
}

// GetConfiguration implements adminserver.ConfigurationBackend.
func (h *documentHolder) GetConfiguration(ctx context.Context, query adminserver.ConfigurationQuery) (response adminapi.ConfigurationResponse, err error) {
	if h.node.isGroupNode() {
		stored, err := h.loadStoredDocument(ctx, query.IsConfirmed)
		if err != nil {
			return response, err
		}
		if response.IsLeader, response.HasLeader = stored.isLeader, stored.hasLeader; query.HasStored && !query.OmitsUsers {
			response.StoredDocument = stored.encoded
		}
	} else if cache := h.node.options.DocumentCache; query.HasStored && cache != "" {
		cached, err := cache.LoadDocument()
		if err != nil {
			return response, err
		}
		response.CachedUsersRevision = new(cached.ParseUsers().GetRevision())
	}
	// A confirmation follows its document, so it is read before that.
	response.IsUnconfirmed = h.node.security != nil && !h.node.network.usersConfirmer.isCurrent.Load()
	held, members := h.getHeld(), h.node.members
	response.ConfigurationStatus, response.Incarnation = h.getStatus(held), members.origin.Load()
	if query.HasDetails {
		response.Layout, response.Settings = members.committed.Load(), h.startSettings.WithLiveSettings(held.sharedSettings)
	}
	if query.Known == nil || !query.Known.IsBefore(held.revision) {
		return response, nil
	}
	if response.Document = held.encoded; query.OmitsUsers {
		document, err := configuration.DecodeDocument(held.encoded)
		if err != nil {
			return adminapi.ConfigurationResponse{}, err
		}
		document.Users = ""
		response.Document = configuration.EncodeDocument(document)
	}
	return response, nil
}

// applyDocument replaces the gossip as the source of the other shards' layouts.
func (m *members) applyDocument(document *configuration.Document) error {
	self := m.node.self
	view, err := document.ApplyToCluster(m.view.Load())
	if err != nil {
		return err
	}
	if self.Shard >= view.ShardCount {
		return fmt.Errorf("shard %d has been retired", self.Shard)
	}
	// A layout from before this node's addition must not count as its removal.
	if view.GetLayout(self.Shard).GetLastNodeID() < self.ID {
		view = view.ReplaceLayouts(map[int]topology.Layout{self.Shard: m.getLayout()})
	}
	m.hasDocument = true
	for peer := range m.node.network.connectionTimes {
		if !m.exchangesLayouts(peer) {
			m.gossip.HandleDisconnected(peer)
		}
	}
	m.setView(view)
	return nil
}

// exchangesLayouts is true within the shard, where the gossip tells a removed node of its removal even while the group is down.
func (m *members) exchangesLayouts(peer raft.NodeID) bool {
	shard, _ := m.node.network.transport.FindPeerShard(peer)
	return !m.hasDocument || shard == m.node.self.Shard
}
