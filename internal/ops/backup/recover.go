package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// revisionSpan is the number of layout revisions that an epoch reserves. Epochs count minutes, and no shard changes as often in one.
const revisionSpan = 10_000

// RecoveryPlan says how a shard without a majority can be restarted, and at what risk.
type RecoveryPlan struct {
	Shard   int
	Members []Member
	// IsNeeded is false if the shard can elect a leader by itself.
	IsNeeded bool
	// Obstacle, if not nil, is why the plan cannot be executed.
	Obstacle error
	// Seed is the member whose log the new epoch continues. Its ID is raft.None if Obstacle prevents the choice.
	Seed Member
	// DisabledSlots is that of adminapi.EpochStart. The caller sets it.
	DisabledSlots slot.Set
	options       RecoveryOptions
	survey        shardSurvey
	// lacksVoters is true if Seed is chosen, but the plan needs voters that do not respond.
	lacksVoters bool
	// divergedIDs lists the members whose data differs from a majority's.
	divergedIDs []raft.NodeID
	// obtainOrigin returns the cluster's incarnation. It is set only if Seed has no log.
	obtainOrigin func() (raft.HistoryID, error)
	// minEpoch exceeds the epoch of the leader that the other shards remember.
	minEpoch raft.Epoch
	// listenHosts holds the values of the responding machines, which a new revision would otherwise override.
	listenHosts map[string]string
}

// RecoveryOptions permit the plans that need the operator's explicit consent.
type RecoveryOptions struct {
	// RemovesUnreachable gives the new epoch only the members that respond, so that a shard can
	// restart without the other voters. It is off because the others could serve stale data. Turn it on only if
	// they are permanently down (journal/shard-epochs.md).
	RemovesUnreachable bool
	// StartsEmpty starts a shard without data if no responding member holds a log. It is off because lost
	// keys would then read as missing. Turn it on if there is no backup (journal/bugs-found-by-review.md).
	StartsEmpty bool
	// isUnconditional starts an epoch even if the shard can elect a leader.
	isUnconditional bool
}

// PlanRecovery queries the members of shards, or of all shards if that is empty. It modifies nothing.
// configured is the operator's cluster file without discovered layouts.
func PlanRecovery(ctx context.Context, client *adminclient.Client, configured *topology.Cluster, shards []int, options RecoveryOptions) ([]RecoveryPlan, error) {
	shards = selectShards(client.GetCluster(), shards)
	plans := make([]RecoveryPlan, len(shards))
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		plan := planShardRecovery(ctx, client, shard, options)
		if plan.IsNeeded && plan.Obstacle == nil {
			plan.Obstacle = plan.checkClusterFile(ctx, client, configured)
		}
		if plan.Obstacle != nil && client.GetCluster().IsShardStarting(shard) && client.GetDocument().FindSlotPlan() != nil {
			plan.Obstacle = fmt.Errorf("%w; but %s", plan.Obstacle, adminclient.StartingShardAdvice)
		}
		plans[slices.Index(shards, shard)] = plan
		denied := filterMembers(plan.Members, func(member *Member) bool { return errors.Is(member.Err, adminclient.ErrAccessDenied) })
		return cmp.Or(findFailure(denied), context.Cause(ctx))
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
	for startTime := time.Now(); ; waitForPollInterval(ctx, client) {
		elapsed := time.Since(startTime)
		plan := newRecoveryPlan(surveyShard(ctx, client, shard), options)
		if plan.IsNeeded {
			plan.Obstacle = cmp.Or(client.CheckConnectedPeers(plan.survey.layout), plan.Obstacle)
		}
		members := plan.Members
		timeout := 3 * max(client.GetCluster().Timing.ElectionTimeout, mergeLeaderships(members).PromiseDuration)
		index := slices.IndexFunc(members, func(member Member) bool { return member.Inventory.Status.Leader != raft.None })
		if !plan.IsNeeded || plan.Obstacle != nil || index < 0 || findFailure(members) == nil {
			return plan
		}
		if status := members[index].Inventory.Status; elapsed > timeout || ctx.Err() != nil {
			plan.Obstacle = fmt.Errorf("node %d reports after %v that node %d is still the leader, so members that do not respond "+
				"are running: check the route to their admin ports", status.ID, timeout, status.Leader)
			return plan
		}
	}
}

