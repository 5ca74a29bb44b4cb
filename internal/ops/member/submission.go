package member

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// reserveResources keeps the plan from choosing the IDs and ports of the group and of running plans, and the machines that those empty.
func (p *Plan) reserveResources(document *configuration.Document) {
	p.lastNodeID = max(p.lastNodeID, document.LastNodeID)
	p.reservePorts(document.ListPossibleNodes())
	for _, plan := range document.ListRunningPlans() {
		if isEmptying(plan) {
			p.retiringMachines = append(p.retiringMachines, plan.EmptiedMachine)
		}
	}
}

// findRepeatedPlan returns the running plan that command has made, or nil. It ignores a deferred plan,
// because that has finished its shards, and other plans may have changed them since.
func findRepeatedPlan(document *configuration.Document, command string) *configuration.Plan {
	for _, plan := range document.ListRunningPlans() {
		if plan.Command == command && command != "" && !plan.IsCancelled && !plan.IsDeferred {
			return plan
		}
	}
	return nil
}

// addToDocument records the plan, whose listSteps has returned steps, with the Command and the Parallelism of stored.
// It returns the plans that must end before the command's goal is reached. After an error, the caller discards document.
func (p *Plan) addToDocument(document *configuration.Document, steps [][]step, stored configuration.Plan) (awaitedIDs []uint64, err error) {
	if repeated := findRepeatedPlan(document, stored.Command); repeated != nil {
		return []uint64{repeated.ID}, nil
	}
	if len(document.Shards) != len(steps) {
		return nil, fmt.Errorf("the cluster has %d shards instead of %d: %w", len(document.Shards), len(steps), errPlanOutdated)
	}
	for shard := range steps {
		// Until a shard's first change, its addresses are those of the cluster files, which may have been edited.
		if recorded, layout := document.FindLayout(shard), p.cluster.GetLayout(shard); len(steps[shard]) > 0 && recorded.Revision.Number == 0 && layout.Revision.Number == 0 {
			*recorded = layout
		}
	}
	if p.BasePort != NewPlan(p.cluster).BasePort {
		stored.BasePort = p.BasePort
	}
	document.AddMachines(p.cluster.Machines)
	for name, zone := range p.changedZones {
		document.FindMachine(name).Zone = zone
	}
	if p.drainedMachine != "" {
		p.fillDrain(document, steps, &stored)
	} else if awaitedIDs, err = p.fillMemberChanges(document, steps, &stored); err != nil {
		return nil, err
	}
	if err := checkRunningPlans(document, &stored); err != nil {
		return nil, fmt.Errorf("refused, and nothing was changed: %w", err)
	}
	if len(stored.Changes) > 0 || stored.Kind == configuration.KindMembers && document.PlanGroupChange(func(string) bool { return true }, stored.BasePort) != nil {
		awaitedIDs = slices.Insert(awaitedIDs, 0, document.AddPlan(stored).ID)
	}
	return awaitedIDs, nil
}

// fillDrain includes the shards in which a delayed step may still add a node of the machine, or reverse the drain.
func (p *Plan) fillDrain(document *configuration.Document, steps [][]step, stored *configuration.Plan) {
	stored.Kind, stored.DrainedMachine, stored.IsDrained = configuration.KindAttributes, p.drainedMachine, p.isDrained
	isAffected := map[int]bool{}
	for plan, change := range document.IterateChanges() {
		if plan.DrainedMachine == p.drainedMachine || topology.HasMachine(change.ListNewNodes(*document.FindLayout(change.Shard)), p.drainedMachine) {
			isAffected[change.Shard] = true
		}
	}
	for _, plan := range document.ListRunningPlans() {
		if plan.DrainedMachine == p.drainedMachine {
			document.CancelPlan(plan)
		}
	}
	for shard := range steps {
		differs := slices.ContainsFunc(document.FindLayout(shard).Nodes, func(node topology.Node) bool {
			return node.Machine == p.drainedMachine && node.IsDrained != p.isDrained
		})
		if len(steps[shard]) > 0 || isAffected[shard] || differs {
			stored.Changes = append(stored.Changes, configuration.Change{Shard: shard, PreferredLeader: p.targets[shard].PreferredLeader})
		}
	}
	stored.StepCount = len(stored.Changes)
}

