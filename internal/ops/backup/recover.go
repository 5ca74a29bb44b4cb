package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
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
	Seed    Member
	options RecoveryOptions
	// layout is the newest that is known.
	layout topology.Layout
	// origin is the cluster's. It is set only if Seed has no log.
	origin raft.HistoryID
}

// RecoveryOptions permit the plans that need the operator's explicit consent.
type RecoveryOptions struct {
	// RemovesUnreachable gives the new epoch only the members that respond, so that a shard without a
	// reachable majority can restart. It is off because the others could serve stale data. Turn it on only if
	// they are permanently down (journal/shard-epochs.md).
	RemovesUnreachable bool
	// StartsEmpty starts a shard without data if no responding member holds a log. It is off because lost
	// keys would then read as missing. Turn it on if there is no backup (journal/bugs-found-by-review.md).
	StartsEmpty bool
	// isUnconditional starts an epoch even if the shard can elect a leader.
	isUnconditional bool
}

// PlanRecovery queries the members of shards, or of all shards if that is empty. It modifies nothing.
func PlanRecovery(ctx context.Context, client *adminclient.Client, shards []int, options RecoveryOptions) ([]RecoveryPlan, error) {
	shards = selectShards(client.GetCluster(), shards)
	plans := make([]RecoveryPlan, len(shards))
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		plans[slices.Index(shards, shard)] = planShardRecovery(ctx, client, shard, options)
		return context.Cause(ctx)
	})
	if err == nil {
		checkPlanOrigins(ctx, client, plans)
	}
	return plans, err
}

// planShardRecovery waits until no member follows a leader, if one that does not respond could
// complete that leader's majority. Without a majority, a leader steps down within one election
// timeout, and the promises to it end within another.
func planShardRecovery(ctx context.Context, client *adminclient.Client, shard int, options RecoveryOptions) RecoveryPlan {
	timeout := 3 * client.GetCluster().Timing.ElectionTimeout
	for deadline := time.Now().Add(timeout); ; waitForPollInterval(ctx, client) {
		isLastAttempt := time.Now().After(deadline) || ctx.Err() != nil
		layout, members := findNewestLayout(ctx, client, shard)
		plan := newRecoveryPlan(layout, members, options)
		index := slices.IndexFunc(members, func(member Member) bool { return member.Inventory.Status.Leader != raft.None })
		if !plan.IsNeeded || plan.Obstacle != nil || index < 0 || findFailure(members) == nil {
			return plan
		}
		if status := members[index].Inventory.Status; isLastAttempt {
			plan.Obstacle = fmt.Errorf("node %d reports after %v that node %d is still the leader, so members that do not respond "+
				"are running: check the route to their admin ports", status.ID, timeout, status.Leader)
			return plan
		}
	}
}

func newRecoveryPlan(layout topology.Layout, members []Member, options RecoveryOptions) RecoveryPlan {
	plan := RecoveryPlan{Shard: layout.Shard, Members: members, options: options, layout: layout}
	quorum, reachable := layout.GetMembership().CountQuorum(), plan.listReachable()
	voters := slices.DeleteFunc(slices.Clone(reachable), func(member Member) bool { return member.Node.IsLearner })
	intact := slices.DeleteFunc(slices.Clone(voters), func(member Member) bool { return member.Inventory.Status.IsRecovering })
	intact = selectLargestGroup(intact, canExchangeVotes)
	connected := slices.DeleteFunc(slices.Clone(voters), func(voter Member) bool { return len(intact) == 0 || !canExchangeVotes(&intact[0], &voter) })
	_, historyErr := mergeHistories(reachable)
	plan.IsNeeded = options.isUnconditional || len(intact) < quorum || !canElectLeader(connected) || awaitsLostEntries(intact, quorum)
	loading := slices.IndexFunc(members, func(member Member) bool { return member.Err != nil && member.Err.Error() == replica.ErrLoading.Error() })
	switch {
	case !plan.IsNeeded:
	case loading >= 0:
		plan.Obstacle = fmt.Errorf("node %d is still loading its data: wait for it", members[loading].Node.ID)
	case len(reachable) == 0:
		plan.Obstacle = errors.New("no member responds")
	case historyErr != nil:
		plan.Obstacle = historyErr
	case len(voters) < quorum && !options.RemovesUnreachable:
		plan.Obstacle = fmt.Errorf("%d voters respond, and %d must, or the others could still be serving: "+
			"start the missing nodes, with empty directories if their disks are lost, or add --remove-unreachable if they are permanently down",
			len(voters), quorum)
	default:
		if plan.Seed = selectSeed(reachable); plan.Seed.Inventory.Status.LastIndex == 0 && !options.StartsEmpty {
			plan.Obstacle = fmt.Errorf("no responding member holds a log: use leasekv restore --shard %d, or add --start-empty for a shard without data", plan.Shard)
		}
	}
	return plan
}

