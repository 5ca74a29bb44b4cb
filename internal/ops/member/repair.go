package member

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These bound the shards that self-healing copies at one time.
const (
	maxRepairParallelism = 32
	// destinationParallelism applies for each machine that receives nodes.
	destinationParallelism = 8
	// spreadParallelism is lower, because no shard lacks a copy meanwhile.
	spreadParallelism = 4
)

const spreadCommandPrefix = configuration.HealingCommandPrefix + "spread the nodes over "

// Repair is one observation of the cluster, from which self-healing makes its plans. Its methods edit a document,
// which the caller discards after an error.
type Repair struct {
	// Cluster supplies what a document lacks.
	Cluster *topology.Cluster
	// IsFailed holds the nodes that are unusable now, and IsDue those of them that must be replaced.
	IsFailed, IsDue map[raft.NodeID]bool
	// IsServing and DataSizes are indexed by shard.
	IsServing map[int]bool
	DataSizes map[int]int64
	// Reports holds those of the machines that can take nodes, if they have room.
	Reports map[string]adminapi.MachineReport
	// ListStoppedNodes returns the RemovedNodes whose ports are free.
	ListStoppedNodes func() []topology.Node
}

// Obstacle says why a node stays.
type Obstacle struct {
	Reason      configuration.WaitReason
	Description string
}

// newPlan returns a plan that uses only the machines of Reports that have nodes, are spare, or have lost nodes to a repair.
func (r *Repair) newPlan(document *configuration.Document) (*Plan, error) {
	cluster, err := document.ApplyToCluster(r.Cluster)
	if err != nil {
		return nil, err
	}
	p := NewPlan(cluster)
	p.reserveResources(document)
	p.capacity = newCapacity(document, r.Reports, r.DataSizes)
	p.reserveBoundPorts = func() {
		p.stoppedNodes, p.reserveBoundPorts = r.ListStoppedNodes(), nil
		p.reservePorts(subtractNodes(document.RemovedNodes, p.stoppedNodes))
	}
	p.runningMachines = slices.DeleteFunc(slices.Clone(cluster.Machines), func(machine topology.Machine) bool {
		isListed := topology.HasMachine(cluster.Nodes, machine.Name) || slices.Contains(document.SpareMachines, machine.Name) || slices.Contains(document.Healing.VacatedMachines, machine.Name)
		return !isListed || !r.isUsable(machine.Name) || slices.Contains(p.retiringMachines, machine.Name) || isMachineDrained(document, machine.Name)
	})
	return p, nil
}

func (r *Repair) isUsable(machine string) bool {
	_, found := r.Reports[machine]
	return found
}

func (r *Repair) listDueNodes(nodes []topology.Node) []topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return !r.IsDue[node.ID] })
}

func (r *Repair) checkQuorum(layout topology.Layout) error {
	return checkQuorum(layout, func(id raft.NodeID) error {
		if r.IsFailed[id] {
			return fmt.Errorf("node %d has failed", id)
		}
		return nil
	})
}

// ReplaceDueNodes adds the plans that replace the due nodes. It returns the obstacle of each that no plan replaces.
func (r *Repair) ReplaceDueNodes(document *configuration.Document) (map[raft.NodeID]Obstacle, error) {
	p, err := r.newPlan(document)
	if err != nil {
		return nil, err
	}
	p.KeepsLeaders, p.AcceptsZoneRisk = true, true // A failed voter is removed before its replacement votes, so only the result counts.
	obstacles, isChanged, sources := map[raft.NodeID]Obstacle{}, map[int]bool{}, map[string]bool{}
	var blockedPlans []*configuration.Plan
	freeCount := maxRepairParallelism - r.countRunningRepairs(document)
	for shard := range document.Shards {
		current, owner := document.Shards[shard].Layout, findOwner(document, shard)
		dueNodes := r.listDueNodes(current.Nodes)
		if len(dueNodes) == 0 {
			continue
		}
		obstacle, canChange := r.checkShard(document, p, shard)
		if canChange && freeCount <= 0 && !owner.IsHealing() {
			obstacle = Obstacle{configuration.WaitLimit, fmt.Sprintf("%d shards are being repaired already", maxRepairParallelism)}
		} else if canChange {
			obstacle = Obstacle{configuration.WaitNoRoom, fmt.Sprintf("no machine can take a node of shard %d: it needs this release, room in memory and on disk, "+
				"a permitted zone, and no node of that shard; add one with leasekv member spare", shard)}
			isChanged[shard] = r.replaceNodes(p, shard)
		}
		for _, node := range dueNodes {
			if isChanged[shard] && p.targets[shard].FindNode(node.ID) == nil {
				sources[node.Machine] = true
			} else if obstacle.Reason != "" {
				obstacles[node.ID] = obstacle
			}
		}
		if isChanged[shard] && owner != nil {
			owner.Error = fmt.Sprintf("shard %d: node %d on %s has failed, so self-healing has taken over", shard, dueNodes[0].ID, dueNodes[0].Machine)
			owner.AddProgress(0, owner.Error)
			owner.RemoveChange(shard)
			blockedPlans = append(blockedPlans, owner)
		}
	}
	names := slices.Sorted(maps.Keys(sources))
	for _, name := range names {
		document.Healing.SetVacated(name, true)
		for _, plan := range blockedPlans {
			cancelPlanOfFailedMachine(document, plan, name)
		}
	}
	if len(names) > 0 {
		command := configuration.HealingCommandPrefix + "replace the failed nodes of " + strings.Join(names, ", ")
		if err := p.addHealingPlan(document, command, max(freeCount, 1), func(shard int) bool { return isChanged[shard] }); err != nil {
			return nil, err
		}
	}
	r.replaceGroupNode(document, obstacles)
	return obstacles, nil
}

