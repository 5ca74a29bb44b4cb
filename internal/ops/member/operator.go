package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// DefaultParallelism is the usual Options.Parallelism.
	DefaultParallelism = configuration.DefaultParallelism
	waitReportInterval = 5 * time.Second
	// returnTimeout is how long a command tries to move leadership to a preferred leader. After
	// that, the shard's leader does so by itself once that node is stable.
	returnTimeout = 5 * time.Second
	// settleTimeout is how long a command waits for an election or a commit that is in progress before it changes anything.
	settleTimeout = 3 * time.Second
	// maxPlanCount bounds the plans of one ApplyChange.
	maxPlanCount = 5
)

// ErrConcurrentChange means that a shard's layout differs from the one that the plan expects.
var ErrConcurrentChange = errors.New("another command has changed the shard; run this one again")

// errPlanOutdated means that a shard has committed the planned step with other IDs, ports or another preferred leader,
// that another plan has taken a port, or that the plan was made without the configuration document.
var errPlanOutdated = fmt.Errorf("the plan is outdated: %w", ErrConcurrentChange)

// Options configures an Operator.
type Options struct {
	// Parallelism is the number of shards that change at one time.
	Parallelism int
	// Command is the configuration.Plan.Command of the change.
	Command string
	// OnProgress receives one line for each finished step and for each long wait.
	OnProgress func(line string)
	// OnChange, if set, receives the cluster after each step that changes it.
	// The callbacks are never called concurrently.
	OnChange func(cluster *topology.Cluster)
}

func (o Options) validate() error {
	if o.Parallelism < 1 {
		return fmt.Errorf("parallelism %d must be at least 1", o.Parallelism)
	}
	return nil
}

// Operator carries out plans and rolling restarts.
type Operator struct {
	options Options
	// store is nil in a cluster that has yet to be adopted, which can only be restarted.
	store *adminclient.DocumentStore
	// onShardProgress, unless nil, replaces the lines that reportProgress passes to Options.OnProgress.
	onShardProgress func(finishedCount, shard int, text string)

	mutex                sync.Mutex // guards the following fields and the callbacks
	client               *adminclient.Client
	doneCount, stepCount int
}

// NewOperator learns the current layouts from the nodes, for which the client's cluster may be outdated.
func NewOperator(ctx context.Context, client *adminclient.Client, options Options) (*Operator, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	discovered, err := client.DiscoverInitializedClient(ctx)
	if err != nil {
		return nil, err
	}
	o := &Operator{options: options, client: discardFileLayouts(discovered, client.GetCluster())}
	o.store, _ = adminclient.NewDocumentStore(o.client) // It fails only without a document.
	if options.OnChange != nil && discovered.GetCluster() != client.GetCluster() {
		options.OnChange(o.client.GetCluster())
	}
	o.refreshLayouts(ctx)
	return o, context.Cause(ctx)
}

// discardFileLayouts returns client with the layouts of its document instead of those that are only in file, which may be edited
// or from before a recover. The file still supplies the addresses of a shard that has never changed.
func discardFileLayouts(client *adminclient.Client, file *topology.Cluster) *adminclient.Client {
	cluster, document, layouts := client.GetCluster(), client.GetDocument(), map[int]topology.Layout{}
	for shard := 0; document != nil && shard < min(file.ShardCount, cluster.ShardCount); shard++ {
		if revision := file.Revisions[shard]; revision.Number > 0 && revision == cluster.Revisions[shard] {
			layouts[shard] = *document.FindLayout(shard)
		}
	}
	return client.WithCluster(cluster.ReplaceLayouts(layouts))
}

// refreshLayouts asks the leaders, which alone are certain to know the newest layouts. A shard without one fails later, if it has to change.
func (o *Operator) refreshLayouts(ctx context.Context) {
	var shards sync.WaitGroup
	for shard := range o.GetCluster().ShardCount {
		shards.Go(func() {
			_ = o.waitForPendingEntries(ctx, shard)
			_, _ = o.findLeader(ctx, shard)
		})
	}
	shards.Wait()
}

