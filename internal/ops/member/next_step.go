package member

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// computeNextStep returns the step that continues the plan's change of shard, or false if there is none. The step
// follows the recorded layout, so the shard refuses it unless document was current in that respect.
func computeNextStep(document *configuration.Document, plan *configuration.Plan, shard int, isRunning func(topology.Node) bool) (step, bool) {
	change := plan.FindChange(shard)
	if change == nil {
		return step{}, false
	}
	current := *document.FindLayout(shard)
	isFenced := current.Revision.Number >= change.MinRevision
	next := step{layout: current.GetNextRevision(), description: "refuse the delayed steps of earlier changes"}
	var steps []step
	if isFenced || !plan.IsCancelled {
		steps = computeSteps(current, computeTarget(document, plan, change, isRunning))
	}
	if len(steps) > 0 && !steps[0].layout.FallsToOneVoter(current) {
		next = steps[0]
	} else if isFenced && current.GroupEpoch == document.Revision.Epoch {
		return step{}, false
	}
	next.layout.GroupEpoch = document.Revision.Epoch
	for index := range next.reversedSteps {
		next.reversedSteps[index].layout.GroupEpoch = document.Revision.Epoch
	}
	return next, true
}

// checkPlannedZones repeats the command's checkZones for the steps to the next target of shard, with the present zones.
func checkPlannedZones(document *configuration.Document, plan *configuration.Plan, shard int) error {
	change := plan.FindChange(shard)
	if change == nil || !plan.RefusesZoneRisk || plan.IsCancelled || shard == configuration.GroupShard {
		return nil
	}
	current := document.FindLayout(shard).GetNextRevision()
	for index, node := range current.Nodes {
		current.Nodes[index].Zone = document.FindMachine(node.Machine).Zone
	}
	if steps := computeSteps(current, computeTarget(document, plan, change, func(topology.Node) bool { return true })); len(steps) > 0 {
		return checkZones(current, steps)
	}
	return nil
}

func computeTarget(document *configuration.Document, plan *configuration.Plan, change *configuration.Change, isRunning func(topology.Node) bool) topology.Layout {
	current := *document.FindLayout(change.Shard)
	target := topology.Layout{Nodes: slices.Clone(current.Nodes), PreferredLeader: current.PreferredLeader}
	if plan.IsCancelled && plan.Kind == configuration.KindMembers {
		cancelChanges(&target, isRunning)
	} else if len(change.Targets) > 0 {
		target.Nodes = slices.Clone(change.Targets[0].Nodes)
	}
	// Another plan may have changed the attributes since the target was made.
	for index := range target.Nodes {
		node := &target.Nodes[index]
		node.Zone = document.FindMachine(node.Machine).Zone
		if member := current.FindNode(node.ID); member == nil {
			node.IsDrained = isMachineDrained(document, node.Machine)
		} else if node.IsDrained = member.IsDrained; node.Machine == plan.DrainedMachine && !plan.IsCancelled {
			node.IsDrained = plan.IsDrained
		}
	}
	for _, id := range append([]raft.NodeID{change.PreferredLeader, current.PreferredLeader}, target.ListVoters()...) {
		if topology.CanLead(target.FindNode(id)) {
			target.PreferredLeader = id
			break
		}
	}
	return target
}

func isMachineDrained(document *configuration.Document, name string) bool {
	for _, plan := range document.ListRunningPlans() {
		if plan.DrainedMachine == name && !plan.IsCancelled {
			return plan.IsDrained
		}
	}
	return slices.ContainsFunc(document.Shards, func(shard configuration.Shard) bool {
		return slices.ContainsFunc(shard.Layout.Nodes, func(node topology.Node) bool { return node.Machine == name && node.IsDrained })
	})
}

// recordStep takes the layout that shard has committed after next was sent to it.
func recordStep(document *configuration.Document, plan *configuration.Plan, shard int, next step, committed topology.Layout) {
	if document.RecordLayout(shard, committed) && committed.Revision.Number == next.layout.Revision.Number && hasEqualPlacement(committed, next.layout) {
		plan.AddProgress(1, configuration.FormatShard(shard)+": "+next.description)
	}
}

// finishChange removes the plan's change of shard, unless document gives it a further step.
func finishChange(document *configuration.Document, plan *configuration.Plan, shard int) {
	if _, found := computeNextStep(document, plan, shard, func(topology.Node) bool { return true }); found {
		return
	}
	if change := plan.FindChange(shard); change != nil && len(change.Targets) > 0 {
		plan.Error = configuration.FormatShard(shard) + " has lost voters meanwhile, and would be left with one"
	}
	plan.RemoveChange(shard)
}

// addGroupChange lets a plan whose shards are finished move the configuration group after them.
// It defers the plan while the group lacks a voter that only a machine which is down can supply.
func addGroupChange(document *configuration.Document, plan *configuration.Plan, isRunning func(machine string) bool) {
	isBusy := slices.ContainsFunc(document.Plans, func(other configuration.Plan) bool { return other.FindChange(configuration.GroupShard) != nil })
	if change := document.PlanGroupChange(isRunning, plan.BasePort); change != nil && !isBusy && !plan.IsCancelled {
		document.AddChanges(plan, *change)
		isBusy = true
	}
	actual, expected := document.Group.CountVoters(), document.ComputeGroupSize()
	isDeferred := actual < expected && !isBusy && !plan.IsCancelled && document.PlanGroupChange(func(string) bool { return true }, plan.BasePort) != nil
	if isDeferred && !plan.IsDeferred {
		plan.AddProgress(0, fmt.Sprintf("the configuration group has %d of %d voters until a machine that does not respond returns", actual, expected))
	}
	plan.IsDeferred = isDeferred
}
