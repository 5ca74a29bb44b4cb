package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/node/movehost"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// slotTracker keeps the node's slot map current, from the claims of its view, its own slot table and the gossip.
type slotTracker struct {
	node *node
	// gossip spreads the claim of each shard as a hint, whose Data is the set of slots.
	gossip   *hints.Gossip
	moveHost *movehost.Host
	// moveID is that of status, for the admin server's goroutines.
	moveID atomic.Uint64

	status    kv.SlotStatus
	tableHash uint64
	// isCreatingTable is true while this node's kv.OpCreateSlotTable is in flight.
	isCreatingTable bool
	// released stands in for the claim of the target of the shard's last release, which reaches the gossip later.
	released slot.Claim
	// completedTerm is the last in which this node has led while released was not finished.
	completedTerm raft.Term
	// The map was built from these.
	view          *topology.Cluster
	gossipVersion uint64
}

func newSlotTracker(n *node) *slotTracker {
	t := &slotTracker{node: n, view: n.options.Cluster, moveHost: movehost.New(n.self, slotBackend{adminBackend{n}}, n.options.NewSlotClient, n.logger)}
	t.gossip = hints.NewGossip(hints.Options{
		ShardCount: n.options.Cluster.GetInitialShardCount(),
		Send:       func(peer raft.NodeID, payload []byte) { n.network.sendGossip(peer, transport.ChannelSlots, payload) },
	})
	n.closeFunctions = append(n.closeFunctions, t.moveHost.Close)
	return t
}

// processChanges runs in every iteration of the loop, between the replica and the server.
func (t *slotTracker) processChanges() time.Duration {
	n := t.node
	areRunsChanged := false
	if n.replica.GetState().GetSlotTableHash() != t.tableHash { // Each chunk changes it.
		previous := t.status
		t.readTable()
		areRunsChanged = !slices.Equal(t.status.Runs, previous.Runs) || t.status.Move.ID != previous.Move.ID || t.status.Move.Phase != previous.Move.Phase
	}
	if len(t.status.Runs) == 0 && !t.isCreatingTable {
		t.createTable()
	}
	if t.status.Move.Phase == kv.PhaseReleased {
		if route := n.replica.GetRoute(); route.Leader == n.self.ID && route.Term != t.completedTerm {
			t.completedTerm = route.Term
			t.moveHost.CompleteReleasedMove(t.status.Move.ID)
		}
	}
	if view, version := n.members.view.Load(), t.gossip.GetTable().GetVersion(); areRunsChanged || view != t.view || version != t.gossipVersion {
		t.view, t.gossipVersion = view, version
		n.server.SetSlotMap(slot.NewClaimedMap(view.ShardCount, t.listClaims()))
	}
	return t.gossip.Process()
}

// createTable gives the shard its initial slot table, if this node leads. The node serves no slots without a table once it knows
// of a move, and a plan or a reassignment then creates one.
func (t *slotTracker) createTable() {
	n := t.node
	if n.isGroupNode() || n.replica.GetState().GetFeatureVersion() < kv.SlotTableVersion || n.replica.GetRoute().Leader != n.self.ID {
		return
	}
	if slots := n.server.ListServedSlots(); len(slots) > 0 {
		t.isCreatingTable = n.replica.ProposeCommand(kv.AppendCreateSlotTable(nil, slots), t) == nil
	}
}

// PrepareApply implements replica.WriteWaiter.
func (*slotTracker) PrepareApply() {}

// CompleteWrite implements replica.WriteWaiter.
func (t *slotTracker) CompleteWrite(*kv.Result, error) { t.isCreatingTable = false }

func (t *slotTracker) readTable() {
	self, state := t.node.self, t.node.replica.GetState()
	status := state.GetSlotStatus()
	if t.tableHash = state.GetSlotTableHash(); state.CheckIntegrity() != nil {
		return // The replica stops.
	}
	t.status, t.completedTerm = status, 0
	t.moveID.Store(uint64(status.Move.ID))
	if move := status.Move; move.Phase == kv.PhaseReleased {
		t.released = slot.Claim{Shard: move.Target.Shard, Version: uint64(move.ID), Slots: move.Slots}
	}
	// A disabled table would replace no hint, but could precede the one with the same version that has the slots.
	if claim := status.BuildClaim(self.Shard); len(claim.Slots) > 0 && claim.Version > 0 {
		t.gossip.PublishHint(self.Shard, hints.Hint{Leader: self.ID, Version: hints.Version(claim.Version), Data: string(slot.AppendSet(nil, claim.Slots))})
	}
}

// awaitsReassignment is true for a table with disabled slots, and for a log that lacks the table which the view records.
func (t *slotTracker) awaitsReassignment() bool {
	if shard := t.node.self.Shard; len(t.status.Runs) == 0 {
		return shard < len(t.view.SlotVersions) && t.view.SlotVersions[shard] > 0
	}
	return len(t.status.ListSlots(kv.SlotDisabled)) > 0
}

func (t *slotTracker) listClaims() []slot.Claim {
	claims := append(t.view.ListSlotClaims(), t.released)
	for shard := range t.view.ShardCount {
		if hint := t.gossip.GetTable().GetHint(shard); hint.Version > 0 {
			reader := wire.NewReader([]byte(hint.Data))
			if slots := slot.ReadSet(&reader); reader.Finish() == nil {
				claims = append(claims, slot.Claim{Shard: shard, Version: uint64(hint.Version), Slots: slots})
			}
		}
	}
	return claims
}
