package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/admin"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/replica"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// RecoveryPlan says how a shard without a majority can be restarted, and at what risk.
type RecoveryPlan struct {
	Shard   int
	Members []Member
	// IsNeeded is false if the shard can elect a leader by itself.
	IsNeeded bool
	// Obstacle, if not nil, is why the plan cannot be executed.
	Obstacle error
	// Seed is the member whose log the new epoch continues.
	Seed Member
	// membership is the newest that is known, and nextMembership that of the new epoch.
	membership, nextMembership raft.Membership
}

// PlanRecovery queries the members of shards. It modifies nothing. With removesUnreachable, the
// new epoch has only the members that respond, and the operator vouches that the others are down.
func PlanRecovery(ctx context.Context, client *admin.Client, shards []int, removesUnreachable bool) ([]RecoveryPlan, error) {
	cluster := client.GetCluster()
	if shards = slices.Compact(slices.Sorted(slices.Values(shards))); len(shards) == 0 {
		shards = listShards(cluster.ShardCount)
	}
	plans := make([]RecoveryPlan, len(shards))
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		layout, members := findNewestLayout(ctx, client, shard)
		plans[slices.Index(shards, shard)] = newRecoveryPlan(layout, members, removesUnreachable)
		return context.Cause(ctx)
	})
	return plans, err
}

// findNewestLayout follows the memberships in the members' logs, which take effect before their commit.
func findNewestLayout(ctx context.Context, client *admin.Client, shard int) (topology.Layout, []Member) {
	for layout := client.GetCluster().GetLayout(shard); ; {
		members, newest := queryMembers(ctx, client, layout.Nodes), layout
		for _, member := range members {
			if logged, err := topology.DecodeLayout(shard, member.Inventory.Members); err == nil && logged.Revision.Number > newest.Revision.Number {
				newest = logged
			}
		}
		if newest.Revision == layout.Revision {
			return layout, members
		}
		layout = newest
	}
}

func newRecoveryPlan(layout topology.Layout, members []Member, removesUnreachable bool) RecoveryPlan {
	shard, membership := layout.Shard, layout.GetMembership()
	plan := RecoveryPlan{Shard: shard, Members: members, membership: membership, nextMembership: membership}
	quorum, voters := membership.CountQuorum(), plan.listReachableVoters()
	intact := slices.DeleteFunc(slices.Clone(voters), func(member Member) bool { return member.Inventory.Status.IsRecovering })
	plan.IsNeeded = len(intact) < quorum || !canElectLeader(voters)
	loading := slices.IndexFunc(members, func(member Member) bool { return member.Err != nil && member.Err.Error() == replica.ErrLoading.Error() })
	switch {
	case !plan.IsNeeded:
	case loading >= 0:
		plan.Obstacle = fmt.Errorf("node %d is still loading its data: wait for it", members[loading].Node.ID)
	case len(voters) == 0:
		plan.Obstacle = errors.New("no voter responds")
	case len(voters) < quorum && !removesUnreachable:
		plan.Obstacle = fmt.Errorf("%d voters respond, and %d must, or the others could still be serving: "+
			"start the missing nodes, with empty directories if their disks are lost, or add --remove-unreachable if they are gone for good",
			len(voters), quorum)
	default:
		if plan.Seed = selectSeed(voters); plan.Seed.Inventory.Status.LastIndex == 0 {
			plan.Obstacle = fmt.Errorf("no responding member holds a log: use leasekv restore --shard %d, or leasekv init for an empty shard", shard)
		}
		if reachable := plan.listReachable(); removesUnreachable && len(reachable) < len(members) {
			next := layout.GetNextRevision()
			next.Nodes, next.PreferredLeader = listNodes(reachable), plan.Seed.Node.ID
			plan.nextMembership = next.GetMembership()
		}
	}
	return plan
}

// canElectLeader reports whether a voter that is not recovering has a log of the newest epoch.
func canElectLeader(voters []Member) bool {
	var epoch raft.Epoch
	for _, voter := range voters {
		epoch = max(epoch, voter.Inventory.Status.Epoch)
	}
	return slices.ContainsFunc(voters, func(voter Member) bool {
		return !voter.Inventory.Status.IsRecovering && voter.Inventory.LastTerm.GetEpoch() == epoch
	})
}

