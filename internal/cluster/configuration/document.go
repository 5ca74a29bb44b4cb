// Package configuration defines the document that the configuration group stores: machines, shards, settings, users
// and plans. Its transitions are pure functions. The shards' logs decide their members; the document lists every
// node that may be one (docs/internals/configuration-group.md).
package configuration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GroupShard stands for the configuration group where a shard ID is expected.
const GroupShard = -1

// FirstEpoch is that of a cluster whose configuration group has never been recovered.
const FirstEpoch = 1

// Revision orders the documents of one incarnation.
type Revision struct {
	// Epoch identifies the group. Each epoch has nodes and directories of its own.
	Epoch uint64 `json:"epoch"`
	// Index counts the group's writes. The document with index 0 only tells the machines to start the group.
	Index uint64 `json:"index"`
}

// IsBefore reports whether r is older than other.
func (r Revision) IsBefore(other Revision) bool { return r.Compare(other) < 0 }

// Compare orders older revisions first.
func (r Revision) Compare(other Revision) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Index, other.Index))
}

func (r Revision) String() string { return fmt.Sprintf("%d.%d", r.Epoch, r.Index) }

// Document is the configuration of one incarnation. It is immutable once it is shared: edit a Clone.
type Document struct {
	ClusterID   string
	Incarnation raft.HistoryID
	Revision    Revision
	// Machines includes those without nodes, because the order decides the monitor and gateway ports.
	Machines []topology.Machine
	// Shards is ordered by ID.
	Shards []Shard
	// Group is the layout of the configuration group, whose own nodes call it shard 0.
	Group    topology.Layout
	Settings []Setting
	// AreSettingsAdopted is true once no machine takes a changeable setting from its cluster file. It is false in a document
	// of release 0.5.0, whose other values may be outdated, and while the machines' files differ.
	AreSettingsAdopted bool
	// Users is the content of a users file, or empty.
	Users string
	// Plans is ordered by ID. It holds the running plans, and the last that have ended.
	Plans []Plan
	// These bound the IDs that have ever been planned. LastNodeID excludes the group's nodes.
	LastNodeID  raft.NodeID
	LastShardID int
	LastPlanID  uint64
	// LastMoveID is 0 until a plan may have given a shard a slot table.
	LastMoveID kv.MoveID
	// InitialShardCount is 0 until a plan has added or retired a shard.
	InitialShardCount int
	// These bound the layouts and the epochs of the shards that were retired, or may be soon.
	LastRetiredRevision uint64
	LastRetiredEpoch    raft.Epoch
	// RemovedNodes have left their shard, or were retired with it. They may still run, until a plan that adds nodes has seen otherwise.
	RemovedNodes []topology.Node
	// SpareMachines were named by member spare, or have lost nodes with a retired shard, and have lost none since by a
	// change of members. Repairs and new shards may use them without nodes.
	SpareMachines []string
	Healing       Healing
	// IsolatedSlots were given a shard of their own by an operator. Balancing leaves a shard alone that has no others.
	IsolatedSlots slot.Set
	// FeedEnds is that of topology.Cluster.
	FeedEnds []kv.FeedID
}

// Shard is one Raft group with data. Its ID is Layout.Shard.
type Shard struct {
	// Layout is the newest one that the shard is known to have committed.
	Layout topology.Layout
	Slots  slot.Set
	// SlotVersion is the slot.Claim.Version of Slots. It is 0 until the shard is known to have a slot table.
	SlotVersion uint64
	// FoundingEpoch is that of the last attempt to start a shard that a plan has added.
	FoundingEpoch raft.Epoch
}

// GetRevision returns the zero value for a nil document.
func (d *Document) GetRevision() Revision {
	if d == nil {
		return Revision{}
	}
	return d.Revision
}

// FindShard returns a pointer into Shards, or nil.
func (d *Document) FindShard(id int) *Shard {
	index, found := slices.BinarySearchFunc(d.Shards, id, func(shard Shard, id int) int { return shard.Layout.Shard - id })
	if !found {
		return nil
	}
	return &d.Shards[index]
}

// FindLayout returns the recorded layout of a shard or of GroupShard, or nil.
func (d *Document) FindLayout(id int) *topology.Layout {
	if id == GroupShard {
		return &d.Group
	}
	if shard := d.FindShard(id); shard != nil {
		return &shard.Layout
	}
	return nil
}

// ListPossibleNodes returns every node that is a member, or that a step may still add, including those of the group.
func (d *Document) ListPossibleNodes() []topology.Node {
	nodes := slices.Clone(d.Group.Nodes)
	for _, shard := range d.Shards {
		nodes = append(nodes, shard.Layout.Nodes...)
	}
	for _, change := range d.IterateChanges() {
		nodes = append(nodes, change.ListNewNodes(*d.FindLayout(change.Shard))...)
	}
	return nodes
}

// recordMachines adds the machines of nodes in the order of the node IDs, and updates their addresses.
func (d *Document) recordMachines(nodes []topology.Node) {
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) }) {
		if d.FindMachine(node.Machine) == nil {
			d.Machines = append(d.Machines, topology.Machine{Name: node.Machine})
		}
		machine := d.FindMachine(node.Machine)
		machine.Host, machine.ListenHost, machine.Zone = node.Host, node.ListenHost, cmp.Or(machine.Zone, node.Zone)
	}
}