// countRunningRepairs omits the shards that cannot make a step.
func (r *Repair) countRunningRepairs(document *configuration.Document) (count int) {
	for _, plan := range document.ListRunningPlans() {
		if plan.IsHealing() {
			count += min(plan.Parallelism, len(slices.DeleteFunc(slices.Clone(plan.Changes), func(change configuration.Change) bool { return !r.IsServing[change.Shard] })))
		}
	}
	return count
}

// checkShard returns the zero Obstacle and false if a running plan removes the due nodes of shard.
func (r *Repair) checkShard(document *configuration.Document, p *Plan, shard int) (obstacle Obstacle, canChange bool) {
	current, owner := document.Shards[shard].Layout, findOwner(document, shard)
	if canReplaceStartingShard(document, shard) {
		return Obstacle{}, true
	}
	if !r.IsServing[shard] || r.checkQuorum(current) != nil {
		return Obstacle{configuration.WaitNoMajority, fmt.Sprintf("shard %d has no working majority; if that stays lost, see leasekv recover", shard)}, false
	}
	if current.Revision.Number != p.cluster.Revisions[shard].Number {
		return Obstacle{configuration.WaitOtherPlan, fmt.Sprintf("the configuration has yet to record a change of shard %d", shard)}, false
	}
	if owner == nil || r.canTakeOver(document, owner, shard) {
		return Obstacle{}, true
	}
	if targets := owner.FindChange(shard).Targets; len(targets) > 0 && !owner.IsCancelled && len(r.listDueNodes(targets[len(targets)-1].Nodes)) == 0 {
		return Obstacle{}, false
	}
	return Obstacle{configuration.WaitOtherPlan, fmt.Sprintf("plan %d (%s) has yet to change shard %d", owner.ID, owner.Command, shard)}, false
}

// isBlocked reports whether a failed node keeps owner from continuing its change of shard.
func (r *Repair) isBlocked(document *configuration.Document, owner *configuration.Plan, shard int) bool {
	next, found := computeNextStep(document, owner, shard, func(topology.Node) bool { return true })
	return found && (r.checkQuorum(next.layout) != nil && next.reversedSteps == nil ||
		slices.ContainsFunc(r.listDueNodes(document.FindLayout(shard).Nodes), func(node topology.Node) bool {
			return (node.IsLearner || node.Replaces != raft.None) && next.layout.FindNode(node.ID) != nil
		}))
}

// canTakeOver also requires that no delayed step of owner adds a node, because the document forgets its planned ones.
func (r *Repair) canTakeOver(document *configuration.Document, owner *configuration.Plan, shard int) bool {
	current := *document.FindLayout(shard)
	next, _ := computeNextStep(document, owner, shard, func(topology.Node) bool { return true })
	mayAddNode := next.layout.GetLastNodeID() > current.GetLastNodeID() || owner.IsCancelled && len(owner.FindChange(shard).ListNewNodes(current)) > 0
	return r.isBlocked(document, owner, shard) && !mayAddNode
}

