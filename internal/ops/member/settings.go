package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	settingsPollInterval = 250 * time.Millisecond
	deferredPollInterval = 2 * time.Second
	// deferralDelay exceeds the stop of a node, whose restart a previous reconciler may have begun.
	deferralDelay = 6 * time.Second
)

// ChangeSettings stores settings in the document, and follows the plan that brings them into effect.
func ChangeSettings(ctx context.Context, store *adminclient.DocumentStore, settings topology.Settings, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	var id uint64
	err := store.UpdateDocument(ctx, func(document *configuration.Document) error {
		// A plan of this kind applies all settings, so the newest replaces the others.
		for _, plan := range document.ListRunningPlans() {
			if plan.Kind == configuration.KindSettings {
				document.CancelPlan(plan)
			}
		}
		id = document.AddPlan(configuration.Plan{Kind: configuration.KindSettings, Command: options.Command, Parallelism: options.Parallelism}).ID
		return document.SetSettings(settings)
	})
	if err != nil {
		return err
	}
	return reconciler.FollowPlan(ctx, store, id, options.OnProgress)
}

// settingsSurvey holds the machines that have a node without the shared settings.
type settingsSurvey struct {
	// The supervisors of pending have not passed the document on yet.
	outdated, pending, silent []string
}

func surveySettings(ctx context.Context, client *adminclient.Client, machines []string) (s settingsSurvey) {
	shared := client.GetDocument().ListSettings(true)
	nodes := slices.DeleteFunc(slices.Clone(client.GetCluster().Nodes), func(node topology.Node) bool { return !slices.Contains(machines, node.Machine) })
	responses, _ := client.CollectDetails(ctx, nodes) // The other nodes count as silent.
	for _, name := range machines {
		var isSilent, isPending, isOutdated bool
		for _, node := range client.GetCluster().GetMachineNodes(name) {
			response, found := responses[node]
			isSilent, isOutdated = isSilent || !found, isOutdated || response.NeedsRestart
			for key, value := range shared {
				isPending = isPending || response.Settings[key] != value && !response.NeedsRestart
			}
		}
		switch {
		case isSilent:
			s.silent = append(s.silent, name)
		case isPending:
			s.pending = append(s.pending, name)
		case isOutdated:
			s.outdated = append(s.outdated, name)
		}
	}
	return s
}

// executeSettings returns once every node runs with the shared settings, or the plan is cancelled.
func executeSettings(ctx context.Context, run *reconciler.Run) error {
	planContext, cancel := run.CancelWhen(ctx, func(document *configuration.Document) bool { return run.FindPlan(document).IsCancelled })
	defer cancel()
	progressTime := time.Now()
	for machines := run.GetClient().GetCluster().GetMachineNames(); len(machines) > 0 && planContext.Err() == nil; {
		s := surveySettings(planContext, run.GetClient(), machines)
		machines = slices.Concat(s.outdated, s.pending, s.silent)
		var err error
		switch o := newPlanOperator(ctx, run, run.GetClient()); {
		case len(s.pending) > 0:
			clock.SleepUntilDone(planContext, settingsPollInterval)
		case len(s.outdated) > 0:
			_ = run.UpdatePlan(planContext, func(_ *configuration.Document, plan *configuration.Plan) { // It affects only the display.
				plan.StepCount = plan.DoneCount
				for _, name := range s.outdated {
					plan.StepCount += len(o.GetCluster().GetMachineNodes(name))
				}
			})
			if err = o.RestartMachines(planContext, s.outdated); errors.Is(err, errNoRedundancy) {
				return run.UpdatePlan(ctx, func(_ *configuration.Document, plan *configuration.Plan) {
					plan.Error = fmt.Sprintf("the settings are stored, and take effect at the next start of each machine: %v", err)
				})
			}
		case len(s.silent) > 0 && time.Since(progressTime) < deferralDelay:
			clock.SleepUntilDone(planContext, settingsPollInterval)
		case len(s.silent) > 0 && !run.GetPlan().IsDeferred:
			err = run.UpdatePlan(planContext, func(_ *configuration.Document, plan *configuration.Plan) {
				plan.IsDeferred = true
				plan.AddProgress(0, fmt.Sprintf("the machines that do not respond (%s) get the settings when they return", strings.Join(s.silent, ", ")))
			})
		case len(s.silent) > 0:
			clock.SleepUntilDone(planContext, deferredPollInterval)
		}
		if len(s.outdated) > 0 {
			progressTime = time.Now()
		}
		if err != nil && planContext.Err() == nil {
			return err
		}
	}
	return ctx.Err()
}
