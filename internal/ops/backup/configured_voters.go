package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// checkUnlistedSeed applies checkConfiguredMembers if configured, the operator's cluster file, lacks the seed.
// It queries those nodes itself, because the survey omits the ones that a stated layout has removed.
func (p *RecoveryPlan) checkUnlistedSeed(ctx context.Context, client *adminclient.Client, configured *topology.Cluster) error {
	if listsNode(configured, p.Seed.Node) {
		return nil
	}
	return p.checkConfiguredMembers(queryMembers(ctx, client, configured.GetShardNodes(p.Shard)))
}

// checkConfiguredMembers returns an error if the seed may be from an earlier init than the data of one of members.
// Each init reuses the node IDs, so a removal in the seed's log counts only if one of members holds a log of its origin.
func (p *RecoveryPlan) checkConfiguredMembers(members []Member) error {
	holders := filterMembers(members, (*Member).hasLog)
	if slices.ContainsFunc(holders, func(holder Member) bool { return !p.Seed.hasLog() || haveSameOrigin(&holder, &p.Seed) }) {
		return nil
	}
	cause := fmt.Sprintf("node %d is not in the cluster file and may be from an earlier init", p.Seed.Node.ID)
	if len(holders) > 0 {
		return fmt.Errorf("%s, and nodes of that file (%s) hold logs of another origin: stop the nodes whose data you give up", cause, formatIDs(holders))
	}
	if loading := filterMembers(members, (*Member).isLoading); len(loading) > 0 {
		return fmt.Errorf("%s, and nodes of that file (%s) are still loading their data: wait for them", cause, formatIDs(loading))
	}
	missing := filterMembers(members, func(member *Member) bool { return !member.Node.IsLearner && member.Err != nil })
	if len(missing) > 0 && !p.options.RemovesUnreachable {
		return fmt.Errorf("%s, and voters of that file (%s) do not respond: start them, use the current cluster file if this one is outdated, "+
			"or add --remove-unreachable if they are permanently down", cause, formatIDs(missing))
	}
	return nil
}

// listsNode reports whether configured has the ID of node, at the same address.
func listsNode(configured *topology.Cluster, node topology.Node) bool {
	listed, found := configured.FindNode(node.ID)
	return found && listed.GetAdminAddress() == node.GetAdminAddress()
}
