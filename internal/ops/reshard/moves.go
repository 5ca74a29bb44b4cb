package reshard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// maxFailureCount is the number of cancelled attempts after which a plan gives up a move.
	maxFailureCount = 10
	offerInterval   = 2 * time.Second
	// planCopyDuration is the time that the copies of a plan may take in all while they yield to clients.
	planCopyDuration = time.Minute
)

// runMoves returns nil once the plan has no moves left. A shard takes part in one at a time.
func (e executor) runMoves(ctx context.Context) (err error) {
	type result struct {
		move configuration.Move
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isBusy, firstPlan := make(chan result), map[int]bool{}, e.GetPlan()
	for runningCount := 0; ; runningCount-- {
		plan := e.GetPlan()
		// The attempts of an earlier reconciler come first.
		for _, move := range slices.SortedStableFunc(slices.Values(plan.Moves), func(a, b configuration.Move) int { return cmp.Compare(b.ID, a.ID) }) {
			if err == nil && runningCount < plan.Parallelism && !isBusy[move.SourceShard] && !isBusy[move.TargetShard] {
				isBusy[move.SourceShard], isBusy[move.TargetShard] = true, true
				runningCount++
				go func() { results <- result{move, e.runAttempt(ctx, move, computeCopyDuration(firstPlan, &move))} }()
			}
		}
		if runningCount == 0 {
			return err
		}
		ended := <-results
		isBusy[ended.move.SourceShard], isBusy[ended.move.TargetShard] = false, false
		if err = cmp.Or(err, ended.err); err != nil {
			cancel()
		}
	}
}

// computeCopyDuration returns the share of move in planCopyDuration, by its slots among those of its longest queue.
func computeCopyDuration(plan *configuration.Plan, move *configuration.Move) time.Duration {
	var totalCount, sourceCount, targetCount int
	for _, other := range plan.Moves {
		slotCount := other.Slots.CountSlots()
		if totalCount += slotCount; other.InvolvesShard(move.SourceShard) {
			sourceCount += slotCount
		}
		if other.InvolvesShard(move.TargetShard) {
			targetCount += slotCount
		}
	}
	slotCount := move.Slots.CountSlots()
	return planCopyDuration * time.Duration(slotCount) / time.Duration(max(totalCount/plan.Parallelism, sourceCount, targetCount, slotCount))
}

func (e executor) runAttempt(ctx context.Context, planned configuration.Move, copyDuration time.Duration) error {
	if planned.ID != 0 {
		copyDuration = 0 // The attempt may run on a node of release 0.5.0.
	}
	if err := e.retryStep(ctx, planned.String(), func() error { return e.recordAttempt(ctx, &planned) }); err != nil {
		return err
	}
	move := e.GetPlan().FindSameMove(&planned)
	if move == nil || move.ID == 0 {
		return nil
	}
	a := attempt{executor: e, move: move, copyDuration: copyDuration, startTime: time.Now()}
	if err := e.retryStep(ctx, move.String(), func() error { return a.pollMover(ctx) }); err != nil {
		return err
	}
	return e.UpdatePlan(ctx, a.recordOutcome)
}

// recordAttempt gives planned an ID, once its target has purged any earlier copy of the slots.
func (e executor) recordAttempt(ctx context.Context, planned *configuration.Move) error {
	client := e.GetClient()
	if move := e.FindPlan(client.GetDocument()).FindSameMove(planned); move == nil || move.ID != 0 {
		return nil
	}
	source, sourceErr := client.ConnectShard(ctx, planned.SourceShard).ReadReport()
	target, targetErr := client.ConnectShard(ctx, planned.TargetShard).ReadReport()
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	if version := min(source.FeatureVersion, target.FeatureVersion); version < raft.FeatureVersionMoveTail {
		return fmt.Errorf("a move needs feature version %d on both shards: all of their nodes must run this release, and respond", raft.FeatureVersionMoveTail)
	}
	if target.ListSlots(kv.SlotPurging).Intersects(planned.Slots) {
		return errors.New("the target is deleting an earlier copy")
	}
	if source.Move.Phase != kv.PhaseIdle || target.Move.Phase != kv.PhaseIdle {
		return fmt.Errorf("a shard is still in move %d", max(source.Move.ID, target.Move.ID))
	}
	return e.UpdatePlan(ctx, func(document *configuration.Document, plan *configuration.Plan) {
		switch move := plan.FindSameMove(planned); {
		case move == nil || move.ID != 0 || !plan.CanStartMove(move):
		case !source.CanBegin(move.Slots, kv.SlotServed) || !target.CanBegin(move.Slots, kv.SlotAbsent):
			abandonMove(plan, *move, "a restore or recover has changed the slots of a shard")
		default:
			document.LastMoveID = max(document.LastMoveID, source.HighestID, target.HighestID)
			move.ID, move.SourceEpoch, move.TargetEpoch = document.DrawMoveID(), source.Epoch, target.Epoch
		}
	})
}

func abandonMove(plan *configuration.Plan, move configuration.Move, cause string) {
	plan.Error = fmt.Sprintf("did not move %v: %s", &move, cause)
	plan.AddProgress(1, plan.Error)
	plan.RemoveMove(move)
}

// attempt follows the mover of one ID.
type attempt struct {
	executor
	move         *configuration.Move
	startTime    time.Time
	copyDuration time.Duration
	// offerTime is when the nodes were last sent a document with the move, without which they refuse to begin it.
	offerTime time.Time
	// failedHostCount selects the host, together with the move.
	failedHostCount int
	progress        adminapi.MoveProgress
}

// pollMover returns nil once the attempt has an outcome, and otherwise describes its progress.
func (a *attempt) pollMover(ctx context.Context) error {
	client := a.GetClient()
	plan, request := a.FindPlan(client.GetDocument()), adminapi.MoveRequest{ID: a.move.ID, MaxCopyDuration: a.copyDuration}
	if plan.FindMove(a.move.ID) == nil {
		return nil
	}
	if plan.IsCancelled {
		request.CancellationCause = "the plan was cancelled"
	}
	if a.offerTime.IsZero() || a.progress.Cause != "" && time.Since(a.offerTime) >= offerInterval {
		a.informNodes(ctx, client)
	}
	host := selectHost(client.GetCluster().GetLayout(a.move.SourceShard), a.move.FailureCount+a.failedHostCount)
	progress, err := client.RunMove(ctx, host, request)
	if err != nil {
		a.failedHostCount++
		a.progress.Cause = err.Error()
		return adminclient.AnnotateError(host, err)
	}
	if a.progress = progress; progress.Outcome == mover.OutcomePending {
		return errors.New(strings.TrimSuffix(fmt.Sprintf("copied %.1f MiB; %s", float64(progress.CopiedSize)/mebibyte, progress.Cause), "; "))
	}
	return nil
}

func (a *attempt) informNodes(ctx context.Context, client *adminclient.Client) {
	nodes := slices.Concat(client.GetCluster().GetShardNodes(a.move.SourceShard), client.GetCluster().GetShardNodes(a.move.TargetShard))
	_, _ = client.OfferDocument(ctx, nodes, client.GetDocument()) // A node that needs it and lacks it causes another offer.
	a.offerTime = time.Now()
}

// selectHost begins with a follower, whose scan delays no read. It alternates with the preferred
// leader, which has the newest feed records of a shard whose followers lag.
func selectHost(layout topology.Layout, failureCount int) topology.Node {
	leaderIndex := slices.IndexFunc(layout.Nodes, func(node topology.Node) bool { return node.ID == layout.PreferredLeader })
	if failureCount%2 == 1 || len(layout.Nodes) == 1 {
		return layout.Nodes[leaderIndex]
	}
	return layout.Nodes[(leaderIndex+1+failureCount/2%(len(layout.Nodes)-1))%len(layout.Nodes)]
}

func (a *attempt) recordOutcome(document *configuration.Document, plan *configuration.Plan) {
	move, progress := plan.FindMove(a.move.ID), a.progress
	switch {
	case move == nil || progress.Outcome == mover.OutcomePending:
	case progress.Outcome == mover.OutcomeMoved:
		document.RecordMove(move)
		line := fmt.Sprintf("moved %v: %.1f MiB in %.1f s", move, float64(progress.CopiedSize)/mebibyte, time.Since(a.startTime).Seconds())
		if progress.Pause > 0 {
			line += fmt.Sprintf(", paused for %.0f ms", progress.Pause.Seconds()*1000)
		}
		plan.AddProgress(1, line)
		plan.RemoveMove(*move)
	case progress.Outcome == mover.OutcomeInterrupted:
		abandonMove(plan, *move, "a restore or recover has interrupted it")
		plan.DropWaitingMoves()
	case plan.IsCancelled || progress.LacksMemory || move.FailureCount+1 >= maxFailureCount:
		abandonMove(plan, *move, progress.Cause)
	default:
		plan.AddProgress(0, fmt.Sprintf("%v: starting again: %s", move, progress.Cause))
		move.ID = 0
		move.FailureCount++
	}
}
