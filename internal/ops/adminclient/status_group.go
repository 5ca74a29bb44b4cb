package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// GroupStatus is the state of the configuration group, and of its running plans.
type GroupStatus struct {
	Revision configuration.Revision `json:"revision"`
	// LeaderMachine is empty unless the group serves.
	LeaderMachine string         `json:"leader_machine,omitempty"`
	Members       []MemberStatus `json:"members"`
	Plans         []PlanStatus   `json:"plans,omitempty"`
	// ReplaceAfter is the setting. SpareMachines omits those that have nodes.
	ReplaceAfter  string                      `json:"replace_after"`
	SpareMachines []string                    `json:"spare_machines,omitempty"`
	HealingWaits  []configuration.HealingWait `json:"healing_waits,omitempty"`
	// problems holds the findings about Members.
	problems health.Problems
	// expectedCount is the configuration.Document.ComputeGroupSize.
	expectedCount int
}

// PlanStatus summarizes a configuration.Plan.
type PlanStatus struct {
	ID        uint64 `json:"id"`
	Command   string `json:"command"`
	State     string `json:"state"`
	DoneCount int    `json:"done_count"`
	StepCount int    `json:"step_count"`
}

// getGroupStatus returns nil without a document.
func (c *Client) getGroupStatus(ctx context.Context) *GroupStatus {
	if c.document == nil {
		return nil
	}
	group := c.GetGroupClient()
	shard := group.GetShardStatus(ctx, 0)
	document, status := c.document, &GroupStatus{Members: shard.Members, problems: shard.ListProblems()}
	if leader, _ := group.cluster.FindNode(shard.Leader); shard.IsServing {
		report, _ := group.FetchNewerDocument(ctx, leader, document.Revision) // The known document is at most a little older.
		document, status.LeaderMachine = cmp.Or(report.Document, document), leader.Machine
	}
	if document.Group.Revision != c.document.Group.Revision {
		if current, err := c.WithDocument(document); err == nil {
			return current.getGroupStatus(ctx)
		}
	}
	status.Revision, status.expectedCount = document.Revision, document.ComputeGroupSize()
	status.ReplaceAfter, status.HealingWaits = document.ListSettings(false)[topology.ReplaceAfterKey], document.Healing.Waits
	status.SpareMachines = slices.DeleteFunc(slices.Clone(document.SpareMachines), func(name string) bool { return topology.HasMachine(c.cluster.Nodes, name) })
	for _, plan := range document.ListRunningPlans() {
		status.Plans = append(status.Plans, PlanStatus{plan.ID, plan.Command, plan.DescribeState(), plan.DoneCount, plan.StepCount})
	}
	return status
}

// Describe returns one line for the group, one for each plan, and those of self-healing. g may be nil.
func (g *GroupStatus) Describe() []string {
	if g == nil {
		return nil
	}
	readyCount, state := 0, "has no leader"
	for _, member := range g.Members {
		if g.problems.SelectNode(member.ID).FindUnready() == "" {
			readyCount++
		}
	}
	if g.LeaderMachine != "" {
		state = fmt.Sprintf("is ready on %d of %d machines, and %s leads it", readyCount, max(len(g.Members), g.expectedCount), g.LeaderMachine)
	}
	lines := []string{fmt.Sprintf("The configuration group %s.", state)}
	for _, plan := range g.Plans {
		lines = append(lines, fmt.Sprintf("Plan %d (%s) is %s, after %d of %d steps.", plan.ID, plan.Command, plan.State, plan.DoneCount, plan.StepCount))
	}
	return append(lines, g.describeHealing()...)
}

func (g *GroupStatus) describeHealing() (lines []string) {
	if len(g.SpareMachines) > 0 {
		lines = append(lines, fmt.Sprintf("Spare machines: %s.", strings.Join(g.SpareMachines, ", ")))
	}
	switch {
	case g.ReplaceAfter == topology.ReplaceNeverText:
		return append(lines, "Self-healing is off.")
	case g.LeaderMachine == "":
		return append(lines, "Self-healing waits for a leader of the configuration group.")
	}
	for _, wait := range g.HealingWaits {
		lines = append(lines, fmt.Sprintf("Self-healing waits %s.", wait.Description))
	}
	return lines
}

// listProblems omits the members on machines that others, the problems of the shards, name already. g may be nil.
func (g *GroupStatus) listProblems(others health.Problems) (problems health.Problems) {
	if g == nil {
		return nil
	}
	if g.LeaderMachine == "" {
		problems = append(problems, health.Problem{Kind: health.ConfigurationDown, Description: ErrGroupUnavailable.Error() + ", so members, settings and users cannot change"})
	}
	for _, problem := range g.problems {
		if problem.Machine != "" && problem.Kind.IsUnready() && !slices.ContainsFunc(others, func(other health.Problem) bool { return other.Machine == problem.Machine && other.Kind.IsUnready() }) {
			problem.Kind, problem.Description = health.ConfigurationNode, "configuration group: "+problem.Description
			problems = append(problems, problem)
		}
	}
	return problems
}
