// Package healer replaces the nodes that stay unusable, and gives a machine that returns its share again
// (docs/internals/self-healing.md). It only adds plans, which the reconciler executes like an operator's.
package healer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// The interval between observations is replace_after divided by intervalDivisor, and at most maxInterval.
	intervalDivisor = 15
	maxInterval     = 5 * time.Second
	// maxObservationAge exceeds an interval and the timeouts of its queries. An older observation, as after a pause
	// of this process, causes nothing, and the time since it does not count.
	maxObservationAge = 3 * maxInterval
	// checkpointInterval separates the writes that only advance the timers.
	checkpointInterval = 10 * time.Second
)

var errObservationOutdated = errors.New("the observation is outdated")

type healer struct {
	store  *adminclient.DocumentStore
	logger *slog.Logger
	*state
	observationTime, checkpointTime time.Time
	lastFailure                     string
}

// HealCluster returns once ctx is done. It runs beside the reconciler that has store.
func HealCluster(ctx context.Context, store *adminclient.DocumentStore, logger *slog.Logger) {
	h := &healer{store: store, logger: logger, state: newState(store.GetClient().GetDocument())}
	for startTime := time.Now(); clock.SleepUntilDone(ctx, h.computeInterval()-time.Since(startTime)); {
		startTime = time.Now()
		err := h.runPass(ctx)
		if err != nil && ctx.Err() == nil && err.Error() != h.lastFailure {
			h.lastFailure = err.Error()
			logger.Warn("self-healing is delayed", "cause", err)
		}
	}
}

func (h *healer) computeInterval() time.Duration {
	if replaceAfter := h.store.GetClient().GetCluster().GetReplaceAfter(); replaceAfter != topology.ReplaceNever {
		return min(replaceAfter/intervalDivisor, maxInterval)
	}
	return maxInterval
}

func (h *healer) runPass(ctx context.Context) error {
	client, startTime := h.store.GetClient(), time.Now()
	document, replaceAfter := client.GetDocument(), client.GetCluster().GetReplaceAfter()
	if replaceAfter == topology.ReplaceNever {
		return h.clearTimers(ctx)
	}
	elapsed := startTime.Sub(h.observationTime)
	if h.observationTime = startTime; elapsed > maxObservationAge {
		elapsed = 0
	}
	observed := observeCluster(ctx, client, h.computeInterval()/2)
	if ctx.Err() != nil || document.Revision.Index == 0 {
		return ctx.Err()
	}
	d := h.decideRepairs(h.store.GetClient().GetDocument(), client.GetCluster(), observed, elapsed, replaceAfter)
	d.ListStoppedNodes = sync.OnceValue(func() []topology.Node { return member.ListStoppedNodes(ctx, client) })
	isCheckpointDue := time.Since(h.checkpointTime) >= checkpointInterval
	editDocument := func(document *configuration.Document) error {
		if time.Since(startTime) > maxObservationAge || !slices.Equal(document.Settings, client.GetDocument().Settings) {
			return errObservationOutdated
		}
		waits, err := d.editDocument(document)
		hasEqualReasons := slices.EqualFunc(waits, document.Healing.Waits, func(a, b configuration.HealingWait) bool { return a.Machine == b.Machine && a.Reason == b.Reason })
		if isCheckpointDue || !hasEqualReasons {
			document.Healing.Timers, document.Healing.Waits = d.timers.listStoredTimers(), waits
		}
		return err
	}
	// Most passes change nothing, and then need no request to the group.
	known := h.store.GetClient().GetDocument()
	trial := known.Clone()
	err := editDocument(trial)
	if err == nil && !trial.IsEqual(known) {
		h.checkpointTime = time.Now()
		err = h.store.UpdateDocument(ctx, editDocument)
		h.logChanges(known, h.store.GetClient().GetDocument())
	}
	if errors.Is(err, errObservationOutdated) {
		return nil
	}
	return err
}

func (h *healer) clearTimers(ctx context.Context) error {
	h.timers, h.usableDurations = nil, nil
	if stored := h.store.GetClient().GetDocument().Healing; len(stored.Timers)+len(stored.Waits) == 0 {
		return nil
	}
	return h.store.UpdateDocument(ctx, func(document *configuration.Document) error {
		document.Healing.Timers, document.Healing.Waits = nil, nil
		return nil
	})
}

func (h *healer) logChanges(previous, current *configuration.Document) {
	for _, plan := range current.Plans {
		if plan.ID > previous.LastPlanID && plan.IsHealing() {
			h.logger.Warn("self-healing has begun a plan", "plan", plan.ID, "command", plan.Command)
		}
	}
	for _, wait := range current.Healing.Waits {
		if !slices.ContainsFunc(previous.Healing.Waits, func(other configuration.HealingWait) bool {
			return other.Machine == wait.Machine && other.Reason == wait.Reason
		}) {
			h.logger.Info("self-healing waits", "machine", wait.Machine, "reason", wait.Reason, "goal", wait.Description)
		}
	}
}
