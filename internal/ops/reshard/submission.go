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
	// IsDryRun only passes the plan to OnProgress.
	IsDryRun bool
	member.ShardPlacement
}

// Balance holds the constraints of ResizeCluster and RebalanceCluster.
type Balance struct {
	// KeptShards neither gain nor lose slots.
	KeptShards []int
	// KeepsLeaders changes no preferred leader. It is off because busy leaders may then share a machine. Turn it
	// on if they were placed on purpose (journal/slot-placement.md).
	KeepsLeaders bool
	// IgnoresUsage spreads the slots by their number. It is off because slots differ in size and load.
	// Turn it on in tests that must know which slots move (journal/slot-placement.md).
	IgnoresUsage bool
}

// Resize holds the goal of ResizeCluster.
type Resize struct {
	Balance
	ShardCount      int
	RetirementDelay time.Duration
}

// ResizeCluster spreads the size and the load over a number of shards. It follows the plan until only the retirement of emptied shards is left.
func ResizeCluster(ctx context.Context, store *adminclient.DocumentStore, goal Resize, options Options) error {
	if goal.ShardCount < 1 || goal.ShardCount > MaxShardCount {
		return fmt.Errorf("shard count %d must be between 1 and %d", goal.ShardCount, MaxShardCount)
	}
	if goal.RetirementDelay < 0 {
		return fmt.Errorf("retirement delay %v must not be negative", goal.RetirementDelay)
	}
	return goal.balanceCluster(ctx, store, options, false, func(d *draft) error {
		d.plan.ShardCount, d.plan.RetirementDelay = goal.ShardCount, goal.RetirementDelay
		return d.addShards(goal.ShardCount)
	})
}

// RebalanceCluster is ResizeCluster for the present number of shards. It moves no slot for a small gain.
func RebalanceCluster(ctx context.Context, store *adminclient.DocumentStore, goal Balance, options Options) error {
	return goal.balanceCluster(ctx, store, options, true, func(*draft) error { return nil })
}

// balanceCluster moves the slots, and then the preferred leaders.
func (b Balance) balanceCluster(ctx context.Context, store *adminclient.DocumentStore, options Options, needsImprovement bool, setShardCount func(*draft) error) error {
	d, err := submitPlan(ctx, store, options, func(d *draft) (err error) {
		if err := setShardCount(d); err != nil {
			return err
		}
		usages := d.usages
		if b.IgnoresUsage {
			usages = new(adminclient.SlotUsages)
		}
		isolated := slices.DeleteFunc(slot.ListShards(len(d.document.Shards)), func(shard int) bool { return !IsIsolated(d.document, shard) })
		d.plan.Moves, err = planMoves(ListOwnedSlots(d.document), usages, balanceGoal{d.plan.ShardCount, b.KeptShards, isolated, needsImprovement})
		return err
	})
	if err != nil || b.KeepsLeaders || d.usages == nil {
		return err
	}
	changes := d.describeLeaderChanges(store.GetClient().GetCluster().LeaderZone)
	if options.IsDryRun || len(changes) == 0 {
		for _, line := range changes {
			options.OnProgress(line)
		}
		return nil
	}
	operator, err := member.NewOperator(ctx, store.GetClient(), member.Options{Parallelism: member.DefaultParallelism, Command: options.Command + ": leaders", OnProgress: options.OnProgress})
	if err == nil {
		err = operator.ApplyChange(ctx, func(plan *member.Plan) error { return plan.SpreadLeaderLoad(d.listFinalLoads()) })
	}
	if err != nil {
		return fmt.Errorf("the slots are in place, but the leaders are not spread: %w", err)
	}
	return nil
}

// MoveSlots gives slots to the shard target, which may be the next new one, and follows the plan to its end.
func MoveSlots(ctx context.Context, store *adminclient.DocumentStore, slots slot.Set, target int, options Options) error {
	_, err := submitPlan(ctx, store, options, func(d *draft) error {
		if count := len(d.document.Shards); target < 0 || target > count {
			return fmt.Errorf("shard %d must be between 0 and %d, or %d for a new shard", target, count-1, count)
		}
		if err := d.addShards(target + 1); err != nil {
			return err
		}
		d.plan.ShardCount = max(d.plan.ShardCount, target+1)
		for source, shard := range d.document.Shards {
			if source != target {
				d.plan.Moves = appendMoves(d.plan.Moves, source, target, shard.Slots.ComputeIntersection(slots))
			}
		}
		recordIsolation(d.document, slots, target)
		return nil
	})
	return err
}

// appendMoves adds as many moves as the ranges of slots need.
func appendMoves(moves []configuration.Move, source, target int, slots slot.Set) []configuration.Move {
	for part := range slices.Chunk(slots, kv.MaxMoveRangeCount) {
		moves = append(moves, configuration.Move{Plan: mover.Plan{Slots: part, TargetShard: target}, SourceShard: source})
	}
	return moves
}

// submitPlan stores the plan that fillPlan completes, and follows it.
func submitPlan(ctx context.Context, store *adminclient.DocumentStore, options Options, fillPlan func(*draft) error) (d *draft, err error) {
	var id uint64
	edit := func(document *configuration.Document) (err error) {
		d = &draft{document: document}
		if id, err = d.addPlan(ctx, store.GetClient(), options, fillPlan); err != nil {
			return fmt.Errorf("refused, and nothing was changed: %w", err)
		}
		return nil
	}
	if options.IsDryRun {
		options.Command = "a dry run" // It must not follow a running plan.
		if err := edit(store.GetClient().GetDocument().Clone()); err != nil {
			return nil, err
		}
		for _, line := range d.describeMoves() {
			options.OnProgress(line)
		}
		return d, nil
	}
	if err := store.UpdateDocument(ctx, edit); err != nil || id == 0 {
		return d, err
	}
	err = reconciler.FollowPlan(ctx, store, id, options.OnProgress)
	if plan := store.GetClient().GetDocument().FindPlan(id); err == nil && plan != nil && plan.Error != "" {
		return nil, fmt.Errorf("plan %d %w: %s", id, reconciler.ErrAbandoned, plan.Error)
	}
	return d, err
}

// addPlan returns the ID of the plan that reaches the goal, or 0 if none is needed.
func (d *draft) addPlan(ctx context.Context, client *adminclient.Client, options Options, fillPlan func(*draft) error) (uint64, error) {
	document, plan := d.document, &d.plan
	*plan = configuration.Plan{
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
	d.usages = observed.usages
	d.addShards = func(shardCount int) error {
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
	}
	if err := fillPlan(d); err != nil {
		return 0, err
	}
	if plan.StepCount = countSteps(document, plan); plan.StepCount == 0 {
		return 0, nil
	}
	if err := cmp.Or(observed.checkReleases(plan.Moves), observed.checkMemory(document, plan.Moves)); err != nil {
		return 0, err
	}
	document.LastMoveID = max(document.LastMoveID, configuration.AdoptionID)
	return document.AddPlan(*plan).ID, nil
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
