package reshard

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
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
	var lastEpoch raft.Epoch
	for shard := neededCount; shard < len(document.Shards); shard++ {
		report, _ := e.GetClient().ConnectShard(ctx, shard).ReadReport() // Without a leader, the epoch of the shard's last move stands.
		lastEpoch = max(lastEpoch, report.Term.GetEpoch())
	}
	return e.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
		if document.CountNeededShards(getMinShardCount(plan)) < len(document.Shards) {
			document.LastRetiredEpoch = max(document.LastRetiredEpoch, lastEpoch)
			document.RetireShards(getMinShardCount(plan))
			plan.AddProgress(1, "retired "+subject)
		}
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