// RecordAddresses takes the addresses that the leader of shard uses. They come from its cluster file, which may be edited, while that has the recorded revision.
func (d *Document) RecordAddresses(shard int, actual topology.Layout) {
	recorded := d.FindLayout(shard)
	if recorded == nil || recorded.Revision.Number != actual.Revision.Number {
		return
	}
	for index := range recorded.Nodes {
		node := &recorded.Nodes[index]
		if member := actual.FindNode(node.ID); member != nil && member.Machine == node.Machine {
			if machine := d.FindMachine(node.Machine); node.Host != member.Host {
				machine.Host, machine.ListenHost, node.Host, node.ListenHost = member.Host, member.ListenHost, member.Host, member.ListenHost
			}
			node.ClientPort, node.PeerPort, node.AdminPort = member.ClientPort, member.PeerPort, member.AdminPort
		}
	}
}

// AddMachines appends those of machines that the document lacks.
func (d *Document) AddMachines(machines []topology.Machine) {
	for _, machine := range machines {
		if d.FindMachine(machine.Name) == nil {
			d.Machines = append(d.Machines, machine)
		}
	}
}

// FindMachine returns a pointer into Machines, or nil.
func (d *Document) FindMachine(name string) *topology.Machine {
	return findElement(d.Machines, func(machine *topology.Machine) bool { return machine.Name == name })
}

func findElement[T any](list []T, isMatch func(*T) bool) *T {
	for index := range list {
		if isMatch(&list[index]) {
			return &list[index]
		}
	}
	return nil
}

// ErrConflict is the refusal of a write whose document was not derived from the stored one.
var ErrConflict = errors.New("the configuration has changed meanwhile")

// CheckSuccessor is the comparison of the group's compare-and-set. stored has index 0 while the group is empty.
func CheckSuccessor(stored Revision, next *Document) error {
	if expected := (Revision{stored.Epoch, stored.Index + 1}); next.Revision != expected && !defect.DocumentRevisionUnchecked {
		return fmt.Errorf("%w: revision %v does not follow %v", ErrConflict, next.Revision, stored)
	}
	return nil
}

// Contradicts reports whether other is of the epoch of d, and yet cannot be d or one of its predecessors.
// It compares only the fields that every release stores.
func (d *Document) Contradicts(other *Document) bool {
	if other.Revision == d.Revision {
		return other.Users != d.Users || !slices.Equal(other.Settings, d.Settings)
	}
	return other.Revision.Epoch == d.Revision.Epoch && other.Revision.Index > d.Revision.Index
}

// RestoreDroppedFields copies from previous what a writer of release 0.5.0 omits, and reports whether d has changed.
// Only what an earlier writer omits distinguishes it from those, and causes an error.
func (d *Document) RestoreDroppedFields(previous *Document) (hasChanged bool, err error) {
	if len(d.FeedEnds) == 0 && len(previous.FeedEnds) > 0 || slices.ContainsFunc(previous.Plans, func(earlier Plan) bool {
		plan := d.FindPlan(earlier.ID)
		return plan != nil && (plan.EmptiedMachine != earlier.EmptiedMachine || plan.RefusesZoneRisk != earlier.RefusesZoneRisk)
	}) {
		return false, errors.New("the change is from release 0.4.0: upgrade the command, and reload each supervisor with SIGUSR2")
	}
	hasChanged = previous.AreSettingsAdopted && !d.AreSettingsAdopted
	d.AreSettingsAdopted = d.AreSettingsAdopted || hasChanged
	return hasChanged, nil
}

// Validate returns an error unless the other methods can use d, and each slot has one owner.
func (d *Document) Validate() error {
	var ranges slot.Set
	previousID := -1
	for _, shard := range d.Shards {
		if id := shard.Layout.Shard; id <= previousID || id > d.LastShardID || shard.Layout.FindNode(shard.Layout.PreferredLeader) == nil {
			return fmt.Errorf("shard %d is out of order, exceeds the last ID %d, or lacks its preferred leader", id, d.LastShardID)
		}
		previousID, ranges = shard.Layout.Shard, append(ranges, shard.Slots...)
	}
	slices.SortFunc(ranges, func(a, b slot.Range) int { return a.First - b.First })
	nextSlot := 0
	for _, slots := range append(ranges, slot.Range{First: slot.Count, Last: slot.Count}) {
		if slots.First != nextSlot || slots.Last < slots.First {
			return fmt.Errorf("slot %d does not have exactly one owner", min(nextSlot, slots.First))
		}
		nextSlot = slots.Last + 1
	}
	if d.Group.Shard != 0 || d.Group.FindNode(d.Group.PreferredLeader) == nil || d.Revision.Epoch == 0 {
		return errors.New("the configuration group has no valid layout or epoch")
	}
	for plan, change := range d.IterateChanges() {
		if d.FindLayout(change.Shard) == nil {
			return fmt.Errorf("plan %d changes the unknown shard %d", plan.ID, change.Shard)
		}
	}
	return d.validateMoves()
}
