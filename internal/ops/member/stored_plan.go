package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

// attemptChange follows the running plan of the same command, or else applies a new one.
func (o *Operator) attemptChange(ctx context.Context, fillPlan func(*Plan) error) error {
	if o.store != nil {
		document, err := o.readDocument(ctx)
		if err != nil {
			return fmt.Errorf("refused, and nothing was changed: %w", err)
		}
		if repeated := findRepeatedPlan(document, o.options.Command); repeated != nil {
			return o.followPlans(ctx, repeated.ID)
		}
	}
	plan := o.NewPlan(ctx)
	if err := fillPlan(plan); err != nil {
		return err
	}
	return o.ApplyPlan(ctx, plan)
}

// openMissedStore reports whether it has found a document that no node had returned to NewOperator, as in an outage.
// The caller has seen a leader, so a majority responds.
func (o *Operator) openMissedStore(ctx context.Context) bool {
	discovered, _ := o.getClient().DiscoverClient(ctx) // The caller's next step reports the nodes that do not respond.
	store, err := adminclient.NewDocumentStore(discovered)
	if err != nil {
		return false
	}
	o.store = store
	o.mergeDocument()
	return true
}

// readDocument returns the current document, after it has recorded the layouts that it lacks and the operator has seen.
func (o *Operator) readDocument(ctx context.Context) (*configuration.Document, error) {
	document, err := o.store.ReadDocument(ctx)
	if err == nil && hasNewerLayout(o.GetCluster(), document) {
		err = reconciler.RecordLayouts(ctx, o.store)
	}
	o.mergeDocument()
	return o.getClient().GetDocument(), err
}

// hasNewerLayout ignores the shards that only one of cluster and document has, as after a concurrent resize.
func hasNewerLayout(cluster *topology.Cluster, document *configuration.Document) bool {
	return slices.ContainsFunc(document.Shards[:min(len(document.Shards), cluster.ShardCount)], func(shard configuration.Shard) bool {
		return shard.Layout.Revision.Number < cluster.Revisions[shard.Layout.Shard].Number
	})
}

func (o *Operator) mergeDocument() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous, document := o.client, o.store.GetClient().GetDocument()
	if document == previous.GetDocument() {
		return
	}
	o.client, _ = previous.WithDocument(document) // The store has applied it to the same cluster.
	if o.options.OnChange != nil && !slices.Equal(o.client.GetCluster().Revisions, previous.GetCluster().Revisions) {
		o.options.OnChange(o.client.GetCluster())
	}
}

// storePlan hands the checked plan to the reconciler, and follows it.
func (o *Operator) storePlan(ctx context.Context, plan *Plan, steps [][]step) error {
	var ids []uint64
	err := o.store.UpdateDocument(ctx, func(document *configuration.Document) (err error) {
		ids, err = plan.addToDocument(document, steps, configuration.Plan{Command: o.options.Command, Parallelism: o.options.Parallelism})
		return err
	})
	if err != nil {
		return err
	}
	return o.followPlans(ctx, ids...)
}

func (o *Operator) followPlans(ctx context.Context, ids ...uint64) error {
	defer o.mergeDocument()
	for _, id := range ids {
		if err := reconciler.FollowPlan(ctx, o.store, id, o.reportPlanLine); errors.Is(err, reconciler.ErrCancelled) {
			return fmt.Errorf("%w: %w", err, ErrConcurrentChange)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (o *Operator) reportPlanLine(line string) {
	o.mergeDocument()
	o.options.OnProgress(line)
}

// CancelChanges cancels the plans that change members, and then removes the remaining learners.
func (o *Operator) CancelChanges(ctx context.Context, preparePlan func(*Plan)) error {
	if o.store != nil {
		if err := reconciler.CancelPlans(ctx, o.store, func(plan *configuration.Plan) bool { return plan.Kind == configuration.KindMembers }, o.reportPlanLine); err != nil {
			return err
		}
	}
	return o.ApplyChange(ctx, func(plan *Plan) error {
		preparePlan(plan)
		plan.CancelChanges()
		return nil
	})
}