// waitForPendingEntries waits until a leader of shard has applied what its log held at the call. That may
// include the last step of an interrupted command, which would take the revision of a new plan's first step.
func (o *Operator) waitForPendingEntries(ctx context.Context, shard int) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	var last raft.Position
	return adminclient.RetryUntilSuccess(ctx, func() error {
		leader, err := o.findLeader(ctx, shard)
		if err != nil {
			return err
		}
		status, err := o.getClient().GetStatus(ctx, leader)
		if err != nil {
			return err
		}
		if status.Replica.Term != last.Term {
			last = raft.Position{Term: status.Replica.Term, Index: status.Replica.LastIndex}
		}
		if status.Replica.AppliedIndex < last.Index {
			return fmt.Errorf("node %d has applied index %d of %d", leader.ID, status.Replica.AppliedIndex, last.Index)
		}
		return nil
	})
}

// GetCluster returns the cluster with the newest layouts that the operator has seen.
func (o *Operator) GetCluster() *topology.Cluster { return o.getClient().GetCluster() }

// NewPlan returns a plan for the current layouts that takes into account which nodes respond.
func (o *Operator) NewPlan(ctx context.Context) *Plan {
	client := o.getClient()
	getStatus := sync.OnceValue(func() adminclient.ClusterStatus { return client.GetClusterStatus(ctx) })
	plan := NewPlan(client.GetCluster())
	if document := client.GetDocument(); document != nil {
		plan.reserveResources(document)
		plan.reserveBoundPorts = newBoundPortReserver(ctx, plan, client)
	}
	plan.isRunning = func(node topology.Node) bool {
		return getStatus().Shards[node.Shard].Members[node.Replica].Status != nil
	}
	plan.isImpairedReplacement = func(node topology.Node) bool { return isImpairedReplacement(getStatus().Shards[node.Shard], node) }
	plan.getFormerVoterShards = func() map[raft.NodeID]int {
		shards := map[raft.NodeID]int{}
		for _, shard := range getStatus().Shards {
			for _, member := range shard.Members {
				if member.Status != nil {
					for _, id := range member.Status.Replica.FormerVoters {
						shards[id] = shard.Shard
					}
				}
			}
		}
		return shards
	}
	return plan
}

func (o *Operator) getClient() *adminclient.Client {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.client
}

func (o *Operator) mergeCluster(other *topology.Cluster) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if merged := o.client.GetCluster().MergeLayouts(other.ListChangedLayouts()...); merged != o.client.GetCluster() {
		o.client = o.client.WithCluster(merged)
		if o.options.OnChange != nil {
			o.options.OnChange(merged)
		}
	}
}

// findLeader also merges the leader's layout.
func (o *Operator) findLeader(ctx context.Context, shard int) (topology.Node, error) {
	client := o.getClient()
	leader, err := client.FindLeader(ctx, shard)
	if err != nil {
		return leader, err
	}
	cluster, err := client.FetchShard(ctx, leader)
	if err == nil {
		o.mergeCluster(cluster)
	}
	return leader, err
}

func (o *Operator) setStepCount(count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.doneCount, o.stepCount = 0, count
}

