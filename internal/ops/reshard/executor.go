package reshard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	pollInterval = 100 * time.Millisecond
	// progressInterval separates the lines about one step that lasts.
	progressInterval = 10 * time.Second
)

// executor continues a plan of configuration.KindSlots from the document and the shards' slot tables.
type executor struct{ *reconciler.Run }

// ExecutePlan is the reconciler.Executor of configuration.KindSlots.
func ExecutePlan(ctx context.Context, run *reconciler.Run) error {
	e := executor{run}
	for _, phase := range []func(context.Context) error{e.adoptTables, e.runMoves, e.waitForPurges, e.retireShards} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return nil
}

// retryStep repeats attempt until it succeeds or ctx is done, and writes a lasting failure into the plan.
func (e executor) retryStep(ctx context.Context, subject string, attempt func() error) error {
	for reportTime := time.Now(); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if !clock.SleepUntilDone(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		if time.Since(reportTime) >= progressInterval {
			e.ReportProgress(ctx, 0, fmt.Sprintf("%s: %v", subject, err))
			reportTime = time.Now()
		}
	}
}

// retryForShards calls retryStep for the first shardCount shards. A cancellation of the plan ends it without an error.
func (e executor) retryForShards(ctx context.Context, shardCount int, attempt func(ctx context.Context, client *adminclient.Client, shard int) error) error {
	return adminclient.RunLimited(ctx, shardCount, shardCount, func(ctx context.Context, shard int) error {
		return e.retryStep(ctx, configuration.FormatShard(shard), func() error {
			if client := e.GetClient(); e.isActive(client.GetDocument()) && client.GetDocument().FindShard(shard) != nil {
				return attempt(ctx, client, shard)
			}
			return nil
		})
	})
}

func (e executor) isActive(document *configuration.Document) bool {
	plan := e.FindPlan(document)
	return !plan.IsCancelled && !plan.HasEnded
}

// adoptTables gives every shard a slot table before the first move, so that none relies on a slot map that may be outdated.
func (e executor) adoptTables(ctx context.Context) error {
	return e.retryForShards(ctx, e.GetClient().GetCluster().ShardCount, e.adoptTable)
}

func (e executor) adoptTable(ctx context.Context, client *adminclient.Client, shard int) error {
	recorded, link := client.GetDocument().Shards[shard], client.ConnectShard(ctx, shard)
	if recorded.SlotVersion > 0 {
		return nil
	}
	if recorded.IsStarting() {
		if err := e.foundShard(ctx, shard); err != nil {
			return err
		}
	}
	report, err := link.ReadReport()
	_, leader := link.GetLastReport()
	if err == nil && len(report.Runs) == 0 {
		if _, err = client.OfferDocument(ctx, []topology.Node{leader}, client.GetDocument()); err == nil {
			_, err = link.ProposeStep(kv.MoveStep{Kind: kv.StepAdopt, ID: configuration.AdoptionID, Epoch: report.Term.GetEpoch(), Slots: recorded.Slots})
		}
	}
	if err != nil {
		return err
	}
	if report, _ = link.GetLastReport(); len(report.Runs) == 0 {
		return errors.New("the leader has not created the slot table")
	}
	err = e.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
		if current := document.FindShard(shard); current != nil && current.SlotVersion == 0 && report.Epoch >= current.FoundingEpoch && current.Layout.FindNode(leader.ID) != nil {
			if current.IsStarting() {
				plan.AddProgress(1, fmt.Sprintf("started shard %d", shard))
			}
			document.RecordClaims(report.BuildClaim(shard))
		}
	})
	if current := e.GetClient().GetDocument().FindShard(shard); err == nil && current != nil && current.SlotVersion == 0 {
		return errors.New("another attempt to start the shard has replaced this one")
	}
	return err
}

// waitForPurges lets the plan end when the sources have freed their memory, and their counts of keys are exact again.
func (e executor) waitForPurges(ctx context.Context) error {
	return e.retryForShards(ctx, e.GetClient().GetCluster().ShardCount, func(ctx context.Context, client *adminclient.Client, shard int) error {
		report, err := client.ConnectShard(ctx, shard).ReadReport()
		if purged := report.ListSlots(kv.SlotPurging); len(purged) > 0 {
			return fmt.Errorf("deleting its copy of %d slots", purged.CountSlots())
		}
		return err
	})
}
