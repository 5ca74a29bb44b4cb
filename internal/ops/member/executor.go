package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ListExecutors returns the executors of the plans that this package makes.
func ListExecutors() map[configuration.PlanKind]reconciler.Executor {
	return map[configuration.PlanKind]reconciler.Executor{
		configuration.KindMembers: ExecuteChanges, configuration.KindAttributes: ExecuteChanges, configuration.KindSettings: executeSettings,
		configuration.KindRestart: executeRestart,
	}
}

// newPlanOperator returns an operator that writes its progress into the plan of run.
func newPlanOperator(ctx context.Context, run *reconciler.Run, client *adminclient.Client) *Operator {
	isGroup := configuration.IsGroupNode(client.GetCluster().Nodes[0].ID)
	return &Operator{
		client:  client,
		options: Options{Parallelism: run.GetPlan().Parallelism, OnProgress: func(line string) { run.ReportProgress(ctx, 0, line) }},
		onShardProgress: func(finishedCount, shard int, text string) {
			if isGroup {
				shard = configuration.GroupShard
			}
			run.ReportProgress(ctx, finishedCount, configuration.FormatShard(shard)+": "+text)
		},
	}
}

// ExecuteChanges is the reconciler.Executor of a plan's Changes.
func ExecuteChanges(ctx context.Context, run *reconciler.Run) error {
	plan, o := run.GetPlan(), newPlanOperator(ctx, run, run.GetClient())
	listenHosts := o.fetchListenHosts(ctx)
	err := o.runLimited(ctx, len(plan.Changes), func(ctx context.Context, index int) error {
		return changeExecutor{run, plan.Changes[index].Shard, listenHosts}.executeChange(ctx)
	})
	// The retirement of shards can empty machines too.
	if err != nil || plan.Kind != configuration.KindMembers && plan.ShardCount >= plan.PreviousShardCount {
		return err
	}
	return planGroupChange(ctx, run)
}

// planGroupChange returns once the plan has the next change of the configuration group, or needs none.
func planGroupChange(ctx context.Context, run *reconciler.Run) error {
	for run.GetClient().GetDocument().PlanGroupChange(func(string) bool { return true }, run.GetPlan().BasePort) != nil {
		running := newPlanOperator(ctx, run, run.GetClient()).fetchListenHosts(ctx)
		if err := run.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
			addGroupChange(document, plan, func(machine string) bool {
				_, isRunning := running[machine]
				return isRunning
			})
		}); err != nil || !run.GetPlan().IsDeferred {
			return err
		}
		if !clock.SleepUntilDone(ctx, deferredPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// changeExecutor makes the steps of one shard, or of configuration.GroupShard.
type changeExecutor struct {
	run         *reconciler.Run
	shard       int
	listenHosts map[string]string
}

func (e changeExecutor) executeChange(ctx context.Context) error {
	for {
		client := e.run.GetClient()
		document := client.GetDocument()
		plan := e.run.FindPlan(document)
		if plan.FindChange(e.shard) == nil {
			return nil
		}
		// The timer of a node that stays may be left from a failure that has ended.
		if targets := plan.FindChange(e.shard).Targets; len(targets) > 0 && plan.IsHealing() && !plan.IsCancelled {
			client = client.WithFailedNodes(slices.DeleteFunc(slices.Clone(document.Healing.Timers), func(timer configuration.FailureTimer) bool {
				return targets[0].FindNode(timer.Node) != nil
			}))
		}
		if e.shard == configuration.GroupShard {
			client = client.GetGroupClient()
		}
		stepContext, cancel := e.run.CancelWhen(ctx, func(next *configuration.Document) bool {
			nextPlan := e.run.FindPlan(next)
			return nextPlan.FindChange(e.shard) == nil || nextPlan.IsCancelled != plan.IsCancelled || next.FindLayout(e.shard).Revision != document.FindLayout(e.shard).Revision ||
				!hasEqualTargets(nextPlan.FindChange(e.shard), plan.FindChange(e.shard)) ||
				!slices.Equal(next.Machines, document.Machines) // The step was checked against their zones.
		})
		err := e.executeStep(stepContext, newPlanOperator(ctx, e.run, client), document)
		isObsolete := stepContext.Err() != nil && ctx.Err() == nil
		if cancel(); err != nil && !isObsolete {
			return err
		}
	}
}

// hasEqualTargets is false once self-healing has replaced the targets of a change.
func hasEqualTargets(a, b *configuration.Change) bool {
	return slices.EqualFunc(a.Targets, b.Targets, func(a, b topology.Layout) bool { return slices.Equal(a.Nodes, b.Nodes) })
}

func (e changeExecutor) executeStep(ctx context.Context, o *Operator, document *configuration.Document) error {
	if checkPlannedZones(document, e.run.FindPlan(document), e.shard) != nil {
		return e.run.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
			if err := checkPlannedZones(document, plan, e.shard); err != nil {
				plan.AddProgress(0, fmt.Sprintf("cancelled, because the zones have changed: %v", err))
				document.CancelPlan(plan)
			}
		})
	}
	next, found := computeNextStep(document, e.run.FindPlan(document), e.shard, func(node topology.Node) bool {
		_, err := o.getClient().GetStatus(ctx, node)
		return err == nil && !isImpairedReplacement(o.getClient().GetShardStatus(ctx, node.Shard), node)
	})
	recorded := document.FindLayout(e.shard)
	if !found {
		if plan := e.run.FindPlan(document); e.shard != configuration.GroupShard && (plan.Kind == configuration.KindMembers || plan.DrainedMachine != "") {
			if err := o.returnLeadership(ctx, e.shard); err != nil {
				return err
			}
		}
		return e.run.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
			finishChange(document, plan, e.shard)
		})
	}
	leader, committed, err := o.fetchCommittedLayout(ctx, recorded.Shard)
	if err == nil && committed.Revision.Number <= recorded.Revision.Number {
		var selected []step
		if selected, err = o.prepareStep(ctx, next); err == nil {
			next = undoRiskyReplacement(e.run.FindPlan(document), *recorded, selected[0])
			err = o.preserveAddresses(ctx, leader, []step{next}, e.listenHosts)
		}
		if err == nil {
			err = o.applyStep(ctx, next)
		}
		if err == nil || errors.Is(err, ErrConcurrentChange) {
			_, committed, err = o.fetchCommittedLayout(ctx, recorded.Shard)
		}
	}
	if err != nil {
		return err
	}
	if committed.Revision.Number <= recorded.Revision.Number {
		return fmt.Errorf("%s: the log of its leader does not show revision %d yet", configuration.FormatShard(e.shard), next.layout.Revision.Number)
	}
	return e.run.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
		recordStep(document, plan, e.shard, next, committed)
	})
}

// fetchCommittedLayout waits for a leader. The layout is zero if the shard has never changed.
func (o *Operator) fetchCommittedLayout(ctx context.Context, shard int) (leader topology.Node, layout topology.Layout, err error) {
	err = o.waitUntil(ctx, shard, "a leader", func() (err error) {
		if leader, err = o.getClient().FindLeader(ctx, shard); err != nil {
			return err
		}
		response, err := o.getClient().FetchDetails(ctx, leader)
		layout = *cmp.Or(response.Layout, &topology.Layout{})
		return err
	})
	return leader, layout, err
}
