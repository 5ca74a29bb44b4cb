// Package reshard makes and executes the plans that move slots and change the number of shards (docs/internals/slot-moves.md).
package reshard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// DefaultParallelism is the number of moves that run at one time.
const DefaultParallelism = 16

// Options apply to all plans.
type Options struct {
	// Command is that of configuration.Plan.
	Command     string
	Parallelism int
	OnProgress  func(line string)
}

// MoveSlots gives slots to the shard target, and follows the plan to its end.
func MoveSlots(ctx context.Context, store *adminclient.DocumentStore, slots slot.Set, target int, options Options) error {
	return submitPlan(ctx, store, options, func(document *configuration.Document, plan *configuration.Plan, _ survey) error {
		if document.FindShard(target) == nil {
			return fmt.Errorf("shard %d must be between 0 and %d; leasekv shard resize adds shards", target, len(document.Shards)-1)
		}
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

// planner fills in plan, and adds its new shards to document.
type planner func(document *configuration.Document, plan *configuration.Plan, observed survey) error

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
	return reconciler.FollowPlan(ctx, store, id, options.OnProgress)
}

// addPlan returns the ID of the plan that reaches the goal, or 0 if none is needed.
func addPlan(ctx context.Context, client *adminclient.Client, document *configuration.Document, options Options, fillPlan planner) (uint64, error) {
	if running := document.FindSlotPlan(); running != nil && running.Command == options.Command && !running.IsCancelled {
		return running.ID, nil
	} else if running != nil {
		return 0, fmt.Errorf("plan %d (%s) has not ended: wait for it, or end it with leasekv plan cancel %[1]d", running.ID, running.Command)
	}
	observed, err := surveyShards(ctx, client, document)
	if err != nil {
		return 0, err
	}
	plan := configuration.Plan{Kind: configuration.KindSlots, Command: options.Command, Parallelism: cmp.Or(options.Parallelism, DefaultParallelism)}
	if err := fillPlan(document, &plan, observed); err != nil {
		return 0, err
	}
	if plan.StepCount += len(plan.Moves); plan.StepCount == 0 {
		return 0, nil
	}
	if err := observed.checkMemory(document, plan.Moves); err != nil {
		return 0, err
	}
	document.LastMoveID = max(document.LastMoveID, configuration.AdoptionID)
	return document.AddPlan(plan).ID, nil
}
