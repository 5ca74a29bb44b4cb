package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

// PlanRestart stores a plan that has the effect of RestartMachines, and follows it. It first waits until the shards can do
// without the first machine, so that a command which cannot begin leaves no plan behind. A restart may be the repair
// of the configuration group, so without a leader of that it calls RestartMachines.
func (o *Operator) PlanRestart(ctx context.Context, names []string) error {
	if o.store == nil {
		if err := o.waitForFirstShard(ctx, names); err != nil {
			return err
		}
		if !o.openMissedStore(ctx) {
			return o.RestartMachines(ctx, names)
		}
	}
	if err := retryUntilSettled(ctx, func() error { return o.store.ConfirmDocument(ctx) }); err != nil {
		o.options.OnProgress("the configuration group has no leader, so the restart ends with this command")
		return o.RestartMachines(ctx, names)
	}
	if repeated := findRepeatedPlan(o.store.GetClient().GetDocument(), o.options.Command); repeated != nil {
		return reconciler.FollowPlan(ctx, o.store, repeated.ID, o.reportPlanLine)
	}
	nodes, err := o.listRestartedNodes(names)
	if err == nil {
		err = o.waitUntilDispensable(ctx, names[0])
	}
	if err != nil {
		return err
	}
	var id uint64
	if err := o.store.UpdateDocument(ctx, func(document *configuration.Document) error {
		plan := findRepeatedPlan(document, o.options.Command)
		if plan == nil {
			plan = document.AddPlan(configuration.Plan{
				Kind: configuration.KindRestart, Command: o.options.Command, Parallelism: o.options.Parallelism, Machines: names, StepCount: len(nodes),
			})
		}
		id = plan.ID
		return nil
	}); err != nil {
		return err
	}
	return reconciler.FollowPlan(ctx, o.store, id, o.reportPlanLine)
}

// waitForFirstShard waits for a leader in the shard of the first node that a restart of the named machines stops.
func (o *Operator) waitForFirstShard(ctx context.Context, names []string) error {
	nodes, err := o.listRestartedNodes(names)
	if err != nil || len(nodes) == 0 {
		return err
	}
	return o.waitUntil(ctx, nodes[0].Shard, fmt.Sprintf("a quorum without node %d", nodes[0].ID), func() error {
		_, err := o.findLeader(ctx, nodes[0].Shard)
		return err
	})
}

// waitUntilDispensable waits until the leaders permit a stop of each node of the named machine.
func (o *Operator) waitUntilDispensable(ctx context.Context, name string) error {
	nodes := o.GetCluster().GetMachineNodes(name)
	return o.runLimited(ctx, len(nodes), func(ctx context.Context, index int) error {
		health, err := o.reserveStop(ctx, nodes[index])
		if err == nil {
			o.releaseStop(ctx, health, nodes[index])
		} else if errors.Is(err, ErrConcurrentChange) {
			return nil
		}
		return err
	})
}

// executeRestart records each finished machine, because the restart of the group's nodes passes the plan to other reconcilers.
func executeRestart(ctx context.Context, run *reconciler.Run) error {
	planContext, cancel := run.CancelWhen(ctx, func(document *configuration.Document) bool {
		plan := run.FindPlan(document)
		return plan.IsCancelled || plan.HasEnded
	})
	defer cancel()
	err := restartRemainingMachines(planContext, run)
	switch {
	case planContext.Err() != nil:
		return ctx.Err()
	case errors.Is(err, errNoRedundancy), errors.Is(err, errGatewayFailed):
		return run.UpdatePlan(ctx, func(_ *configuration.Document, plan *configuration.Plan) { plan.Error = err.Error() })
	}
	return err
}

func restartRemainingMachines(ctx context.Context, run *reconciler.Run) error {
	for plan := run.GetPlan(); !plan.IsCancelled && !plan.HasEnded; plan = run.GetPlan() {
		o := newPlanOperator(ctx, run, run.GetClient())
		// Another plan may have retired a machine.
		isRetired := func(name string) bool { return len(o.GetCluster().GetMachineNodes(name)) == 0 }
		nodes, err := o.listRestartedNodes(slices.DeleteFunc(slices.Clone(plan.Machines), isRetired))
		if err != nil {
			return err
		}
		if plan.FinishedMachineCount >= len(plan.Machines) {
			return o.finishRestart(ctx, nodes)
		}
		if name := plan.Machines[plan.FinishedMachineCount]; !isRetired(name) {
			if err := o.restartPlannedMachine(ctx, run, plan, name); err != nil {
				return err
			}
		}
		if err := run.UpdatePlan(ctx, func(_ *configuration.Document, stored *configuration.Plan) {
			if stored.FinishedMachineCount == plan.FinishedMachineCount {
				stored.FinishedMachineCount, stored.GroupInstanceIDs = plan.FinishedMachineCount+1, nil
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// restartPlannedMachine first records the group's processes on that machine. Otherwise a node that leads again after
// its restart would be restarted by its own next reconciler, without end.
func (o *Operator) restartPlannedMachine(ctx context.Context, run *reconciler.Run, plan *configuration.Plan, name string) error {
	instanceIDs := plan.GroupInstanceIDs
	if len(instanceIDs) == 0 {
		instanceIDs = o.listGroupInstanceIDs(ctx, name)
		if err := run.UpdatePlan(ctx, func(_ *configuration.Document, stored *configuration.Plan) {
			if stored.FinishedMachineCount == plan.FinishedMachineCount && len(stored.GroupInstanceIDs) == 0 {
				stored.GroupInstanceIDs = instanceIDs
			}
		}); err != nil {
			return err
		}
	}
	return o.restartMachine(ctx, name, newRestartMark(plan.Machines), instanceIDs)
}