func (p *RecoveryPlan) listReachable() []Member {
	return slices.DeleteFunc(slices.Clone(p.Members), func(member Member) bool { return member.Err != nil })
}

func (p *RecoveryPlan) listReachableVoters() []Member {
	return slices.DeleteFunc(p.listReachable(), func(member Member) bool { return !p.membership.IsVoter(member.Node.ID) })
}

// selectSeed returns the member with the most up-to-date log. As in an election, that log
// includes every committed entry that any of the others holds.
func selectSeed(members []Member) Member {
	seed := members[0]
	for _, member := range members {
		if seed.Inventory.GetLastPosition().IsBefore(member.Inventory.GetLastPosition()) {
			seed = member
		}
	}
	return seed
}

// DescribeConsequences says what the plan keeps and what it may lose, one statement a line.
func (p *RecoveryPlan) DescribeConsequences() []string {
	seed := p.Seed.Inventory.Status
	lines := []string{fmt.Sprintf("The new epoch continues the log of node %d up to index %d (%d keys and %d request IDs at index %d).",
		seed.ID, seed.LastIndex, seed.KeyCount, seed.RequestIDCount, seed.AppliedIndex)}
	if count := seed.LastIndex - seed.CommitIndex; count > 0 {
		lines = append(lines, fmt.Sprintf("Its last %d entries are not known to be committed. They will take effect.", count))
	}
	if len(p.nextMembership) < len(p.membership) {
		lines = append(lines, fmt.Sprintf("The shard will have only the %d members that respond. If the others are running, they could serve stale data.", len(p.nextMembership)))
	}
	var unreachable, doubtful []string
	for _, member := range p.Members {
		if id := fmt.Sprint(member.Node.ID); p.membership.IsVoter(member.Node.ID) {
			if member.Err != nil {
				unreachable = append(unreachable, id)
			}
			// A fenced node no longer knows whether it was recovering.
			if status := member.Inventory.Status; member.Err != nil || status.IsRecovering || status.IsLogObsolete {
				doubtful = append(doubtful, id)
			}
		}
	}
	if len(doubtful) < p.membership.CountQuorum() {
		return append(lines, "No acknowledged write is lost: every majority includes an intact member that responds.")
	}
	lines = append(lines, fmt.Sprintf("MAY BE LOST: every write after index %d, with its request ID. Nodes %s are a majority and may have acknowledged such writes.",
		seed.LastIndex, strings.Join(doubtful, ", ")))
	if len(unreachable) > 0 {
		lines = append(lines, fmt.Sprintf("Nodes that do not respond (%s) may still hold them. Start them first if you can: afterwards their data is replaced.",
			strings.Join(unreachable, ", ")))
	}
	return lines
}

// Execute starts the new epoch, waits until the shard serves, and returns the epoch.
func (p *RecoveryPlan) Execute(ctx context.Context, client *admin.Client) (raft.Epoch, error) {
	epoch, err := p.startEpoch(ctx, client)
	if err != nil {
		return 0, errors.Join(err, errors.New("the members keep their logs: run recover again"))
	}
	return epoch, waitForEpoch(ctx, client, p.Shard, epoch)
}

func (p *RecoveryPlan) startEpoch(ctx context.Context, client *admin.Client) (raft.Epoch, error) {
	epoch, err := fenceMembers(ctx, client, p.listReachable(), false)
	if err != nil {
		return 0, err
	}
	// A log can grow until its node is fenced.
	voters := queryMembers(ctx, client, listNodes(p.listReachableVoters()))
	if err := findFailure(voters); err != nil {
		return 0, err
	}
	seed := selectSeed(voters)
	if seed.Inventory.GetLastPosition().IsBefore(p.Seed.Inventory.GetLastPosition()) {
		return 0, fmt.Errorf("node %d has lost entries since it was queried", p.Seed.Node.ID)
	}
	p.Seed = seed
	return epoch, admin.AnnotateError(seed.Node, client.StartEpoch(ctx, seed.Node, admin.EpochStart{Epoch: epoch, Members: p.nextMembership}))
}
