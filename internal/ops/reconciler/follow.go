package reconciler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const followInterval = 100 * time.Millisecond

var (
	// ErrCancelled is the result of a plan that a command has cancelled.
	ErrCancelled = errors.New("was cancelled")
	// ErrAbandoned is the result of a plan of which a part has become impossible.
	ErrAbandoned = errors.New("is incomplete")
)

// FollowPlan passes each new line of a plan's progress to onLine, until the plan has ended or waits only for machines that are down.
func FollowPlan(ctx context.Context, store *adminclient.DocumentStore, id uint64, onLine func(string)) error {
	for lineCount := 0; ; clock.SleepUntilDone(ctx, followInterval) {
		document, err := store.ReadDocument(ctx)
		plan := document.FindPlan(id)
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("%w%s; plan %d continues: follow it with leasekv plan wait, or end it with leasekv plan cancel", context.Cause(ctx), formatLastLine(plan), id)
		case errors.Is(err, adminclient.ErrAccessDenied):
			return err
		case plan == nil:
			return fmt.Errorf("plan %d %w, or ended long ago: the configuration no longer has it, as after a recover", id, ErrAbandoned)
		case err != nil:
			onLine(fmt.Sprintf("plan %d is waiting: %v", id, err))
		}
		for _, line := range plan.Log[max(0, len(plan.Log)-(plan.LineCount-lineCount)):] {
			onLine(line)
		}
		switch lineCount = plan.LineCount; {
		case plan.HasEnded && plan.IsCancelled:
			return fmt.Errorf("plan %d %w", id, ErrCancelled)
		case (plan.HasEnded || plan.IsDeferred && !plan.IsCancelled) && plan.Error != "":
			return fmt.Errorf("plan %d %w: %s", id, ErrAbandoned, plan.Error)
		case plan.HasEnded || plan.IsDeferred && !plan.IsCancelled:
			return nil
		}
	}
}

func formatLastLine(plan *configuration.Plan) string {
	if plan == nil || len(plan.Log) == 0 {
		return ""
	}
	return fmt.Sprintf(" after %q", plan.Log[len(plan.Log)-1])
}

// CancelPlans cancels the running plans that isSelected accepts, and follows them to their end.
func CancelPlans(ctx context.Context, store *adminclient.DocumentStore, isSelected func(*configuration.Plan) bool, onLine func(string)) error {
	ids := map[uint64]bool{}
	err := store.UpdateDocument(ctx, func(document *configuration.Document) error {
		for _, plan := range document.ListRunningPlans() {
			if isSelected(plan) {
				ids[plan.ID] = true
				document.CancelPlan(plan)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		if err := FollowPlan(ctx, store, id, onLine); errors.Is(err, ErrCancelled) {
			onLine(err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}
