package configuration

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// PlanKind selects the code that executes a plan.
type PlanKind string

const (
	// KindMembers adds and removes nodes. At most one such plan changes a shard at a time.
	KindMembers PlanKind = "members"
	// KindAttributes changes drains, zones, preferred leaders or the GroupEpoch, also while another plan changes the members.
	KindAttributes PlanKind = "attributes"
	// KindSettings restarts the nodes that run with other settings than the document's.
	KindSettings PlanKind = "settings"
	// KindRestart restarts the nodes of Plan.Machines.
	KindRestart PlanKind = "restart"
	// KindSlots moves slots, and adds and retires shards. At most one such plan runs.
	KindSlots PlanKind = "slots"
)

const (
	// DefaultParallelism bounds the snapshots and the elections that a plan causes at one time.
	DefaultParallelism = 8
	maxEndedPlanCount  = 8
	// maxLogLength exceeds the lines that a plan writes between two polls of a command.
	maxLogLength = 128
	maxLineSize  = 1 << 10
)

// Plan is a change that the reconciler carries out.
type Plan struct {
	ID   uint64
	Kind PlanKind
	// Command is the one that made the plan. Repeating it follows the running plan.
	Command     string
	Parallelism int
	// BasePort, unless 0, is the lowest port of new nodes of the configuration group.
	BasePort int
	// Changes holds the shards that are not finished.
	Changes []Change
	// DrainedMachine, unless empty, has IsDrained copied to its nodes.
	DrainedMachine string
	IsDrained      bool
	// EmptiedMachine, unless empty, gets no node from another plan while this one runs.
	EmptiedMachine string
	// RefusesZoneRisk makes the reconciler cancel the plan before a step that has become unsafe since the zones have changed.
	RefusesZoneRisk bool
	// Machines restart in this order. The first FinishedMachineCount have done so. KindSettings appends each restart as it begins.
	Machines             []string
	FinishedMachineCount int
	// GroupInstanceIDs are those of the group's processes that ran on the next machine when its restart began.
	GroupInstanceIDs []string
	// Moves holds those that are not finished.
	Moves []Move
	// After the moves, the shards from ShardCount on are retired if they have no slots. A cancellation keeps PreviousShardCount.
	ShardCount, PreviousShardCount int
	RetirementDelay                time.Duration

	IsCancelled, HasEnded bool
	// IsDeferred is true while the plan waits only for machines that are down, or for its RetirementDelay.
	IsDeferred bool
	// Error says why a part of the plan was abandoned.
	Error                string
	DoneCount, StepCount int
	// Log holds the last of LineCount lines of progress.
	Log       []string
	LineCount int
}

// Change is the part of a plan that concerns one shard. Each of its steps is conditional on the revision of the
// shard's recorded layout, so a later revision proves that no earlier step can take effect any more.
type Change struct {
	Shard int
	// Targets holds the lists of nodes that the shard has yet to pass through. It is empty if the members stay.
	Targets         []topology.Layout
	PreferredLeader raft.NodeID
	// MinRevision is the first that the shard can have committed after the change was made or cancelled.
	MinRevision uint64
}

// ListNewNodes returns the nodes of the targets that layout lacks.
func (c *Change) ListNewNodes(layout topology.Layout) []topology.Node {
	var added topology.Layout
	for _, target := range c.Targets {
		for _, node := range target.Nodes {
			if layout.FindNode(node.ID) == nil && added.FindNode(node.ID) == nil {
				added.Nodes = append(added.Nodes, node)
			}
		}
	}
	return added.Nodes
}

// FindChange returns a pointer into Changes, or nil. p may be nil.
func (p *Plan) FindChange(shard int) *Change {
	if p == nil {
		return nil
	}
	return findElement(p.Changes, func(change *Change) bool { return change.Shard == shard })
}

// RemoveChange ends the plan's work on shard.
func (p *Plan) RemoveChange(shard int) {
	p.Changes = slices.DeleteFunc(p.Changes, func(change Change) bool { return change.Shard == shard })
}

