// Package reconciler carries out the plans of the configuration document, and starts the configuration group. It holds
// no lock and no state of its own: every step is conditional in a shard's log, so several reconcilers are harmless.
package reconciler

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	retryInterval = time.Second
	// observationInterval separates the queries that find the layouts which no plan has made, such as those of a recover.
	observationInterval = time.Second
)

// Executor carries out one plan. It must be able to continue from any state of the document. After it has returned nil, the
// plan ends unless it has changes left. Otherwise it is called again.
type Executor func(ctx context.Context, run *Run) error

// Reconciler runs an Executor for each plan.
type Reconciler struct {
	Store     *adminclient.DocumentStore
	Executors map[configuration.PlanKind]Executor
	Logger    *slog.Logger

	edits chan pendingEdit
}

type pendingEdit struct {
	edit   func(*configuration.Document)
	result chan error
}

// RunPlans returns once ctx is done. The caller passes new documents to Store.ObserveDocument.
func (r *Reconciler) RunPlans(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	r.edits = make(chan pendingEdit)
	goroutines.Go(func() { r.storeEdits(ctx) })
	goroutines.Go(func() { r.observeShards(ctx) })
	goroutines.Go(func() { r.observeAddresses(ctx) })
	for lastStartedID := uint64(0); ctx.Err() == nil; {
		document, changed := r.Store.WatchDocument()
		for _, plan := range document.ListRunningPlans() {
			// A reconciler of a later release executes the other kinds.
			if execute := r.Executors[plan.Kind]; plan.ID > lastStartedID && execute != nil {
				lastStartedID = plan.ID
				goroutines.Go(func() { r.runPlan(ctx, execute, &Run{reconciler: r, PlanID: plan.ID}) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (r *Reconciler) runPlan(ctx context.Context, execute Executor, run *Run) {
	for lastFailure := ""; ctx.Err() == nil && !run.GetPlan().HasEnded; {
		previous, kind := run.GetClient().GetDocument(), run.GetPlan().Kind
		callContext, cancel := run.CancelWhen(ctx, func(document *configuration.Document) bool {
			return kind != configuration.KindSlots && haveShardsChanged(previous, document)
		})
		err := execute(callContext, run)
		isObsolete := callContext.Err() != nil
		if cancel(); isObsolete {
			continue
		}
		if err == nil {
			err = run.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
				if len(plan.Changes) == 0 {
					document.EndPlan(plan)
				}
			})
		}
		if err != nil && ctx.Err() == nil {
			if err.Error() != lastFailure {
				lastFailure = err.Error()
				r.Logger.Warn("a plan is delayed", "plan", run.PlanID, "cause", err)
				run.ReportProgress(ctx, 0, "retrying: "+lastFailure)
			}
			clock.SleepUntilDone(ctx, retryInterval)
		}
	}
}

// haveShardsChanged reports whether a call that began with previous may wait in vain: for a shard that it takes to be
// starting, or for the nodes of one that another plan has retired. It may see a shard that was added after previous while that is starting.
func haveShardsChanged(previous, current *configuration.Document) bool {
	return !slices.EqualFunc(previous.Shards, current.Shards, func(a, b configuration.Shard) bool { return a.IsStarting() == b.IsStarting() })
}

// storeEdits puts the edits that arrive during one write into the next.
func (r *Reconciler) storeEdits(ctx context.Context) {
	for {
		var batch []pendingEdit
		select {
		case first := <-r.edits:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for isComplete := false; !isComplete; {
			select {
			case next := <-r.edits:
				batch = append(batch, next)
			default:
				isComplete = true
			}
		}
		err := r.Store.UpdateDocument(ctx, func(document *configuration.Document) error {
			for _, pending := range batch {
				pending.edit(document)
			}
			return nil
		})
		for _, pending := range batch {
			pending.result <- err
		}
	}
}

func (r *Reconciler) updateDocument(ctx context.Context, edit func(*configuration.Document)) error {
	pending := pendingEdit{edit, make(chan error, 1)}
	select {
	case r.edits <- pending:
		return <-pending.result
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *Reconciler) observeShards(ctx context.Context) {
	for index := rand.IntN(slot.Count); clock.SleepUntilDone(ctx, observationInterval); index++ {
		client := r.Store.GetClient()
		recorded := client.GetDocument().Shards[index%len(client.GetDocument().Shards)].Layout
		// The next pass over the shards repeats what fails.
		response, _ := client.FetchDetails(ctx, recorded.Nodes[rand.IntN(len(recorded.Nodes))])
		// A restore restarts the nodes of its fenced shards by itself.
		if response.NeedsRestart && client.GetShardStatus(ctx, recorded.Shard).IsServing {
			_ = r.updateDocument(ctx, (*configuration.Document).AddMissingSettingsPlan)
		}
		if layout := response.Layout; layout != nil && layout.Revision.Number > recorded.Revision.Number {
			_ = r.updateDocument(ctx, func(document *configuration.Document) {
				// A plan records its own steps, with their progress.
				if !slices.ContainsFunc(document.Plans, func(plan configuration.Plan) bool { return plan.FindChange(layout.Shard) != nil }) {
					document.RecordLayout(layout.Shard, *layout)
				}
			})
		}
	}
}
