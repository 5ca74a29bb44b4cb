package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// checkClusterFile applies checkConfiguredMembers unless the plan matches configured, the operator's cluster file.
// It queries those nodes itself, because the survey omits the ones that a stated layout has removed.
func (p *RecoveryPlan) checkClusterFile(ctx context.Context, client *adminclient.Client, configured *topology.Cluster) error {
	if p.matchesClusterFile(configured) {
		return nil
	}
	return p.checkConfiguredMembers(queryMembers(ctx, client, configured.GetShardNodes(p.Shard)))
}

// matchesClusterFile reports whether configured lists the seed, and Members includes each voter that configured gives the shard.
func (p *RecoveryPlan) matchesClusterFile(configured *topology.Cluster) bool {
	return listsNode(configured, p.Seed.Node) && !slices.ContainsFunc(configured.GetShardNodes(p.Shard), func(node topology.Node) bool {
		return !node.IsLearner && !slices.ContainsFunc(p.Members, func(member Member) bool {
			return member.Node.ID == node.ID && listsNode(configured, member.Node)
		})
	})
}

// checkConfiguredMembers returns an error if the seed may be from an earlier init than the data of one of members.
// Each init reuses the node IDs, and any node may run on an earlier directory, so a removal in the seed's log proves nothing.
func (p *RecoveryPlan) checkConfiguredMembers(members []Member) error {
	cause := fmt.Sprintf("node %d has other members than the cluster file and may be from an earlier init", p.Seed.Node.ID)
	foreign := filterMembers(members, func(member *Member) bool { return member.hasLog() && !haveSameOrigin(member, &p.Seed) })
	if len(foreign) > 0 && p.Seed.hasLog() {
		return fmt.Errorf("%s, and nodes of that file (%s) hold logs of another origin: stop the nodes whose data you give up", cause, formatIDs(foreign))
	}
	// The survey omits a member if a layout from another init has a higher revision.
	later := filterMembers(members, func(member *Member) bool {
		return errors.Is(p.survey.getMember(member.Node.ID).Err, errNotQueried) && p.Seed.Inventory.GetLastPosition().IsBefore(member.Inventory.GetLastPosition())
	})
	if len(later) > 0 {
		return fmt.Errorf("nodes of the cluster file (%s) hold later logs than node %d, but are not members at revision %d, which may be from another init: "+
			"restart the machines with the current cluster file and without members.json, or stop those nodes to continue without their logs",
			formatIDs(later), p.Seed.Node.ID, p.survey.layout.Revision.Number)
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