// computeNextLayout returns the layout of the new epoch, in which the seed must be a voter. A fenced
// majority of the old voters and a promoted seed are a majority of the new ones.
func (p *RecoveryPlan) computeNextLayout() topology.Layout {
	next := p.layout.GetNextRevision()
	if reachable := p.listReachable(); p.options.RemovesUnreachable && len(reachable) < len(p.Members) {
		next.Nodes, next.PreferredLeader = listNodes(reachable), p.Seed.Node.ID
	} else if !p.Seed.Node.IsLearner {
		return p.layout
	}
	next.FindNode(p.Seed.Node.ID).IsLearner = false
	return next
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

// awaitsLostEntries reports whether the intact voters have no leader, and fewer than quorum would vote
// for their best log, because the others know of a committed entry that it lacks.
func awaitsLostEntries(intact []Member, quorum int) bool {
	best, voteCount := selectSeed(intact), 0
	for _, voter := range intact {
		if voter.Inventory.Status.Leader != raft.None {
			return false
		}
		if !best.Inventory.GetLastPosition().IsBefore(voter.Inventory.KnownCommit) {
			voteCount++
		}
	}
	return voteCount < quorum
}

func (p *RecoveryPlan) listReachable() []Member {
	return slices.DeleteFunc(slices.Clone(p.Members), func(member Member) bool { return member.Err != nil })
}

// selectSeed returns the member with the most up-to-date log. As in an election, that log
// includes every committed entry that any of the others holds. Among equal logs it prefers a voter.
func selectSeed(members []Member) Member {
	seed := members[0]
	for _, member := range members {
		best, position := seed.Inventory.GetLastPosition(), member.Inventory.GetLastPosition()
		if best.IsBefore(position) || best == position && seed.Node.IsLearner {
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
	if seed.LastIndex == 0 {
		lines = []string{"The new epoch starts without data."}
	}
	if p.Seed.Node.IsLearner {
		lines = append(lines, fmt.Sprintf("Node %d is a learner, and becomes a voter.", seed.ID))
	}
	if count := seed.LastIndex - seed.CommitIndex; count > 0 {
		lines = append(lines, fmt.Sprintf("Its last %d entries are not known to be committed. They will take effect.", count))
	}
	if memberCount := len(p.computeNextLayout().Nodes); memberCount < len(p.Members) {
		lines = append(lines, fmt.Sprintf("The shard will have only the %d members that respond. If the others are running, they could serve stale data.", memberCount))
	}
	var unreachable, possibleHolders, copies []string
	lostIndex := raft.Index(0)
	for _, member := range p.Members {
		if known := member.Inventory.KnownCommit; p.Seed.Inventory.GetLastPosition().IsBefore(known) {
			lostIndex = max(lostIndex, known.Index)
		}
		if id := fmt.Sprint(member.Node.ID); !member.Node.IsLearner {
			if member.Err != nil {
				unreachable = append(unreachable, id)
			}
			if member.Inventory.Status.IsRestoredCopy {
				copies = append(copies, id)
			}
			// A fenced node no longer knows whether it was recovering.
			if status := member.Inventory.Status; member.Err != nil || status.IsRecovering || status.IsLogObsolete {
				possibleHolders = append(possibleHolders, id)
			}
		}
	}
	quorum := p.layout.GetMembership().CountQuorum()
	reason := fmt.Sprintf("Nodes %s are a majority and may have acknowledged such writes.", strings.Join(possibleHolders, ", "))
	if lostIndex > 0 {
		reason = fmt.Sprintf("Index %d was committed, and no member that responds holds that entry.", lostIndex)
	} else if len(possibleHolders) < quorum {
		return append(lines, "No acknowledged write is lost: every majority includes an intact member that responds.")
	}
	lines = append(lines, fmt.Sprintf("MAY BE LOST: every write after index %d, with its request ID. %s", seed.LastIndex, reason))
	if lostIndex == 0 && len(possibleHolders)-len(copies) < quorum {
		lines = append(lines, fmt.Sprintf("There is no such write if nodes %s were healthy and only their file attributes changed, as by chown -R or chmod -R: they still hold their logs.",
			strings.Join(copies, ", ")))
	}
	if len(unreachable) > 0 {
		lines = append(lines, fmt.Sprintf("Nodes that do not respond (%s) may still hold them. Start them first if you can: afterwards their data is replaced.",
			strings.Join(unreachable, ", ")))
	}
	return lines
}

// ExecutePlan starts the new epoch, waits until the shard serves, and returns the epoch.
func (p *RecoveryPlan) ExecutePlan(ctx context.Context, client *adminclient.Client) (raft.Epoch, error) {
	epoch, err := p.startEpoch(ctx, client)
	if err != nil {
		return 0, errors.Join(err, errors.New("the members keep their logs: run recover again"))
	}
	return epoch, waitForEpoch(ctx, client, p.computeNextLayout(), epoch)
}

// chooseHistory returns the history of the new epoch, which continues those of the members.
func (p *RecoveryPlan) chooseHistory() (raft.History, error) {
	history, err := mergeHistories(p.listReachable())
	if err == nil && !p.Seed.hasLog() {
		history.Origin = p.origin
	}
	history.BackupSource, history.AncestorLimit = p.Seed.getHistory().BackupSource, findEpochLimit(p.listReachable())
	return history, err
}

func (p *RecoveryPlan) startEpoch(ctx context.Context, client *adminclient.Client) (raft.Epoch, error) {
	history, err := p.chooseHistory()
	if err != nil {
		return 0, err
	}
	epoch, err := fenceMembers(ctx, client, p.listReachable(), history, false)
	if err != nil {
		return 0, err
	}
	fenced, err := queryFencedMembers(ctx, client, p.layout, p.listReachable())
	if err != nil {
		return 0, err
	}
	seed := selectSeed(fenced)
	if seed.Inventory.GetLastPosition().IsBefore(p.Seed.Inventory.GetLastPosition()) {
		return 0, fmt.Errorf("node %d has lost entries since it was queried", p.Seed.Node.ID)
	}
	p.Seed = seed
	start := adminapi.EpochStart{Epoch: epoch, Members: p.computeNextLayout().GetMembership(), Fenced: listFencedIDs(fenced)}
	return epoch, adminclient.AnnotateError(seed.Node, client.StartEpoch(ctx, seed.Node, start))
}