func newRecoveryPlan(survey shardSurvey, options RecoveryOptions) RecoveryPlan {
	plan := RecoveryPlan{Shard: survey.layout.Shard, Members: survey.listMembers(survey.listPossibleLayouts()...), options: options, survey: survey}
	if plan.IsNeeded = options.isUnconditional || !survey.canElectLeader(); plan.IsNeeded {
		if plan.Obstacle = plan.chooseSeed(); plan.Obstacle == nil && !options.RemovesUnreachable {
			plan.Obstacle = plan.checkUnreachableVoters()
			plan.lacksVoters = plan.Obstacle != nil
		}
	}
	return plan
}

// ErrNoResponse is the obstacle of a shard whose state is unknown.
var ErrNoResponse = errors.New("no member responds")

// chooseSeed sets Seed, or returns the reason why no log may start the epoch.
func (p *RecoveryPlan) chooseSeed() (err error) {
	reachable, layout := p.listReachable(), p.survey.layout
	if index := slices.IndexFunc(p.Members, func(member Member) bool { return member.isLoading() }); index >= 0 {
		return fmt.Errorf("node %d is still loading its data: wait for it", p.Members[index].Node.ID)
	}
	if len(reachable) == 0 {
		return ErrNoResponse
	}
	history, err := mergeHistories(reachable)
	if err = cmp.Or(err, checkOriginSupport(reachable, history.Origin)); err != nil {
		return err
	}
	if err := checkAncestry(new(selectSeed(reachable, layout)), reachable); err != nil {
		return err
	}
	if p.divergedIDs, err = findDivergedMembers(reachable, layout); err != nil {
		return err
	}
	hasLog := slices.ContainsFunc(reachable, func(member Member) bool { return member.hasLog() })
	seed := p.selectSeed(filterMembers(p.survey.queried, func(member *Member) bool {
		return member.Err == nil && (!hasLog || member.getHistory().CheckOrigin(history) == nil)
	}))
	node := layout.FindNode(seed.Node.ID)
	if node == nil {
		return fmt.Errorf("node %d has the most up-to-date log, but is not a member at revision %d: start the members that hold data, "+
			"or stop node %[1]d to continue without its log", seed.Node.ID, layout.Revision.Number)
	}
	awaitsRestore := !seed.Inventory.HasData && slices.ContainsFunc(reachable, func(member Member) bool { return member.awaitsRestore() })
	if (!seed.hasLog() || awaitsRestore) && !p.options.StartsEmpty {
		if missing := p.listUnreachable(); len(missing) > 0 && !p.options.RemovesUnreachable {
			return fmt.Errorf("only the nodes that do not respond (%s) may hold data: start them, or add --remove-unreachable if they are permanently down", formatIDs(missing))
		}
		return fmt.Errorf("no responding member holds a log with data: use leasekv restore --shard %d, or add --start-empty for a shard without data", p.Shard)
	}
	p.Seed, p.Seed.Node = seed, *node
	return nil
}

func (p *RecoveryPlan) selectSeed(members []Member) Member {
	return selectSeed(filterMembers(members, func(member *Member) bool { return !slices.Contains(p.divergedIDs, member.Node.ID) }), p.survey.layout)
}

