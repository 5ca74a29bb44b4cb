package healer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// state is what a healer carries from one observation to the next. It has no I/O and no clock.
type state struct {
	timers failureTimers
	// usableDurations holds the time for which each machine has been able to take nodes.
	usableDurations map[string]time.Duration
	// lastCancelledID is that of the last plan of self-healing that an operator has cancelled.
	lastCancelledID uint64
	// A machine must have stored requiredRevision, which is at least minStableDuration old. nextRevision succeeds it.
	requiredRevision, nextRevision configuration.Revision
	revisionAge                    time.Duration
}

func newState(document *configuration.Document) *state {
	return &state{timers: loadTimers(document.Healing.Timers), lastCancelledID: findLastCancelledID(document), nextRevision: document.Revision}
}

// findLastCancelledID omits the plans that self-healing has cancelled itself, which have an Error.
func findLastCancelledID(document *configuration.Document) (id uint64) {
	for _, plan := range document.Plans {
		if plan.IsHealing() && plan.IsCancelled && plan.Error == "" {
			id = plan.ID
		}
	}
	return id
}

// decision holds the consequences of one observation.
type decision struct {
	member.Repair
	*observation
	replaceAfter time.Duration
	timers       failureTimers
	// holds has the failed nodes that stay, however long they have failed.
	holds map[raft.NodeID]member.Obstacle
	// isStable holds the machines that have been usable for replaceAfter.
	isStable map[string]bool
}

// decideRepairs takes the observation that follows the previous one by elapsed.
func (s *state) decideRepairs(document *configuration.Document, cluster *topology.Cluster, o *observation, elapsed, replaceAfter time.Duration) *decision {
	if id := findLastCancelledID(document); id > s.lastCancelledID {
		s.lastCancelledID, s.timers = id, nil
	}
	if s.revisionAge += elapsed; s.revisionAge >= minStableDuration {
		s.requiredRevision, s.nextRevision, s.revisionAge = s.nextRevision, document.Revision, 0
	}
	s.timers = s.timers.advanceTimers(o.nodes, elapsed, replaceAfter)
	d := &decision{observation: o, replaceAfter: replaceAfter, timers: s.timers, holds: findHolds(o, cluster.Machines), isStable: map[string]bool{}}
	d.Repair = member.Repair{
		Cluster: cluster, IsFailed: map[raft.NodeID]bool{}, IsDue: map[raft.NodeID]bool{}, IsServing: o.isServing, DataSizes: o.dataSizes, Reports: maps.Clone(o.reports),
	}
	isMachineDue := map[string]bool{}
	for _, node := range o.nodes {
		timer := s.timers[node.ID]
		if _, isHeld := d.holds[node.ID]; isHeld {
			// The machines of a zone return one after another, and each gets all of replaceAfter.
			timer.failedDuration = min(timer.failedDuration, minStableDuration)
			s.timers[node.ID] = timer
		}
		if node.condition.isFailure() {
			d.IsFailed[node.ID] = true
			isMachineDue[node.Machine] = isMachineDue[node.Machine] || timer.failedDuration >= replaceAfter
			delete(d.Reports, node.Machine)
		}
	}
	for _, node := range o.nodes {
		// The nodes of one failure are noticed at different times, and belong in one plan.
		d.IsDue[node.ID] = d.IsFailed[node.ID] && isMachineDue[node.Machine] && s.timers[node.ID].failedDuration >= replaceAfter/2
	}
	durations := map[string]time.Duration{}
	for name, report := range d.Reports {
		if report.Revision.IsBefore(s.requiredRevision) {
			delete(d.Reports, name)
		} else if previous, wasUsable := s.usableDurations[name]; wasUsable {
			durations[name], d.isStable[name] = previous+elapsed, previous+elapsed >= replaceAfter
		} else {
			durations[name] = 0
		}
	}
	s.usableDurations = durations
	return d
}

// findHolds returns the failed nodes that a replacement would not help, or that may not be the ones that have failed.
func findHolds(o *observation, machines []topology.Machine) map[raft.NodeID]member.Obstacle {
	holds, isDrained := map[raft.NodeID]member.Obstacle{}, map[string]bool{}
	for _, node := range o.nodes {
		isDrained[node.Machine] = isDrained[node.Machine] || node.IsDrained
	}
	respondingCount, totalCount := o.countRespondingMachines()
	isZoneLive := o.listLiveZones(machines)
	for _, node := range o.nodes {
		switch {
		case !node.condition.isFailure():
		case 2*respondingCount <= totalCount:
			holds[node.ID] = member.Obstacle{Reason: configuration.WaitPartition,
				Description: fmt.Sprintf("the leader of the configuration group reaches only %d of %d machines, so it may be the one that is cut off", respondingCount, totalCount)}
		case isDrained[node.Machine]:
			holds[node.ID] = member.Obstacle{Reason: configuration.WaitDrained, Description: "the machine is drained; leasekv member move replaces it"}
		case !isZoneLive[node.Zone]:
			holds[node.ID] = member.Obstacle{Reason: configuration.WaitZoneDown, Description: fmt.Sprintf("all of zone %s is down", topology.FormatZone(node.Zone))}
		}
	}
	return holds
}

