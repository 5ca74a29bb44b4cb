package node

import (
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The files of a machine that has started on an earlier snapshot can equal those of an intact one. So at every start a node
// admits no user until a majority of its shard, without which it could serve nothing, has stated no later users
// (journal/single-source-of-users.md).

// usersStatement is the payload of transport.ChannelUsers. Its revision is zero without a document.
type usersStatement struct {
	incarnation raft.HistoryID
	revision    configuration.Revision
	usersHash   raft.HistoryID
	// isIntact is false while the sender is empty, or knows that its volume was damaged or rolled back.
	isIntact bool
}

func appendUsersStatement(buffer []byte, s usersStatement) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, s.incarnation), s.revision.Epoch), s.revision.Index)
	return wire.AppendBool(wire.AppendUint(buffer, s.usersHash), s.isIntact)
}

func decodeUsersStatement(payload []byte) (usersStatement, error) {
	reader := wire.NewReader(payload)
	s := usersStatement{raft.HistoryID(reader.ReadUint()), configuration.Revision{Epoch: reader.ReadUint(), Index: reader.ReadUint()}, raft.HistoryID(reader.ReadUint()), reader.ReadBool()}
	return s, reader.Finish()
}

// areUsersCurrent reports whether no element of statements has later users than own, and a majority of the voters of layout have an intact one.
func areUsersCurrent(own usersStatement, statements map[raft.NodeID]usersStatement, layout topology.Layout) bool {
	agreeingCount := 0
	for id, stated := range statements {
		if stated.revision == (configuration.Revision{}) || stated.incarnation != own.incarnation {
			continue
		}
		// Supervisors omit the revisions that concern no node, so a later one proves nothing by itself.
		if own.revision.IsBefore(stated.revision) && stated.usersHash != own.usersHash && !defect.LaterUsersIgnored {
			return false
		}
		if member := layout.FindNode(id); member != nil && !member.IsLearner && stated.isIntact {
			agreeingCount++
		}
	}
	return own.revision != (configuration.Revision{}) && (agreeingCount >= raft.ComputeQuorum(layout.CountVoters()) || defect.UsersConfirmedAlone)
}

// usersConfirmer exchanges statements within a secured shard. Its methods run on the event loop.
type usersConfirmer struct {
	node *node
	// statements holds that of this node, and those that have arrived on the present connections.
	statements map[raft.NodeID]usersStatement
	// checkedView is the view of the last call of areUsersCurrent, or nil after a change of statements.
	checkedView *topology.Cluster
	// isCurrent is the result of that call, for the admin server's goroutines.
	isCurrent atomic.Bool
}

func (c *usersConfirmer) processChanges() {
	n := c.node
	if n.security == nil {
		return
	}
	held := n.documents.getHeld()
	own := usersStatement{held.incarnation, held.revision, held.usersHash, n.store.GetRecoveryCause() == ""}
	if previous := c.statements[n.self.ID]; own != previous {
		c.statements[n.self.ID], c.checkedView = own, nil
		if held.encoded == nil && previous.revision != (configuration.Revision{}) {
			n.documents.publishUsers() // The node's data has turned out to be of another incarnation.
		}
		for peer := range n.network.connectionTimes {
			c.sendStatement(peer)
		}
	}
	if view := n.members.view.Load(); view != c.checkedView {
		c.checkedView = view
		if c.isCurrent.Store(areUsersCurrent(own, c.statements, n.members.getLayout())); c.isCurrent.Load() {
			n.security.ConfirmUsers()
		}
	}
}

func (c *usersConfirmer) sendStatement(peer raft.NodeID) {
	n, own := c.node, c.statements[c.node.self.ID]
	switch shard, found := n.network.transport.FindPeerShard(peer); {
	case n.security == nil || !found || shard != n.self.Shard:
	case n.network.transport.GetVersion(peer) >= raft.UsersProtocolVersion:
		n.network.transport.SendFrame(peer, transport.ChannelUsers, appendUsersStatement(nil, own))
	default: // A node of release 0.5.0 states nothing, and the first upgraded node must admit users.
		own.isIntact = true
		c.statements[peer], c.checkedView = own, nil
	}
}

func (c *usersConfirmer) receiveStatement(peer raft.NodeID, payload []byte) error {
	stated, err := decodeUsersStatement(payload)
	if err != nil || c.node.security == nil {
		return err
	}
	c.statements[peer], c.checkedView = stated, nil
	// A node without a supervisor keeps its users file in a cluster with a group only while that equals the document's users.
	if n := c.node; n.options.DocumentCache == "" && stated.revision != (configuration.Revision{}) && stated.usersHash != raft.ComputeHistoryID(n.security.GetState().Users.Format()) {
		n.documents.publishUsers()
	}
	return nil
}

func (c *usersConfirmer) forgetPeer(peer raft.NodeID) {
	delete(c.statements, peer)
	c.checkedView = nil
}
