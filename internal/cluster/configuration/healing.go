package configuration

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// HealingCommandPrefix starts the Command of the plans of self-healing. Unlike a field, it survives a reconciler of release 0.5.0.
const HealingCommandPrefix = "self-healing: "

// IsHealing reports whether self-healing has made the plan. p may be nil.
func (p *Plan) IsHealing() bool {
	return p != nil && strings.HasPrefix(p.Command, HealingCommandPrefix)
}

// Healing is the state of self-healing (docs/internals/self-healing.md). Its loss only postpones a repair.
type Healing struct {
	// Timers is ordered by node. It lets the next leader of the group continue them.
	Timers []FailureTimer
	// Waits is ordered by machine.
	Waits []HealingWait
	// VacatedMachines have lost nodes to a repair, and get their share again once they are usable.
	VacatedMachines []string
	ObsoleteNodes   []ObsoleteNode
}

// ObsoleteNode was removed by self-healing, and its machine has yet to delete its directory.
type ObsoleteNode struct {
	ID      raft.NodeID
	Shard   int
	Machine string
	// IsDeletable is set once the machine and the whole shard run. Until then, the directory may be the last copy.
	IsDeletable bool
}

// FailureTimer holds the time for which a node has been seen unusable, up to replace_after.
type FailureTimer struct {
	Node     raft.NodeID
	Duration time.Duration
}

// WaitReason is a label of the metrics.
type WaitReason string

// The values of WaitReason.
const (
	// WaitTimer means that replace_after has not passed.
	WaitTimer      WaitReason = "timer"
	WaitDrained    WaitReason = "drained"
	WaitZoneDown   WaitReason = "zone_down"
	WaitPartition  WaitReason = "partition"
	WaitNoMajority WaitReason = "no_majority"
	WaitNoRoom     WaitReason = "no_room"
	WaitOtherPlan  WaitReason = "other_plan"
	WaitLimit      WaitReason = "limit"
	// WaitSpread is that of a machine that has returned, and has not received its share of the nodes yet.
	WaitSpread    WaitReason = "spread"
	WaitSpareDown WaitReason = "spare_down"
)

// HealingWait says why self-healing does not move nodes from or to a machine.
type HealingWait struct {
	Machine     string     `json:"machine"`
	Reason      WaitReason `json:"reason"`
	Description string     `json:"description"`
}

// NeedsOperator is false for the waits that are intended, however long they last.
func (w HealingWait) NeedsOperator() bool {
	return w.Reason != WaitTimer && w.Reason != WaitDrained && w.Reason != WaitSpread
}

var healingFields = wire.TaggedFields[Healing]{
	wire.NewRepeatedField(1, func(h *Healing) *[]FailureTimer { return &h.Timers }, wire.TaggedFields[FailureTimer]{
		wire.NewUintField(1, math.MaxUint32, func(t *FailureTimer) *raft.NodeID { return &t.Node }),
		wire.NewUintField(2, math.MaxInt64, func(t *FailureTimer) *time.Duration { return &t.Duration }),
	}),
	wire.NewRepeatedField(2, func(h *Healing) *[]HealingWait { return &h.Waits }, wire.TaggedFields[HealingWait]{
		wire.NewStringField(1, func(w *HealingWait) *string { return &w.Machine }),
		wire.NewStringField(2, func(w *HealingWait) *WaitReason { return &w.Reason }),
		wire.NewStringField(3, func(w *HealingWait) *string { return &w.Description }),
	}),
	wire.NewRepeatedField(3, func(h *Healing) *[]string { return &h.VacatedMachines }, textFields),
	wire.NewRepeatedField(4, func(h *Healing) *[]ObsoleteNode { return &h.ObsoleteNodes }, wire.TaggedFields[ObsoleteNode]{
		wire.NewUintField(1, math.MaxUint32, func(n *ObsoleteNode) *raft.NodeID { return &n.ID }),
		wire.NewUintField(2, math.MaxInt32, func(n *ObsoleteNode) *int { return &n.Shard }),
		wire.NewStringField(4, func(n *ObsoleteNode) *string { return &n.Machine }),
		wire.NewBoolField(14, func(n *ObsoleteNode) *bool { return &n.IsDeletable }),
	}),
}

// SetVacated adds the named machine to VacatedMachines, or removes it.
func (h *Healing) SetVacated(name string, isVacated bool) {
	if !isVacated {
		h.VacatedMachines = slices.DeleteFunc(h.VacatedMachines, func(other string) bool { return other == name })
	} else if !slices.Contains(h.VacatedMachines, name) {
		h.VacatedMachines = append(h.VacatedMachines, name)
	}
}

// recordRemovedNode takes a node that has left its shard.
func (d *Document) recordRemovedNode(node topology.Node) {
	d.RemovedNodes = append(d.RemovedNodes, node)
	d.RemoveSpareMachine(node.Machine)
	if slices.ContainsFunc(d.Plans, func(plan Plan) bool { return plan.IsHealing() && plan.FindChange(node.Shard) != nil }) {
		d.Healing.ObsoleteNodes = append(d.Healing.ObsoleteNodes, ObsoleteNode{ID: node.ID, Shard: node.Shard, Machine: node.Machine})
	}
}

// AddSpareMachine lets repairs and new shards use machine while it has no nodes.
func (d *Document) AddSpareMachine(machine topology.Machine) {
	d.AddMachines([]topology.Machine{machine})
	*d.FindMachine(machine.Name) = machine
	d.Healing.SetVacated(machine.Name, false)
	d.RemoveSpareMachine(machine.Name)
	d.SpareMachines = append(d.SpareMachines, machine.Name)
}

// PlanGroupReplacement returns the change that replaces the voter failed of the configuration group, or nil if none of
// the machines that isUsable accepts can take it without making the group depend more on one zone.
func (d *Document) PlanGroupReplacement(failed raft.NodeID, isUsable func(machine string) bool) *Change {
	candidates := slices.DeleteFunc(d.listUsedMachines(), func(machine topology.Machine) bool {
		return topology.HasMachine(d.Group.Nodes, machine.Name) || !isUsable(machine.Name)
	})
	nodes := slices.DeleteFunc(slices.Clone(d.Group.Nodes), func(node topology.Node) bool { return node.IsLearner || node.ID == failed })
	added, err := d.newGroupNode(candidates, nodes, len(nodes)+1, d.Group.GetLastNodeID()+1, 0)
	added.Replaces = failed
	if nodes = append(nodes, added); err != nil || topology.CountZoneVoters(nodes).ComputeDeficit() > topology.CountZoneVoters(d.Group.Nodes).ComputeDeficit() {
		return nil
	}
	return &Change{Shard: GroupShard, Targets: []topology.Layout{{Nodes: nodes}}}
}