// AddProgress counts finishedCount steps, and appends a line to Log.
func (p *Plan) AddProgress(finishedCount int, text string) {
	p.DoneCount += finishedCount
	p.StepCount = max(p.StepCount, p.DoneCount)
	p.Log = append(p.Log[max(0, len(p.Log)+1-maxLogLength):], fmt.Sprintf("[%d/%d] %.*s", p.DoneCount, p.StepCount, maxLineSize, text))
	p.LineCount++
}

// DescribeState returns one word.
func (p *Plan) DescribeState() string {
	switch {
	case p.HasEnded && p.IsCancelled:
		return "cancelled"
	case p.HasEnded && p.Error != "":
		return "incomplete"
	case p.HasEnded:
		return "done"
	case p.IsCancelled:
		return "cancelling"
	case p.IsDeferred:
		return "deferred"
	}
	return "running"
}

// FormatShard returns the name of a shard or of GroupShard in messages.
func FormatShard(shard int) string {
	if shard == GroupShard {
		return "configuration group"
	}
	return fmt.Sprint("shard ", shard)
}

// FindPlan returns a pointer into Plans, or nil.
func (d *Document) FindPlan(id uint64) *Plan {
	return findElement(d.Plans, func(plan *Plan) bool { return plan.ID == id })
}

// ListRunningPlans returns pointers into Plans.
func (d *Document) ListRunningPlans() (plans []*Plan) {
	for index := range d.Plans {
		if !d.Plans[index].HasEnded {
			plans = append(plans, &d.Plans[index])
		}
	}
	return plans
}

// IterateChanges yields pointers to each unfinished change and its plan.
func (d *Document) IterateChanges() iter.Seq2[*Plan, *Change] {
	return func(yield func(*Plan, *Change) bool) {
		for _, plan := range d.ListRunningPlans() {
			for index := range plan.Changes {
				if !yield(plan, &plan.Changes[index]) {
					return
				}
			}
		}
	}
}

// AddPlan gives plan its ID, and returns a pointer into Plans.
func (d *Document) AddPlan(plan Plan) *Plan {
	changes := plan.Changes
	d.LastPlanID++
	plan.ID, plan.Changes, plan.Parallelism = d.LastPlanID, nil, cmp.Or(plan.Parallelism, DefaultParallelism)
	d.Plans = append(d.Plans, plan)
	d.AddChanges(d.FindPlan(plan.ID), changes...)
	return d.FindPlan(plan.ID)
}

// AddChanges also records the IDs and the machines of the new nodes, before any step can add one.
func (d *Document) AddChanges(plan *Plan, changes ...Change) {
	var added []topology.Node
	for _, change := range changes {
		layout := d.FindLayout(change.Shard)
		change.MinRevision = layout.Revision.Number + 1
		plan.Changes, added = append(plan.Changes, change), append(added, change.ListNewNodes(*layout)...)
	}
	d.recordMachines(added)
	for _, node := range added {
		d.FindMachine(node.Machine).Zone = node.Zone
		d.recordNodeID(node.ID)
	}
}

func (d *Document) recordNodeID(id raft.NodeID) {
	if !IsGroupNode(id) {
		d.LastNodeID = max(d.LastNodeID, id)
	}
}

// CancelPlan keeps the targets of each change until its shard has a new revision, because a delayed step may still add their nodes.
func (d *Document) CancelPlan(plan *Plan) {
	if plan.IsCancelled || plan.HasEnded {
		return
	}
	plan.DropWaitingMoves()
	plan.IsCancelled, plan.StepCount = true, plan.DoneCount+len(plan.Changes)+len(plan.Moves)
	for index := range plan.Changes {
		change := &plan.Changes[index]
		change.MinRevision, change.PreferredLeader = d.FindLayout(change.Shard).Revision.Number+1, raft.None
		if defect.CancelSkipsFence {
			change.MinRevision, change.Targets = 0, nil
		}
	}
}