func (o *Operator) reportProgress(finishedCount, shard int, text string) {
	if o.onShardProgress != nil {
		o.onShardProgress(finishedCount, shard, text)
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.doneCount += finishedCount
	o.options.OnProgress(fmt.Sprintf("[%d/%d] shard %d: %s", o.doneCount, o.stepCount, shard, text))
}

// waitUntil repeats attempt until it succeeds or ctx is done, and reports why it is waiting.
func (o *Operator) waitUntil(ctx context.Context, shard int, goal string, attempt func() error) error {
	reportTime := time.Now()
	err := adminclient.RetryUntilSuccess(ctx, func() error {
		err := attempt()
		if err != nil && ctx.Err() == nil && time.Since(reportTime) >= waitReportInterval {
			reportTime = time.Now()
			o.reportProgress(0, shard, fmt.Sprintf("waiting for %s: %v", goal, err))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("shard %d: waiting for %s: %w", shard, goal, err)
	}
	return nil
}

// runLimited is adminclient.RunLimited with the limit Options.Parallelism.
func (o *Operator) runLimited(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	return adminclient.RunLimited(ctx, count, o.options.Parallelism, run)
}

// ApplyChange applies a new plan that fillPlan has completed. The last request of an interrupted run of
// the same command can take effect at any later time, and then requires another plan.
func (o *Operator) ApplyChange(ctx context.Context, fillPlan func(*Plan) error) error {
	for planCount := 1; ; planCount++ {
		if err := o.attemptChange(ctx, fillPlan); !errors.Is(err, errPlanOutdated) || planCount == maxPlanCount {
			return err
		}
		o.refreshLayouts(ctx)
	}
}

// ApplyPlan changes nothing if a shard that has to change has no leader, or would lose its quorum.
// Otherwise it stores the plan, and follows the reconciler.
func (o *Operator) ApplyPlan(ctx context.Context, plan *Plan) error {
	steps, err := plan.listSteps()
	if err != nil {
		return err
	}
	getListenHosts := sync.OnceValue(func() map[string]string { return o.fetchListenHosts(ctx) })
	if err := o.runLimited(ctx, len(steps), func(ctx context.Context, shard int) error {
		return o.checkSteps(ctx, shard, steps[shard], getListenHosts)
	}); err != nil {
		return fmt.Errorf("refused, and nothing was changed: %w", err)
	}
	if o.store == nil && o.openMissedStore(ctx) {
		return errPlanOutdated
	} else if o.store == nil {
		return fmt.Errorf("refused, and nothing was changed: %w", adminclient.ErrNoGroup)
	}
	if err := o.storePlan(ctx, plan, steps); err != nil {
		return err
	}
	// A drained node may have been elected since its drain. A concurrent plan may have retired its shard.
	return o.runLimited(ctx, min(len(steps), o.GetCluster().ShardCount), func(ctx context.Context, shard int) error {
		if len(steps[shard]) > 0 || !slices.ContainsFunc(plan.targets[shard].Nodes, func(node topology.Node) bool { return node.IsDrained }) {
			return nil
		}
		return o.returnLeadership(ctx, shard)
	})
}

func (o *Operator) checkSteps(ctx context.Context, shard int, steps []step, getListenHosts func() map[string]string) error {
	if len(steps) == 0 || canReplaceStartingShard(o.getClient().GetDocument(), shard) && !configuration.HasReached(o.GetCluster().GetLayout(shard), steps[len(steps)-1].layout) {
		return nil
	}
	listenHosts := getListenHosts()
	if err := retryUntilSettled(ctx, func() error {
		health, err := observeShard(ctx, o.getClient(), shard)
		if err != nil {
			return err
		}
		return o.preserveAddresses(ctx, health.getLeaderNode(), steps, listenHosts)
	}); err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	for _, next := range steps {
		if !next.changesVoters {
			continue
		}
		err := retryUntilSettled(ctx, func() error { return o.checkFutureQuorum(ctx, next.layout) })
		if err != nil {
			return fmt.Errorf("shard %d cannot %s: %w", shard, next.description, err)
		}
	}
	return nil
}

// checkFutureQuorum assumes that new nodes and learners will be available, because their promotion waits for that.
func (o *Operator) checkFutureQuorum(ctx context.Context, next topology.Layout) error {
	health, err := o.observeCurrentShard(ctx, next.Shard)
	if err != nil {
		return err
	}
	if err := checkQuorum(next, func(id raft.NodeID) error {
		if node := health.layout.FindNode(id); node == nil || node.IsLearner {
			return nil
		}
		return health.checkVoter(id)
	}); err != nil {
		return err
	}
	return o.verifyQuorum(ctx, health, health.newQuorumRequest(next, raft.None))
}

// retryUntilSettled repeats attempt for settleTimeout after its first failure. It cancels no attempt,
// because one may take longer than that with a slow leader.
func retryUntilSettled(ctx context.Context, attempt func() error) error {
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(settleTimeout) })
	return adminclient.RetryUntilSuccess(ctx, func() error {
		err := attempt()
		if err != nil && time.Now().After(getDeadline()) {
			return adminclient.MarkPermanent(err)
		}
		return err
	})
}

// prepareStep waits for the learner that next promotes. It returns next, or its reversedSteps if a quorum cannot rely on
// the replaced voter. A promotion beside that voter would enlarge the quorum, so the loss of the new node could stop the shard.
func (o *Operator) prepareStep(ctx context.Context, next step) ([]step, error) {
	// The new voter may lead at once. The second wait covers the writes made during the first.
	for pass := 0; next.promoted != nil && pass < 2; pass++ {
		if err := o.waitUntilCaughtUp(ctx, *next.promoted); err != nil {
			return nil, err
		}
	}
	selected := []step{next}
	if next.reversedSteps == nil {
		return selected, nil
	}
	err := o.waitUntil(ctx, next.layout.Shard, "a leader", func() error {
		health, err := o.observeCurrentShard(ctx, next.layout.Shard)
		if err == nil && health.checkVoter(next.promoted.Replaces) != nil {
			selected = next.reversedSteps
		}
		return err
	})
	return selected, err
}

// applyStep returns once the step is committed. The leader accepts each revision once, so repeating
// a request is harmless.
func (o *Operator) applyStep(ctx context.Context, next step) error {
	shard, revision := next.layout.Shard, next.layout.Revision.Number
	var committed topology.Layout
	err := o.waitUntil(ctx, shard, "the step \""+next.description+"\"", func() error {
		leader, err := o.findLeader(ctx, shard)
		if committed = o.GetCluster().GetLayout(shard); err != nil || committed.Revision.Number >= revision {
			return err
		}
		if next.changesVoters {
			if err := o.checkVoters(ctx, next.layout); err != nil {
				return err
			}
		}
		if err := o.getClient().ChangeLayout(ctx, leader, next.layout); err != nil {
			return err
		}
		return fmt.Errorf("revision %d is not committed", revision)
	})
	switch {
	case err != nil:
		return err
	case committed.Revision.Number != revision || !hasEqualPlacement(committed, next.layout):
		return fmt.Errorf("shard %d: %w", shard, ErrConcurrentChange)
	case !isEqual(committed, next.layout):
		return fmt.Errorf("shard %d: %w", shard, errPlanOutdated)
	}
	return nil
}

// checkVoters adds what the nodes report about themselves to the leader's own check.
func (o *Operator) checkVoters(ctx context.Context, next topology.Layout) error {
	health, err := observeShard(ctx, o.getClient(), next.Shard)
	if err != nil {
		return err
	}
	return health.checkVoters(next)
}

// returnLeadership waits until no drained node leads shard while another could, and for at most returnTimeout until the preferred one does.
func (o *Operator) returnLeadership(ctx context.Context, shard int) error {
	deadline := time.Now().Add(returnTimeout)
	return o.waitUntil(ctx, shard, "the leader to hand over", func() error {
		leader, err := o.findLeader(ctx, shard)
		preferred := o.GetCluster().GetPreferredLeader(shard)
		if err != nil || leader.ID == preferred {
			return err
		}
		err = o.getClient().ReturnLeadership(ctx, leader)
		if time.Now().Before(deadline) || leader.IsDrained && o.hasRunningCandidate(ctx, shard) {
			return errors.Join(fmt.Errorf("node %d still leads", leader.ID), err)
		}
		o.reportProgress(0, shard, fmt.Sprintf("node %d leads until node %d is caught up and stable", leader.ID, preferred))
		return nil
	})
}

// hasRunningCandidate reports whether a voter of shard that is not drained responds.
func (o *Operator) hasRunningCandidate(ctx context.Context, shard int) bool {
	return slices.ContainsFunc(o.GetCluster().GetShardNodes(shard), func(node topology.Node) bool {
		if !topology.CanLead(&node) {
			return false
		}
		_, err := o.getClient().GetStatus(ctx, node)
		return err == nil
	})
}