// editDocument adds the plans, and returns what waits.
func (d *decision) editDocument(document *configuration.Document) (waits []configuration.HealingWait, err error) {
	obstacles := map[raft.NodeID]member.Obstacle{}
	if slices.Contains(slices.Collect(maps.Values(d.IsDue)), true) {
		if obstacles, err = d.ReplaceDueNodes(document); err != nil {
			return nil, err
		}
	}
	if len(d.IsFailed) == 0 && len(d.isStable) > 0 && !slices.Contains(slices.Collect(maps.Values(d.isStable)), false) {
		d.CompleteGroup(document)
	}
	d.updateObsoleteNodes(document)
	waits, err = d.spreadNodes(document)
	waits = slices.Concat(waits, d.listFailureWaits(obstacles), d.listSpareWaits(document))
	slices.SortStableFunc(waits, func(a, b configuration.HealingWait) int {
		return cmp.Or(health.CompareNames(a.Machine, b.Machine), cmp.Compare(a.Reason, b.Reason))
	})
	return waits, err
}

func (d *decision) updateObsoleteNodes(document *configuration.Document) {
	nodes := slices.DeleteFunc(document.Healing.ObsoleteNodes, func(node configuration.ObsoleteNode) bool {
		report := d.reports[node.Machine]
		return node.IsDeletable && report.Revision == document.Revision && !report.HasObsoleteDirectories
	})
	for index, obsolete := range nodes {
		_, hasReported := d.reports[obsolete.Machine]
		nodes[index].IsDeletable = hasReported && !slices.ContainsFunc(d.nodes, func(node observedNode) bool {
			return node.Shard == obsolete.Shard && !configuration.IsGroupNode(node.ID) && (node.condition != conditionHealthy || node.IsLearner)
		})
	}
	document.Healing.ObsoleteNodes = nodes
}

// listSpareWaits reveals an unusable spare before a repair needs it.
func (d *decision) listSpareWaits(document *configuration.Document) (waits []configuration.HealingWait) {
	for _, name := range document.SpareMachines {
		if _, isUsable := d.Reports[name]; !isUsable && !topology.HasMachine(d.Cluster.Nodes, name) {
			waits = append(waits, configuration.HealingWait{Machine: name, Reason: configuration.WaitSpareDown, Description: fmt.Sprintf("for the spare %s to run, with a working disk", name)})
		}
	}
	return waits
}

// listFailureWaits returns one for each machine and reason.
func (d *decision) listFailureWaits(obstacles map[raft.NodeID]member.Obstacle) (waits []configuration.HealingWait) {
	type waitKey struct {
		machine string
		reason  configuration.WaitReason
	}
	nodeCounts, descriptions := map[waitKey]int{}, map[waitKey]string{}
	for _, node := range d.nodes {
		obstacle, failedDuration := cmp.Or(d.holds[node.ID], obstacles[node.ID]), d.timers[node.ID].failedDuration
		if obstacle.Reason == "" && !d.IsDue[node.ID] {
			obstacle = member.Obstacle{Reason: configuration.WaitTimer, Description: fmt.Sprintf("%v of replace_after = %v have passed", failedDuration.Round(time.Second), d.replaceAfter)}
		}
		if key := (waitKey{node.Machine, obstacle.Reason}); d.IsFailed[node.ID] && obstacle.Reason != "" && failedDuration >= minStableDuration {
			nodeCounts[key]++
			descriptions[key] = cmp.Or(descriptions[key], fmt.Sprintf("%s: %s", node.condition, obstacle.Description))
		}
	}
	for key, count := range nodeCounts {
		subject := fmt.Sprintf("%d nodes of %s that are", count, key.machine)
		if count == 1 {
			subject = fmt.Sprintf("1 node of %s that is", key.machine)
		}
		waits = append(waits, configuration.HealingWait{Machine: key.machine, Reason: key.reason, Description: fmt.Sprintf("to replace %s %s", subject, descriptions[key])})
	}
	return waits
}

// spreadNodes returns a wait for each vacated machine that has returned and gets no nodes yet.
func (d *decision) spreadNodes(document *configuration.Document) (waits []configuration.HealingWait, err error) {
	addWait := func(name string, obstacle member.Obstacle) {
		waits = append(waits, configuration.HealingWait{Machine: name, Reason: obstacle.Reason, Description: fmt.Sprintf("to give nodes back to %s until %s", name, obstacle.Description)})
	}
	var names []string
	for _, name := range document.Healing.VacatedMachines {
		switch _, isUsable := d.Reports[name]; {
		case !isUsable:
		case !d.isStable[name]:
			addWait(name, member.Obstacle{Reason: configuration.WaitSpread, Description: fmt.Sprintf("it has been usable for replace_after = %v", d.replaceAfter)})
		case len(d.IsFailed) > 0:
			addWait(name, member.Obstacle{Reason: configuration.WaitSpread, Description: "all nodes of the cluster work"})
		default:
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return waits, nil
	}
	obstacle, err := d.SpreadNodes(document, names)
	for _, name := range names {
		if obstacle.Reason != "" {
			addWait(name, obstacle)
		}
	}
	return waits, err
}