// computeNextLayout returns the layout of epoch, in which the seed must be a voter. A fenced
// majority of the old voters and a promoted seed are a majority of the new ones.
func (p *RecoveryPlan) computeNextLayout(epoch raft.Epoch) topology.Layout {
	layout := p.survey.layout
	next := layout.GetNextRevision()
	// Lost entries may have held later revisions, which cluster files and other nodes still remember.
	next.Revision.Number = max(next.Revision.Number, uint64(epoch)*revisionSpan)
	if p.options.RemovesUnreachable && findFailure(p.survey.listMembers(layout)) != nil {
		next.Nodes = slices.DeleteFunc(next.Nodes, func(node topology.Node) bool { return p.survey.getMember(node.ID).Err != nil })
		next.PreferredLeader = p.Seed.Node.ID
	} else if !p.Seed.Node.IsLearner && !p.assessLoss(nil).isPossible() {
		return layout
	}
	next.FindNode(p.Seed.Node.ID).IsLearner = false
	for index, node := range next.Nodes {
		if listenHost, found := p.listenHosts[node.Machine]; found {
			next.Nodes[index].ListenHost = listenHost
		}
	}
	return next
}

func (p *RecoveryPlan) listReachable() []Member {
	return filterMembers(p.Members, func(member *Member) bool { return member.Err == nil })
}

func (p *RecoveryPlan) listUnreachable() []Member {
	return filterMembers(p.Members, func(member *Member) bool { return member.Err != nil })
}

// ListRemovedMachines returns the machines of the members that the plan gives up as permanently down.
func (p *RecoveryPlan) ListRemovedMachines() (names []string) {
	if p.Obstacle == nil && p.options.RemovesUnreachable {
		for _, member := range p.listUnreachable() {
			names = append(names, member.Node.Machine)
		}
	}
	return names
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
	if memberCount := len(p.computeNextLayout(0).Nodes); memberCount < len(p.survey.layout.Nodes) {
		lines = append(lines, fmt.Sprintf("The shard will have only the %d members that respond. If the others are running, they could serve stale data.", memberCount))
	}
	loss := p.assessLoss(nil)
	reason := fmt.Sprintf("Nodes %s may have acknowledged such writes without any intact member.", formatIDs(loss.holders))
	if loss.index > 0 {
		reason = fmt.Sprintf("Index %d was committed, and no member that responds holds that entry.", loss.index)
	} else if !loss.isPossible() {
		return append(lines, "No acknowledged write is lost: every majority includes an intact member that responds.")
	}
	lines = append(lines, fmt.Sprintf("MAY BE LOST: every write after index %d, with its request ID. %s", seed.LastIndex, reason))
	isCopy := func(member *Member) bool {
		return member.Inventory.Status.IsRestoredCopy && member.getLogEpoch() == p.Seed.getLogEpoch() && !slices.Contains(p.divergedIDs, member.Node.ID)
	}
	if !p.assessLoss(isCopy).isPossible() {
		lines = append(lines, fmt.Sprintf("There is no such write if nodes %s were healthy and only their file attributes changed, as by chown -R or chmod -R: they still hold their logs.",
			formatIDs(filterMembers(p.Members, isCopy))))
	}
	if earlier := filterMembers(p.Members, func(member *Member) bool {
		return member.hasLoggedData() && member.getLogEpoch() < p.Seed.getLogEpoch()
	}); len(earlier) > 0 {
		lines = append(lines, fmt.Sprintf("MAY BE LOST: every write that only the logs of an earlier epoch hold (nodes %s).", formatIDs(earlier)))
	}
	if unreachable := p.listUnreachable(); len(unreachable) > 0 {
		lines = append(lines, fmt.Sprintf("Nodes that do not respond (%s) may still hold them. Start them first if you can: afterwards their data is not used.",
			formatIDs(unreachable)))
	}
	return lines
}

// ExecutePlan starts the new epoch, waits until the shard serves, and returns the epoch.
func (p *RecoveryPlan) ExecutePlan(ctx context.Context, client *adminclient.Client) (raft.Epoch, error) {
	p.listenHosts = client.FetchListenHosts(ctx, listNodes(p.listReachable()))
	if err := cmp.Or(p.checkAddresses(ctx, client), p.checkCurrent(ctx, client)); err != nil {
		return 0, fmt.Errorf("%w; nothing was modified: run recover again", err)
	}
	history, err := p.chooseHistory()
	if err != nil {
		return 0, err
	}
	client = client.WithIncarnation(history.Origin)
	epoch, err := p.startEpoch(ctx, client, history)
	if err != nil {
		return 0, errors.Join(err, errors.New("the members keep their logs: run recover again"))
	}
	return epoch.number, waitForEpoch(ctx, client, p.computeNextLayout(epoch.number), epoch, p.Seed.Node.ID)
}