// EndPlan requires that the plan has no changes left. It invalidates all pointers into Plans.
func (d *Document) EndPlan(plan *Plan) {
	if len(plan.Changes) > 0 {
		panic(fmt.Sprintf("plan %d ends with %d unfinished changes", plan.ID, len(plan.Changes)))
	}
	plan.HasEnded, plan.IsDeferred, plan.StepCount = true, false, plan.DoneCount
	id, excessCount := plan.ID, len(d.Plans)-len(d.ListRunningPlans())-maxEndedPlanCount
	stoppedID := d.findStoppedSettingsPlanID()
	d.Plans = slices.DeleteFunc(d.Plans, func(other Plan) bool {
		if !other.HasEnded || other.ID == id || other.ID == stoppedID {
			return false
		}
		excessCount--
		return excessCount >= 0
	})
}

// RecordLayout takes a layout that shard has committed, and reports whether it is newer than the recorded one.
// A group that a recover has replaced ignores the layouts of its successor, whose IDs it would otherwise plan too.
func (d *Document) RecordLayout(shard int, layout topology.Layout) bool {
	recorded := d.FindLayout(shard)
	if recorded == nil || layout.GroupEpoch > d.Revision.Epoch || layout.Revision.Number <= recorded.Revision.Number && !defect.OlderLayoutRecorded {
		return false
	}
	for _, node := range recorded.Nodes {
		if layout.FindNode(node.ID) == nil && shard != GroupShard {
			node.Shard = shard
			d.recordRemovedNode(node)
		}
	}
	layout.Nodes = slices.Clone(layout.Nodes)
	*recorded = layout
	d.recordMachines(layout.Nodes)
	d.recordNodeID(layout.GetLastNodeID())
	for plan, change := range d.IterateChanges() {
		if change.Shard == shard {
			plan.advanceChange(change, layout)
		}
		// Only a delayed step from before this epoch can have taken a planned port.
		for _, node := range change.ListNewNodes(*d.FindLayout(change.Shard)) {
			if slices.ContainsFunc(layout.Nodes, node.SharesPort) && !plan.IsCancelled {
				plan.AddProgress(0, fmt.Sprintf("%s has taken a port of node %d", FormatShard(shard), node.ID))
				d.CancelPlan(plan)
			}
		}
	}
	return true
}

// advanceChange drops the parts of change that layout has reached, or has made impossible.
func (p *Plan) advanceChange(change *Change, layout topology.Layout) {
	for len(change.Targets) > 0 && HasReached(layout, change.Targets[0]) {
		change.Targets = change.Targets[1:]
	}
	if p.IsCancelled {
		change.Targets = nil
	}
	for _, node := range change.ListNewNodes(layout) {
		if node.ID <= layout.GetLastNodeID() && !defect.LostTargetKept {
			change.Targets = nil
			p.Error = fmt.Sprintf("%s: node %d has been removed meanwhile", FormatShard(change.Shard), node.ID)
		}
	}
	if layout.PreferredLeader == change.PreferredLeader && len(change.Targets) == 0 {
		change.PreferredLeader = raft.None
	}
}

// HasReached reports whether layout has the nodes of target, and has promoted its voters.
func HasReached(layout, target topology.Layout) bool {
	return len(layout.Nodes) == len(target.Nodes) && !slices.ContainsFunc(target.Nodes, func(planned topology.Node) bool {
		node := layout.FindNode(planned.ID)
		return node == nil || node.IsLearner && !planned.IsLearner
	})
}

// CheckGroupEpoch is a leader's check of the step next. knownEpoch is the newest in its log or its machine's document.
func CheckGroupEpoch(knownEpoch uint64, next topology.Layout) error {
	switch {
	case next.GroupEpoch >= knownEpoch || defect.GroupEpochUnchecked:
		return nil
	case next.GroupEpoch == 0:
		return errors.New("the cluster has a configuration group, so its members change only through a plan: run the command again")
	}
	return fmt.Errorf("the step is from epoch %d of the configuration group, which a recover has replaced by epoch %d", next.GroupEpoch, knownEpoch)
}