// fillMemberChanges leaves a shard to the plan that changes it already, unless this one needs other members there.
func (p *Plan) fillMemberChanges(document *configuration.Document, steps [][]step, stored *configuration.Plan) (awaitedIDs []uint64, err error) {
	stored.Kind, stored.EmptiedMachine, stored.RefusesZoneRisk = configuration.KindMembers, p.emptiedMachine, !p.AcceptsZoneRisk
	document.RemoveSpareMachine(p.emptiedMachine)
	document.Healing.SetVacated(p.emptiedMachine, false)
	reserved := Plan{usedPorts: map[endpoint]bool{}}
	reserved.reserveResources(document)
	renewed := p.renewStartingShards(document)
	for shard := range steps {
		current, target := *document.FindLayout(shard), p.targets[shard]
		if topology.HasMachine(current.Nodes, p.emptiedMachine) && current.Revision.Number > p.cluster.Revisions[shard].Number && !topology.HasMachine(p.cluster.GetShardNodes(shard), p.emptiedMachine) {
			return nil, fmt.Errorf("shard %d: %w", shard, errPlanOutdated)
		}
		if len(steps[shard]) == 0 {
			continue
		}
		if layout, isRenewed := renewed[shard]; isRenewed {
			if current.Revision.Number != p.cluster.Revisions[shard].Number || slices.ContainsFunc(layout.Nodes, reserved.isReserved) {
				return nil, fmt.Errorf("shard %d: %w", shard, errPlanOutdated)
			}
			document.ReplaceStartingShard(layout)
			continue
		}
		change := configuration.Change{Shard: shard, PreferredLeader: target.PreferredLeader}
		if planned := p.cluster.GetLayout(shard); !configuration.HasReached(planned, target) {
			for _, nodes := range append(p.intermediateNodes[shard], target.Nodes) {
				change.Targets = append(change.Targets, topology.Layout{Nodes: slices.Clone(nodes)})
			}
		}
		owner := findOwner(document, shard)
		if owner != nil && (change.Targets == nil || isResumption(p.cluster.GetLayout(shard), target)) {
			if (change.Targets != nil || p.needsRevision[shard]) && !slices.Contains(awaitedIDs, owner.ID) {
				awaitedIDs = append(awaitedIDs, owner.ID)
			}
			continue
		}
		if change.Targets != nil && (current.Revision.Number != p.cluster.Revisions[shard].Number || slices.ContainsFunc(change.ListNewNodes(current), reserved.isReserved)) {
			return nil, fmt.Errorf("shard %d: %w", shard, errPlanOutdated)
		}
		if err := releaseShard(owner, current); err != nil {
			return nil, err
		}
		if len(change.ListNewNodes(current)) > 0 {
			document.RemovedNodes = subtractNodes(document.RemovedNodes, p.stoppedNodes) // A user command must check the others.
		}
		stored.Changes, stored.StepCount = append(stored.Changes, change), stored.StepCount+len(steps[shard])
	}
	return awaitedIDs, nil
}

func (p *Plan) isReserved(node topology.Node) bool {
	return node.ID <= p.lastNodeID || slices.ContainsFunc(node.ListPorts(), func(port int) bool { return p.usedPorts[endpoint{topology.NormalizeHost(node.Host), port}] })
}

// findOwner returns the plan that may change the members of shard, or nil.
func findOwner(document *configuration.Document, shard int) *configuration.Plan {
	for _, plan := range document.ListRunningPlans() {
		if plan.Kind == configuration.KindMembers && plan.FindChange(shard) != nil {
			return plan
		}
	}
	return nil
}

// isResumption reports whether target only completes the changes that current has begun.
func isResumption(current, target topology.Layout) bool {
	current.Nodes = slices.Clone(current.Nodes)
	resumeChanges(&current)
	return configuration.HasReached(current, target)
}

// releaseShard takes the shard of current from owner, which may be nil, if the layout shows everything that owner intends there.
func releaseShard(owner *configuration.Plan, current topology.Layout) error {
	change := owner.FindChange(current.Shard)
	if change == nil {
		return nil
	}
	if (owner.IsCancelled || len(change.Targets) > 0 && !isResumption(current, change.Targets[len(change.Targets)-1])) && !defect.PlanOverwritesPlan {
		return fmt.Errorf("refused, and nothing was changed: plan %d (%s) has yet to change shard %d: wait for it with leasekv plan wait, or end it with leasekv plan cancel",
			owner.ID, owner.Command, current.Shard)
	}
	if len(change.Targets) > 0 {
		owner.Error = fmt.Sprintf("shard %d: %v", current.Shard, ErrConcurrentChange)
	}
	owner.RemoveChange(current.Shard)
	return nil
}
