package reshard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// leaderTimeoutCount is the wait of a reassignment for the leaders of all shards, in election timeouts.
const leaderTimeoutCount = 3

// FindReassignmentCause returns why the slots need ReassignSlots, or "". It modifies nothing. While it finds no cause,
// it waits for those shards without a leader that may have one, and fails if such a shard remains.
func FindReassignmentCause(ctx context.Context, client *adminclient.Client) (cause string, err error) {
	err = retryDuringElections(ctx, client, func() error {
		s := surveySlots(ctx, client)
		if client, cause = s.client, s.describeReassignmentCause(); cause == "" && s.mayHideCause() {
			return s.leaderErr
		}
		return nil
	})
	return cause, err
}

// ReassignmentOptions configures ReassignSlots.
type ReassignmentOptions struct {
	// StartsEmpty lets a slot without a copy start empty. Otherwise it causes a *mover.MissingSlotsError.
	StartsEmpty bool
	// RemovedMachines are those that the operator has declared permanently down.
	RemovedMachines []string
	OnProgress      func(line string)
}

// ReassignSlots ends all moves, and gives each slot to its serving owner, or else to its newest copy. Unless that
// changes no owner, it needs the configuration group and a leader in every shard. It can be repeated after any error.
func ReassignSlots(ctx context.Context, client *adminclient.Client, options ReassignmentOptions) error {
	var s slotSurvey
	if err := retryDuringElections(ctx, client, func() (err error) {
		s = surveySlots(ctx, client)
		if client, err = s.checkSilentMachines(ctx, options.RemovedMachines); err != nil {
			return err
		}
		obstacle := s.leaderErr
		if obstacle == nil && s.store == nil && client.GetDocument() != nil {
			obstacle = adminclient.ErrGroupUnavailable
		}
		if err := s.checkRecordedSlots(options); obstacle != nil && err != nil {
			return fmt.Errorf("%w, and %w", err, obstacle)
		}
		return nil
	}); err != nil {
		return err
	}
	reassignment, err := s.planReassignment(ctx, options)
	if err != nil {
		return err
	}
	err = adminclient.RetryUntilSuccess(ctx, func() error {
		isComplete, err := reassignment.AdvanceReassignment()
		if _, isMissing := errors.AsType[*mover.MissingSlotsError](err); isMissing || errors.Is(err, mover.ErrSuperseded) {
			return adminclient.MarkPermanent(err)
		} else if err == nil && !isComplete {
			return errors.New("a shard has not applied its step")
		}
		return err
	})
	if err != nil || s.store == nil {
		return err
	}
	var claims []slot.Claim
	for shard, participant := range reassignment.Participants {
		status, err := participant.Shard.ReadStatus()
		if err != nil {
			return err
		}
		if s.reports[shard].IsLeader {
			claims = append(claims, status.BuildClaim(shard))
		}
	}
	return s.store.UpdateDocument(ctx, func(document *configuration.Document) error {
		document.RecordClaims(claims...)
		return nil
	})
}

// planReassignment returns a reassignment whose participants are indexed by shard.
func (s *slotSurvey) planReassignment(ctx context.Context, options ReassignmentOptions) (reassignment *mover.Reassignment, err error) {
	reassignment = &mover.Reassignment{}
	if reassignment.ID, err = s.drawReassignmentID(ctx, options); err != nil {
		return nil, err
	}
	cluster := s.client.GetCluster()
	slotMap := cluster.BuildSlotMap()
	for shard, report := range s.reports {
		participant := mover.Participant{Shard: s.client.ConnectShard(ctx, shard), Epoch: report.Term.GetEpoch(), RecordedSlots: slotMap.GetSlots(shard)}
		if options.StartsEmpty {
			participant.EmptySlots = participant.RecordedSlots
		}
		if !report.IsLeader {
			participant.Shard = omittedShard{participant.Shard, reassignment.ID, participant.RecordedSlots}
		} else if len(report.Runs) == 0 {
			leader := s.client.GetShardStatus(ctx, shard).FindLeaderMember()
			if leader == nil {
				return nil, fmt.Errorf("shard %d has no leader", shard)
			}
			participant.RestoredSlots = ListSlotsWithoutTable(cluster, shard, leader.Status.Replica)
		}
		reassignment.Participants = append(reassignment.Participants, participant)
	}
	return reassignment, nil
}

// drawReassignmentID ends the plan that is moving slots, if the group is available.
func (s *slotSurvey) drawReassignmentID(ctx context.Context, options ReassignmentOptions) (id kv.MoveID, err error) {
	var highestID kv.MoveID
	for _, report := range s.reports {
		highestID = max(highestID, report.HighestID)
	}
	surveyed := s.client.GetDocument()
	if s.store == nil {
		if surveyed != nil {
			highestID = max(highestID, surveyed.LastMoveID)
		}
		return highestID + 1, nil
	}
	var endedCommand string
	err = s.store.UpdateDocument(ctx, func(document *configuration.Document) error {
		if !slices.EqualFunc(document.Shards, surveyed.Shards, func(a, b configuration.Shard) bool { return a.IsStarting() == b.IsStarting() }) ||
			s.leaderErr != nil && document.LastPlanID != surveyed.LastPlanID && (document.FindSlotPlan() != nil || document.LastMoveID != surveyed.LastMoveID) {
			return errors.New("a plan has just changed the shards")
		}
		if plan := document.FindSlotPlan(); plan != nil {
			endedCommand, plan.Moves, plan.Error = plan.Command, nil, "a restore or recover has interrupted it"
			document.EndPlan(plan)
		}
		document.LastMoveID = max(document.LastMoveID, highestID)
		id = document.DrawMoveID()
		return nil
	})
	if endedCommand != "" {
		options.OnProgress(fmt.Sprintf("the plan of %q has ended: repeat that command to finish it", endedCommand))
	}
	return id, err
}

// omittedShard stands for a shard that takes no part in the reassignment id, and keeps slots.
type omittedShard struct {
	mover.Shard
	id    kv.MoveID
	slots slot.Set
}

// ReadStatus returns that of a shard which has finished the reassignment.
func (o omittedShard) ReadStatus() (status mover.Status, err error) {
	status.HighestID = o.id
	for _, served := range o.slots {
		status.Runs = append(status.Runs, kv.SlotRun{Range: served, State: kv.SlotServed})
	}
	return status, nil
}

// retryDuringElections repeats attempt until it succeeds, for at most leaderTimeoutCount election timeouts. That does not interrupt an attempt.
func retryDuringElections(ctx context.Context, client *adminclient.Client, attempt func() error) error {
	timeout := leaderTimeoutCount * client.GetCluster().Timing.ElectionTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no success within %v", timeout))
	defer cancel()
	return adminclient.RetryUntilSuccess(ctx, attempt)
}