// replaceNodes changes the target of shard, and reports whether that lacks a due node.
func (r *Repair) replaceNodes(p *Plan, shard int) bool {
	current, target := p.cluster.GetLayout(shard), &p.targets[shard]
	dueNodes := r.listDueNodes(current.Nodes)
	for _, node := range dueNodes {
		// A change whose new node has failed is undone. A learner whose predecessor has been removed needs a successor instead.
		hasPredecessor := current.FindNode(node.Replaces) != nil
		if node.IsLearner && (hasPredecessor || node.Replaces == raft.None) || hasPredecessor && !r.IsDue[node.Replaces] {
			removeNode(target, node.ID)
		}
	}
	resumeChanges(target)
	// The successor of a learner is added first, so it needs the lowest ID.
	for _, isLearner := range []bool{true, false} {
		for _, node := range dueNodes {
			if node.IsLearner != isLearner || target.FindNode(node.ID) == nil {
				continue
			}
			machine, found := p.chooseReplacement(p.newAllocator(), node, p.runningMachines, func(machine topology.Machine) bool { return p.isResultSafe(node, machine.Zone) })
			if found {
				_ = p.placeNode(shard, machine, node.ID) // The machine has no node of the shard.
			} else if isLearner {
				*target = current
				return false
			}
		}
	}
	if len(r.listDueNodes(target.Nodes)) == len(dueNodes) {
		*target = current
		return false
	}
	return true
}

// cancelPlanOfFailedMachine keeps plan from waiting for the named machine in one shard after another.
func cancelPlanOfFailedMachine(document *configuration.Document, plan *configuration.Plan, name string) {
	if !addsVoter(document, plan, name) || plan.IsCancelled {
		return
	}
	plan.AddProgress(0, fmt.Sprintf("cancelled, because machine %s has failed", name))
	document.CancelPlan(plan)
	if names, isSpread := strings.CutPrefix(plan.Command, spreadCommandPrefix); isSpread {
		for name := range strings.SplitSeq(names, ", ") {
			document.Healing.SetVacated(name, true)
		}
	}
}

// addHealingPlan stores the steps of the shards that isSelected accepts.
func (p *Plan) addHealingPlan(document *configuration.Document, command string, maxParallelism int, isSelected func(shard int) bool) error {
	steps, err := p.listSteps()
	if err != nil {
		return err
	}
	destinations := map[string]bool{}
	for shard, target := range p.targets {
		if !isSelected(shard) {
			steps[shard] = nil
		}
		for _, node := range subtractNodes(target.Nodes, p.cluster.GetShardNodes(shard)) {
			if node.ID > p.cluster.GetLayout(shard).GetLastNodeID() {
				destinations[node.Machine] = true
			}
		}
	}
	previousID, parallelism := document.LastPlanID, min(maxParallelism, destinationParallelism*max(len(destinations), 1))
	if _, err = p.addToDocument(document, steps, configuration.Plan{Parallelism: parallelism}); err == nil && document.LastPlanID > previousID {
		document.FindPlan(document.LastPlanID).Command = command
	}
	return err
}

// replaceGroupNode replaces one due node of the configuration group, and adds the obstacles of the others.
func (r *Repair) replaceGroupNode(document *configuration.Document, obstacles map[raft.NodeID]Obstacle) {
	for _, node := range r.listDueNodes(document.Group.Nodes) {
		if owner := findGroupOwner(document); owner != nil {
			if r.isBlocked(document, owner, configuration.GroupShard) {
				r.endGroupChange(document, owner, node)
			} else if targets := owner.FindChange(configuration.GroupShard).Targets; len(targets) == 0 || targets[0].FindNode(node.ID) != nil {
				obstacles[node.ID] = Obstacle{configuration.WaitOtherPlan, fmt.Sprintf("plan %d (%s) has yet to change the configuration group", owner.ID, owner.Command)}
			}
			continue
		}
		change := document.PlanGroupReplacement(node.ID, r.isUsable)
		if node.IsLearner || document.Group.FindNode(node.Replaces) != nil {
			change = &configuration.Change{Shard: configuration.GroupShard, Targets: []topology.Layout{{Nodes: subtractNodes(document.Group.Nodes, []topology.Node{node})}}}
		}
		if change == nil {
			obstacles[node.ID] = Obstacle{configuration.WaitNoRoom, "no other machine with nodes can take a node of the configuration group"}
			continue
		}
		command := configuration.HealingCommandPrefix + "replace the node of the configuration group on " + node.Machine
		document.AddPlan(configuration.Plan{Kind: configuration.KindMembers, Command: command, Changes: []configuration.Change{*change}})
	}
}

