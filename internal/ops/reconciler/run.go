package reconciler

import (
	"cmp"
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// Run is an Executor's access to its plan. It is safe for concurrent use.
type Run struct {
	PlanID     uint64
	reconciler *Reconciler
}

// GetClient returns a client with the newest document that the reconciler has seen, which may be outdated.
func (r *Run) GetClient() *adminclient.Client { return r.reconciler.Store.GetClient() }

// GetPlan returns the plan in the document of GetClient.
func (r *Run) GetPlan() *configuration.Plan { return r.FindPlan(r.GetClient().GetDocument()) }

// FindPlan returns the plan in document, or an ended one if document has dropped it.
func (r *Run) FindPlan(document *configuration.Document) *configuration.Plan {
	return cmp.Or(document.FindPlan(r.PlanID), &configuration.Plan{ID: r.PlanID, HasEnded: true, IsCancelled: true, Parallelism: 1})
}

// UpdatePlan returns nil once the group has stored the result of edit, or the plan has ended. It can call
// edit several times, also on a document that has the result of an earlier call.
func (r *Run) UpdatePlan(ctx context.Context, edit func(*configuration.Document, *configuration.Plan)) error {
	return r.reconciler.updateDocument(ctx, func(document *configuration.Document) {
		if plan := r.FindPlan(document); !plan.HasEnded {
			edit(document, plan)
		}
	})
}

// ReportProgress calls configuration.Plan.AddProgress. A failure loses only the line.
func (r *Run) ReportProgress(ctx context.Context, finishedCount int, text string) {
	_ = r.UpdatePlan(ctx, func(_ *configuration.Document, plan *configuration.Plan) { plan.AddProgress(finishedCount, text) })
}

// CancelWhen returns a context that ends once isObsolete accepts a document.
func (r *Run) CancelWhen(ctx context.Context, isObsolete func(*configuration.Document) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for document, changed := r.reconciler.Store.WatchDocument(); !isObsolete(document); document, changed = r.reconciler.Store.WatchDocument() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}
