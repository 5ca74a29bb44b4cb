package member

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// checkRunningPlans returns an error if the new plan and those of document cannot all have their effects.
func checkRunningPlans(document *configuration.Document, added *configuration.Plan) error {
	const advice = "wait for it with leasekv plan wait, or end it with leasekv plan cancel"
	for _, running := range document.ListRunningPlans() {
		if addsVoter(document, running, added.EmptiedMachine) {
			return fmt.Errorf("plan %d (%s) has yet to put nodes on %s: %s", running.ID, running.Command, added.EmptiedMachine, advice)
		}
		if isEmptying(running) && addsVoter(document, added, running.EmptiedMachine) {
			return fmt.Errorf("plan %d (%s) is emptying %s: %s", running.ID, running.Command, running.EmptiedMachine, advice)
		}
	}
	for _, change := range added.Changes {
		if added.IsDrained && !slices.ContainsFunc(document.FindLayout(change.Shard).Nodes, func(node topology.Node) bool {
			return !node.IsLearner && node.Machine != added.DrainedMachine && !willBeDrained(document, node)
		}) {
			return fmt.Errorf("every other voter of shard %d is drained, so none could lead it", change.Shard)
		}
	}
	return nil
}

// isEmptying reports whether plan has yet to move a node of its EmptiedMachine.
func isEmptying(plan *configuration.Plan) bool {
	return plan.EmptiedMachine != "" && !plan.IsCancelled && len(plan.Changes) > 0
}

// addsVoter reports whether a target of plan has a node on the named machine that does not vote yet.
func addsVoter(document *configuration.Document, plan *configuration.Plan, name string) bool {
	for _, change := range plan.Changes {
		for _, target := range change.Targets {
			for _, node := range target.Nodes {
				if member := document.FindLayout(change.Shard).FindNode(node.ID); node.Machine == name && !node.IsLearner && (member == nil || member.IsLearner) {
					return true
				}
			}
		}
	}
	return false
}

func willBeDrained(document *configuration.Document, node topology.Node) bool {
	for _, plan := range document.ListRunningPlans() {
		if plan.DrainedMachine == node.Machine && !plan.IsCancelled {
			return plan.IsDrained
		}
	}
	return node.IsDrained
}