// checkCurrent returns an error if a node has returned or a leader has appeared since the plan. Each node
// repeats the second check at its fence, but by then others may be fenced.
func (p *RecoveryPlan) checkCurrent(ctx context.Context, client *adminclient.Client) error {
	// These queries can take their whole timeout, so they come first.
	for _, member := range queryMembers(ctx, client, listNodes(p.listUnreachable())) {
		if member.Err == nil || member.isLoading() {
			return fmt.Errorf("node %d has returned since the shard was examined", member.Node.ID)
		}
	}
	observed, members := mergeLeaderships(p.Members), queryMembers(ctx, client, listNodes(p.listReachable()))
	if mergeLeaderships(members).HasAdvancedSince(observed) {
		return replica.ErrShardResumed
	}
	return findFailure(members)
}

// chooseHistory returns the history of the new epoch, which continues those of the members.
func (p *RecoveryPlan) chooseHistory() (raft.History, error) {
	history, err := mergeHistories(p.listReachable())
	if err == nil && p.obtainOrigin != nil {
		history.Origin, err = p.obtainOrigin()
	}
	history.BackupSource = p.Seed.getHistory().BackupSource
	if p.Seed.Inventory.HasData || !p.options.StartsEmpty {
		history.AncestorLimit = findEpochLimit(p.listReachable())
	}
	return history, err
}

func (p *RecoveryPlan) startEpoch(ctx context.Context, client *adminclient.Client, history raft.History) (epoch epochIdentity, err error) {
	if epoch, err = fenceMembers(ctx, client, p.listReachable(), replica.FenceRequest{Epoch: p.minEpoch, History: history}); err != nil {
		return epoch, err
	}
	fenced, err := p.survey.queryFencedMembers(ctx, client, p.listReachable())
	if err != nil {
		return epoch, err
	}
	seed := p.selectSeed(fenced)
	if seed.Inventory.GetLastPosition().IsBefore(p.Seed.Inventory.GetLastPosition()) || p.survey.layout.FindNode(seed.Node.ID) == nil {
		return epoch, fmt.Errorf("the log of node %d has lost entries, or has been overtaken, since it was queried", p.Seed.Node.ID)
	}
	if document := client.GetDocument(); document != nil && document.LastMoveID > 0 {
		// It keeps a seed without a slot table from serving slots that have moved.
		if _, err := client.OfferDocument(ctx, listNodes(fenced), document); err != nil {
			return epoch, err
		}
	}
	p.Seed = seed
	next := p.computeNextLayout(epoch.number)
	start := adminapi.EpochStart{Epoch: epoch.number, Members: next.GetMembership(), Fenced: listFencedIDs(fenced), Dropped: p.listDroppedMembers(next)}
	if start.DisabledSlots = p.DisabledSlots.String(); !seed.hasLog() {
		start.FeatureVersion = findCommonFeatureVersion(fenced)
	}
	return epoch, adminclient.AnnotateError(seed.Node, client.StartEpoch(ctx, seed.Node, start))
}

// listDroppedMembers returns adminapi.EpochStart.Dropped for the epoch of next.
func (p *RecoveryPlan) listDroppedMembers(next topology.Layout) raft.Membership {
	dropped := p.survey.layout
	dropped.Nodes = listNodes(filterMembers(p.Members, func(member *Member) bool { return next.FindNode(member.Node.ID) == nil }))
	dropped.Nodes = dropped.Nodes[:min(len(dropped.Nodes), raft.MaxMemberCount)]
	return dropped.GetMembership()
}