// endGroupChange frees the group from a change whose new node has failed. The next call of replaceGroupNode removes that node.
func (r *Repair) endGroupChange(document *configuration.Document, owner *configuration.Plan, failed topology.Node) {
	if r.canTakeOver(document, owner, configuration.GroupShard) {
		owner.AddProgress(0, fmt.Sprintf("configuration group: node %d on %s has failed, so self-healing has taken over", failed.ID, failed.Machine))
		change := owner.FindChange(configuration.GroupShard)
		change.Targets = []topology.Layout{{Nodes: subtractNodes(document.Group.Nodes, []topology.Node{failed})}}
	}
}

func findGroupOwner(document *configuration.Document) *configuration.Plan {
	for plan, change := range document.IterateChanges() {
		if change.Shard == configuration.GroupShard {
			return plan
		}
	}
	return nil
}

// CompleteGroup adds a plan if the configuration group lacks a voter, or has one on a machine without nodes, and no running plan will change that.
func (r *Repair) CompleteGroup(document *configuration.Document) {
	isChanging := slices.ContainsFunc(document.ListRunningPlans(), func(plan *configuration.Plan) bool {
		return plan.Kind == configuration.KindMembers || plan.Kind == configuration.KindSlots
	})
	if !isChanging && document.Group.CountVoters() < document.ComputeGroupSize() && document.PlanGroupChange(r.isUsable, 0) != nil {
		document.AddPlan(configuration.Plan{Kind: configuration.KindMembers, Command: configuration.HealingCommandPrefix + "complete the configuration group"})
	}
}

// SpreadNodes gives the named VacatedMachines their share of the nodes, as far as they have room. One that needs or may
// get none, and has none, becomes a spare. It returns the zero Obstacle unless they stay in VacatedMachines.
func (r *Repair) SpreadNodes(document *configuration.Document, names []string) (Obstacle, error) {
	for _, plan := range document.ListRunningPlans() {
		if !plan.IsDeferred {
			return Obstacle{configuration.WaitSpread, fmt.Sprintf("plan %d (%s) has ended", plan.ID, plan.Command)}, nil
		}
	}
	p, err := r.newPlan(document)
	if err != nil {
		return Obstacle{}, err
	}
	machines := slices.DeleteFunc(slices.Clone(p.runningMachines), func(machine topology.Machine) bool { return !slices.Contains(names, machine.Name) })
	_ = p.GrowCluster(machines) // It fails only for a machine that the zones leave empty.
	if slices.ContainsFunc(p.targets, func(target topology.Layout) bool { return target.GetLastNodeID() > p.lastNodeID }) {
		for _, name := range names {
			document.Healing.SetVacated(name, false)
		}
		return Obstacle{}, p.addHealingPlan(document, spreadCommandPrefix+strings.Join(names, ", "), spreadParallelism, func(int) bool { return true })
	}
	p.capacity = nil
	if source, _ := p.findGrowthMove(machines, make([]int, len(p.targets)), routeIndirect); source.ID != raft.None {
		return Obstacle{configuration.WaitNoRoom, "it has room in memory and on disk"}, nil
	}
	for _, machine := range machines {
		if document.Healing.SetVacated(machine.Name, false); !topology.HasMachine(p.cluster.Nodes, machine.Name) {
			document.AddSpareMachine(*document.FindMachine(machine.Name))
		}
	}
	return Obstacle{}, nil
}

// undoRiskyReplacement returns the step that removes the learner instead of next, if the voter that self-healing
// replaces has recovered, and the shard would depend on one zone while both vote.
func undoRiskyReplacement(plan *configuration.Plan, current topology.Layout, next step) step {
	if !plan.IsHealing() || next.promoted == nil || current.FindNode(next.promoted.Replaces) == nil ||
		isStepSafe(topology.CountZoneVoters(current.Nodes), topology.CountZoneVoters(next.layout.Nodes)) {
		return next
	}
	target := current.GetNextRevision()
	removeNode(&target, next.promoted.ID)
	undo := computeSteps(current, target)[0]
	undo.layout.GroupEpoch, undo.description = next.layout.GroupEpoch, fmt.Sprintf("%s, because node %d has recovered", undo.description, next.promoted.Replaces)
	return undo
}
