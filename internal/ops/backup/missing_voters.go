package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// voterStartTimeout covers 20 polls of a supervisor.
	voterStartTimeout = 10 * time.Second
	voterPollInterval = 500 * time.Millisecond
)

// StartMissingVoters takes a result of PlanRecovery. If a plan lacks voters, it passes the configuration document of the survivors
// to the supervisors of wiped machines, and returns new plans once the voters respond or voterStartTimeout elapses.
// It needs the operator's consent, because those machines cannot tell a survivor from a machine of an earlier init.
// That consent covers only the members of reported, which is configured with its nodes' own layouts, but not their peers' statements.
func StartMissingVoters(ctx context.Context, client *adminclient.Client, configured, reported *topology.Cluster, plans []RecoveryPlan) ([]RecoveryPlan, error) {
	var shards, blockedIndexes []int
	cluster := client.GetCluster()
	for index := range plans {
		plan := &plans[index]
		shards, cluster = append(shards, plan.Shard), cluster.MergeLayouts(plan.survey.layout)
		if plan.lacksVoters && plan.Seed.hasLog() && listsShardMembers(reported, cluster, plan.Shard) {
			blockedIndexes = append(blockedIndexes, index)
		}
	}
	if len(blockedIndexes) == 0 || client.GetDocument() == nil {
		return plans, nil
	}
	current := client.WithCluster(cluster)
	origin, originErr := current.GetClusterStatus(ctx).FindOrigin()
	blockedIndexes = slices.DeleteFunc(blockedIndexes, func(index int) bool { return originErr != nil || plans[index].Seed.getHistory().Origin != origin })
	var machines []string
	for _, index := range blockedIndexes {
		for _, member := range plans[index].listUnreachable() {
			machines = append(machines, member.Node.Machine)
		}
	}
	// Only those machines get the document, because this recover may be abandoned.
	formerNodes := current.FetchUnlistedNodes(ctx, slices.Compact(slices.Sorted(slices.Values(machines))))
	if remaining, _ := current.OfferDocument(ctx, formerNodes, client.GetDocument()); len(remaining) == len(formerNodes) {
		return plans, nil
	}
	hasObstacle := func(index int) bool { return plans[index].Obstacle != nil }
	var err error
	for deadline := time.Now().Add(voterStartTimeout); err == nil && slices.ContainsFunc(blockedIndexes, hasObstacle) && time.Now().Before(deadline); {
		clock.SleepUntilDone(ctx, voterPollInterval)
		plans, err = PlanRecovery(ctx, client, configured, shards, plans[0].options)
	}
	for index := range plans {
		if plan := &plans[index]; plan.lacksVoters {
			plan.Obstacle = fmt.Errorf("%w; if their machines run, repeat this command, because they can need a minute to start those nodes", plan.Obstacle)
		}
	}
	return plans, err
}

// listsShardMembers reports whether configured has each node that shard has in discovered, at the same address.
func listsShardMembers(configured, discovered *topology.Cluster, shard int) bool {
	return !slices.ContainsFunc(discovered.Nodes, func(member topology.Node) bool {
		return member.Shard == shard && !listsNode(configured, member)
	})
}
