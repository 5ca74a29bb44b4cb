package reshard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// leaderTimeoutCount is the wait of a reassignment for the leaders of all shards, in election timeouts.
const leaderTimeoutCount = 3

// HasSlotTables reports whether a new epoch of a shard needs ReassignSlots.
func HasSlotTables(ctx context.Context, client *adminclient.Client) bool {
	if client.GetDocument().LastMoveID > 0 {
		return true
	}
	reports, _ := client.CollectSlotReports(ctx) // The document of a second adoption knows no move.
	return slices.ContainsFunc(reports, func(report adminapi.SlotReport) bool { return len(report.Runs) > 0 })
}

// HasNodeWithSlotTable is like HasSlotTables, but also asks the followers while a shard has no leader.
func HasNodeWithSlotTable(ctx context.Context, client *adminclient.Client) (bool, error) {
	if document := client.GetDocument(); document != nil && document.LastMoveID > 0 {
		return true, nil
	}
	if reports, err := client.CollectSlotReports(ctx); err == nil {
		return slices.ContainsFunc(reports, func(report adminapi.SlotReport) bool { return len(report.Runs) > 0 }), nil
	}
	return surveySlotTables(ctx, client, false)
}

// FindReassignmentCause returns why the slots need ReassignSlots, or "". It modifies nothing. While it finds no cause,
// it waits for the shards without a leader, and fails if one remains.
func FindReassignmentCause(ctx context.Context, store *adminclient.DocumentStore) (cause string, err error) {
	err = retryDuringElections(ctx, store.GetClient(), func(context.Context) error {
		// A query that the end of the wait interrupts could hide a cause.
		isConfirmed := store.ConfirmDocument(ctx) == nil
		document := store.GetClient().GetDocument()
		reports, err := store.GetClient().CollectSlotReports(ctx)
		isSettled := isConfirmed && document.FindSlotPlan() == nil && store.ConfirmDocument(ctx) == nil && store.GetClient().GetDocument().LastPlanID == document.LastPlanID
		if cause = describeReassignmentCause(document, reports, isSettled); cause != "" {
			return nil
		}
		return err
	})
	return cause, err
}

// describeReassignmentCause ignores the shards without a leader. isSettled means that no plan has run during the collection of reports.
func describeReassignmentCause(document *configuration.Document, reports []adminapi.SlotReport, isSettled bool) string {
	needsSlotTables := isSettled && adminclient.HasBegunMove(reports)
	for shard, report := range reports {
		switch recorded := document.Shards[shard]; {
		case !report.IsLeader || len(report.Runs) == 0 && recorded.SlotVersion == 0 && !needsSlotTables:
		case len(report.Runs) == 0 || len(report.ListSlots(kv.SlotDisabled)) > 0:
			return fmt.Sprintf("shard %d has a new epoch, and serves no slot", shard)
		case report.Move.Phase == kv.PhaseFenced || isSettled && report.Move.Phase != kv.PhaseIdle:
			return fmt.Sprintf("shard %d is in move %d, which no plan has", shard, report.Move.ID)
		case isSettled && !slices.Equal(report.ListSlots(kv.SlotServed), recorded.Slots):
			return fmt.Sprintf("shard %d serves other slots than the configuration records", shard)
		}
	}
	return ""
}

// ReassignSlots ends all moves, and gives each slot to its serving owner, or else to its newest copy. A slot without a copy
// starts empty if startsEmpty, and otherwise causes a *mover.MissingSlotsError. It can be repeated after any error.
func ReassignSlots(ctx context.Context, store *adminclient.DocumentStore, startsEmpty bool, onProgress func(line string)) error {
	reassignment, shards, err := planReassignment(ctx, store, startsEmpty, onProgress)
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
	var claims []slot.Claim
	for index := 0; err == nil && index < len(shards); index++ {
		var status mover.Status
		status, err = reassignment.Participants[index].Shard.ReadStatus()
		claims = append(claims, status.BuildClaim(shards[index]))
	}
	if err != nil {
		return err
	}
	return store.UpdateDocument(ctx, func(document *configuration.Document) error {
		document.RecordClaims(claims...)
		return nil
	})
}

