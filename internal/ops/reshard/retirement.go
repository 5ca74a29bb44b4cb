package reshard

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// DefaultRetirementDelay is about the time for which the feed of a shard at peak load retains a record.
const DefaultRetirementDelay = 10 * time.Minute

// getMinShardCount returns the number of shards that plan keeps even without slots.
func getMinShardCount(plan *configuration.Plan) int {
	if plan.IsCancelled {
		return plan.PreviousShardCount
	}
	return plan.ShardCount
}

// retireShards drops the last shards if they have no slots. Those that had some keep running
// for the plan's RetirementDelay first, so that consumers can read the end of their feeds.
func (e executor) retireShards(ctx context.Context) error {
	document := e.GetClient().GetDocument()
	plan := e.FindPlan(document)
	neededCount := document.CountNeededShards(getMinShardCount(plan))
	if neededCount == len(document.Shards) || plan.HasEnded {
		return nil
	}
	subject := fmt.Sprintf("shards %d to %d", neededCount, len(document.Shards)-1)
	if neededCount == len(document.Shards)-1 {
		subject = configuration.FormatShard(neededCount)
	}
	if !plan.IsCancelled && plan.RetirementDelay > 0 {
		if err := e.waitForConsumers(ctx, subject); err != nil {
			return err
		}
	}
	reports, err := e.fetchFinalReports(ctx, neededCount)
	if err != nil {
		return err
	}
	return e.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
		if document.CountNeededShards(getMinShardCount(plan)) > neededCount || len(document.Shards) == neededCount {
			return
		}
		for shard := neededCount; shard < len(document.Shards); shard++ {
			report, hasReported := reports[shard]
			if !document.Shards[shard].IsStarting() && (!hasReported || mayHoldOnlyCopy(report)) {
				plan.Error = fmt.Sprintf("did not retire %s, because shard %d has no leader, or holds slots that the configuration does not record: %s", subject, shard, reassignmentAdvice)
				plan.AddProgress(1, plan.Error)
				return
			}
			document.LastRetiredEpoch = max(document.LastRetiredEpoch, report.Term.GetEpoch())
		}
		for shard := neededCount; shard < len(document.Shards); shard++ {
			recordFeedEnd(document, shard, reports[shard].FeedEnd)
		}
		document.RetireShards(neededCount)
		plan.AddProgress(1, "retired "+subject)
	})
}

// mayHoldOnlyCopy is true for the remains of a move that a restore or recover has interrupted.
func mayHoldOnlyCopy(report adminapi.SlotReport) bool {
	return len(report.ListSlots(kv.SlotServed, kv.SlotImporting, kv.SlotReleased, kv.SlotDisabled)) > 0
}

// fetchFinalReports asks the shards from firstShard on, except the starting ones. It waits for their leaders unless the plan is cancelled.
func (e executor) fetchFinalReports(ctx context.Context, firstShard int) (map[int]adminapi.SlotReport, error) {
	reports := map[int]adminapi.SlotReport{}
	return reports, e.retryStep(ctx, "retirement", func() (failure error) {
		client := e.GetClient()
		for shard := firstShard; shard < client.GetCluster().ShardCount; shard++ {
			if client.GetCluster().IsShardStarting(shard) {
				continue
			}
			if report, err := client.ConnectShard(ctx, shard).ReadReport(); err == nil {
				reports[shard] = report
			} else if e.isActive(client.GetDocument()) {
				failure = err
			}
		}
		return failure
	})
}

// waitForConsumers also returns nil after a cancellation. A new reconciler waits for the whole delay again, so that no wall clock matters.
func (e executor) waitForConsumers(ctx context.Context, subject string) error {
	err := e.UpdatePlan(ctx, func(_ *configuration.Document, plan *configuration.Plan) {
		plan.IsDeferred = true
		plan.AddProgress(0, fmt.Sprintf("%s: no slots are left; the change feed stays readable until the retirement in %v", subject, plan.RetirementDelay))
	})
	if err != nil {
		return err
	}
	waitContext, cancel := e.CancelWhen(ctx, func(document *configuration.Document) bool { return !e.isActive(document) })
	defer cancel()
	clock.SleepUntilDone(waitContext, e.GetPlan().RetirementDelay)
	return context.Cause(ctx)
}

// recordFeedEnd keeps the stream of a retired shard, so that a consumer that lacks its last records gets an error.
func recordFeedEnd(document *configuration.Document, shard int, end kv.FeedID) {
	for len(document.FeedEnds) <= shard {
		document.FeedEnds = append(document.FeedEnds, kv.FeedBeginning)
	}
	if end.History != 0 {
		document.FeedEnds[shard] = end
	}
}
