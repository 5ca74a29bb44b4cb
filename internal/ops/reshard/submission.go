// Package reshard makes and executes the plans that move slots and change the number of shards (docs/internals/slot-moves.md).
package reshard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// DefaultParallelism is the number of moves that run at one time.
const DefaultParallelism = 16

// MaxShardCount keeps the configuration document within its limit.
const MaxShardCount = 1024

// Options apply to all plans.
type Options struct {
	// Command is that of configuration.Plan.
	Command     string
	Parallelism int
	OnProgress  func(line string)
	member.ShardPlacement
}

// Resize holds the goal of ResizeCluster.
type Resize struct {
	ShardCount int
	// KeptShards neither gain nor lose slots.
	KeptShards      []int
	RetirementDelay time.Duration
}

// ResizeCluster spreads the slots evenly over a number of shards. It follows the plan until only the retirement of emptied shards is left.
func ResizeCluster(ctx context.Context, store *adminclient.DocumentStore, goal Resize, options Options) error {
	if goal.ShardCount < 1 || goal.ShardCount > MaxShardCount {
		return fmt.Errorf("shard count %d must be between 1 and %d", goal.ShardCount, MaxShardCount)
	}
	if goal.RetirementDelay < 0 {
		return fmt.Errorf("retirement delay %v must not be negative", goal.RetirementDelay)
	}
	return submitPlan(ctx, store, options, func(document *configuration.Document, plan *configuration.Plan, addShards func(int) error) (err error) {
		if err := addShards(goal.ShardCount); err != nil {
			return err
		}
		var owned []slot.Set
		for _, shard := range document.Shards {
			owned = append(owned, shard.Slots)
		}
		plan.ShardCount, plan.RetirementDelay = goal.ShardCount, goal.RetirementDelay
		plan.Moves, err = planMoves(owned, &adminclient.SlotUsages{}, balanceGoal{shardCount: goal.ShardCount, keptShards: goal.KeptShards})
		return err
	})
}

// MoveSlots gives slots to the shard target, which may be the next new one, and follows the plan to its end.
func MoveSlots(ctx context.Context, store *adminclient.DocumentStore, slots slot.Set, target int, options Options) error {
	return submitPlan(ctx, store, options, func(document *configuration.Document, plan *configuration.Plan, addShards func(int) error) error {
		if target < 0 || target > len(document.Shards) {
			return fmt.Errorf("shard %d must be between 0 and %d, or %d for a new shard", target, len(document.Shards)-1, len(document.Shards))
		}
		if err := addShards(target + 1); err != nil {
			return err
		}
		plan.ShardCount = max(plan.ShardCount, target+1)
		for source, shard := range document.Shards {
			if source != target {
				plan.Moves = appendMoves(plan.Moves, source, target, shard.Slots.ComputeIntersection(slots))
			}
		}
		return nil
	})
}

// appendMoves adds as many moves as the ranges of slots need.
func appendMoves(moves []configuration.Move, source, target int, slots slot.Set) []configuration.Move {
	for part := range slices.Chunk(slots, kv.MaxMoveRangeCount) {
		moves = append(moves, configuration.Move{Plan: mover.Plan{Slots: part, TargetShard: target}, SourceShard: source})
	}
	return moves
}

// planner fills in plan. addShards gives document at least that number of shards.
type planner func(document *configuration.Document, plan *configuration.Plan, addShards func(shardCount int) error) error

func submitPlan(ctx context.Context, store *adminclient.DocumentStore, options Options, fillPlan planner) error {
	var id uint64
	err := store.UpdateDocument(ctx, func(document *configuration.Document) (err error) {
		if id, err = addPlan(ctx, store.GetClient(), document, options, fillPlan); err != nil {
			return fmt.Errorf("refused, and nothing was changed: %w", err)
		}
		return nil
	})
	if err != nil || id == 0 {
		return err
	}
	err = reconciler.FollowPlan(ctx, store, id, options.OnProgress)
	if plan := store.GetClient().GetDocument().FindPlan(id); err == nil && plan != nil && plan.Error != "" {
		return fmt.Errorf("plan %d %w: %s", id, reconciler.ErrAbandoned, plan.Error)
	}
	return err
}

// addPlan returns the ID of the plan that reaches the goal, or 0 if none is needed.
func addPlan(ctx context.Context, client *adminclient.Client, document *configuration.Document, options Options, fillPlan planner) (uint64, error) {
	plan := configuration.Plan{
		Kind: configuration.KindSlots, Command: options.Command, Parallelism: cmp.Or(options.Parallelism, DefaultParallelism),
		ShardCount: len(document.Shards), PreviousShardCount: len(document.Shards),
	}
	switch running := document.FindSlotPlan(); {
	case running == nil:
	case running.Command == options.Command && !running.IsCancelled && (options.Command != "" || !running.IsDeferred):
		return running.ID, nil
	case running.IsDeferred && !running.IsCancelled:
		plan.ShardCount, plan.RetirementDelay = running.ShardCount, running.RetirementDelay
		running.AddProgress(0, "the next plan takes over the retirement")
		document.EndPlan(running)
	default:
		return 0, fmt.Errorf("plan %d (%s) has not ended: wait for it, or end it with leasekv plan cancel %[1]d", running.ID, running.Command)
	}
	observed, err := surveyShards(ctx, client, document)
	if err != nil {
		return 0, err
	}
	err = fillPlan(document, &plan, func(shardCount int) error {
		if shardCount <= len(document.Shards) {
			return nil
		}
		layouts, err := options.PlaceShards(ctx, client, shardCount)
		if err != nil {
			return err
		}
		for _, layout := range layouts {
			document.AddShard(layout)
		}
		return observed.checkHostMemory(client.GetCluster(), layouts)
	})
	if err != nil {
		return 0, err
	}
	if plan.StepCount = countSteps(document, &plan); plan.StepCount == 0 {
		return 0, nil
	}
	if err := cmp.Or(observed.checkFeatureVersions(plan.Moves), observed.checkMemory(document, plan.Moves)); err != nil {
		return 0, err
	}
	document.LastMoveID = max(document.LastMoveID, configuration.AdoptionID)
	return document.AddPlan(plan).ID, nil
}

func countSteps(document *configuration.Document, plan *configuration.Plan) int {
	stepCount := len(plan.Moves)
	for _, shard := range document.Shards {
		if shard.IsStarting() {
			stepCount++
		}
	}
	if plan.ShardCount < len(document.Shards) {
		stepCount++
	}
	return stepCount
}