// planReassignment also returns the shard of each participant.
func planReassignment(ctx context.Context, store *adminclient.DocumentStore, startsEmpty bool, onProgress func(string)) (*mover.Reassignment, []int, error) {
	if _, err := store.ReadDocument(ctx); err != nil {
		return nil, nil, err
	}
	client, reassignment := store.GetClient(), &mover.Reassignment{}
	reports, err := WaitForReports(ctx, client)
	if err != nil {
		return nil, nil, err
	}
	var endedCommand string
	err = store.UpdateDocument(ctx, func(document *configuration.Document) error {
		if !slices.EqualFunc(document.Shards, reports, func(shard configuration.Shard, report adminapi.SlotReport) bool {
			return shard.IsStarting() || report.IsLeader
		}) {
			return errors.New("a plan has just added or retired a shard")
		}
		if plan := document.FindSlotPlan(); plan != nil {
			endedCommand, plan.Moves, plan.Error = plan.Command, nil, "a restore or recover has interrupted it"
			document.EndPlan(plan)
		}
		for _, report := range reports {
			document.LastMoveID = max(document.LastMoveID, report.HighestID)
		}
		reassignment.ID = document.DrawMoveID()
		return nil
	})
	if endedCommand != "" {
		onProgress(fmt.Sprintf("the plan of %q has ended: repeat that command to finish it", endedCommand))
	}
	shards := slices.DeleteFunc(slot.ListShards(len(reports)), client.GetCluster().IsShardStarting)
	for index := 0; err == nil && index < len(shards); index++ {
		shard := shards[index]
		participant := mover.Participant{Shard: client.ConnectShard(ctx, shard), Epoch: reports[shard].Term.GetEpoch(), RecordedSlots: client.GetDocument().Shards[shard].Slots}
		if startsEmpty {
			participant.EmptySlots = participant.RecordedSlots
		}
		if len(reports[shard].Runs) == 0 {
			participant.RestoredSlots, err = findSlotsWithoutTable(ctx, client, shard)
		}
		reassignment.Participants = append(reassignment.Participants, participant)
	}
	return reassignment, shards, err
}

// WaitForReports returns the slot reports once every shard has a leader.
func WaitForReports(ctx context.Context, client *adminclient.Client) (reports []adminapi.SlotReport, err error) {
	err = retryDuringElections(ctx, client, func(ctx context.Context) (err error) {
		reports, err = client.CollectSlotReports(ctx)
		return err
	})
	return reports, err
}

// retryDuringElections repeats attempt until it succeeds, for at most leaderTimeoutCount election timeouts.
func retryDuringElections(ctx context.Context, client *adminclient.Client, attempt func(context.Context) error) error {
	timeout := leaderTimeoutCount * client.GetCluster().Timing.ElectionTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("every shard must have a leader within %v", timeout))
	defer cancel()
	return adminclient.RetryUntilSuccess(ctx, func() error { return attempt(ctx) })
}

// findSlotsWithoutTable returns the slots of which a shard without a slot table has a copy. Its data precedes the first move, or it has started empty.
func findSlotsWithoutTable(ctx context.Context, client *adminclient.Client, shard int) (slot.Set, error) {
	initialCount := client.GetCluster().GetInitialShardCount()
	leader := client.GetShardStatus(ctx, shard).FindLeaderMember()
	if leader == nil {
		return nil, fmt.Errorf("shard %d has no leader", shard)
	}
	isEmpty := leader.Status.Replica.KeyCount == 0 && leader.Status.Replica.RequestIDCount == 0
	if shard >= initialCount || isEmpty && isSlotTableRecorded(client.GetDocument(), shard) {
		return nil, nil
	}
	return slot.NewEvenMap(initialCount).GetSlots(shard), nil
}
