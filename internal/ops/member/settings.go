package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	settingsPollInterval = 250 * time.Millisecond
	deferredPollInterval = 2 * time.Second
	// deferralDelay exceeds the stop of a node, whose restart a previous reconciler may have begun.
	deferralDelay = 6 * time.Second
	// pendingTimeout bounds the wait for a machine that responds, but cannot fetch the document, as in a one-way partition.
	pendingTimeout = 2 * deferralDelay
	// maxSettingsRestartCount permits a second restart, for a machine that was wiped after the first.
	maxSettingsRestartCount = 2
)

var errSettingsIgnored = errors.New("has other settings even after a restart")

// ChangeSettings stores settings in the document, and follows the plan that brings them into effect.
func ChangeSettings(ctx context.Context, store *adminclient.DocumentStore, settings topology.Settings, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	if _, isChanged := settings[topology.ReplaceAfterKey]; isChanged {
		if err := checkSilentMachinesAreUpgraded(store.GetClient().GetClusterStatus(ctx)); err != nil {
			return err
		}
	}
	running := fetchMachineSettings(ctx, store.GetClient())
	var id uint64
	err := store.UpdateDocument(ctx, func(document *configuration.Document) error {
		// A plan of this kind applies all settings, so the newest replaces the others.
		for _, plan := range document.ListRunningPlans() {
			if plan.Kind == configuration.KindSettings {
				document.CancelPlan(plan)
			}
		}
		id = document.AddPlan(configuration.Plan{Kind: configuration.KindSettings, Command: options.Command, Parallelism: options.Parallelism}).ID
		return document.ChangeRunningSettings(settings, running)
	})
	if err != nil {
		return err
	}
	return reconciler.FollowPlan(ctx, store, id, options.OnProgress)
}

// checkSilentMachinesAreUpgraded protects a machine of release 0.5.0 that is down. It would not start with a document that has replace_after.
func checkSilentMachinesAreUpgraded(status adminclient.ClusterStatus) error {
	for _, shard := range status.Shards {
		isUpgraded := shard.IsStarting || slices.ContainsFunc(shard.Members, func(member adminclient.MemberStatus) bool {
			return member.Status != nil && member.Status.Replica.FeatureVersion >= raft.FeatureVersionSelfHealing
		})
		if index := slices.IndexFunc(shard.Members, func(member adminclient.MemberStatus) bool { return member.Status == nil }); index >= 0 && !isUpgraded {
			return fmt.Errorf("machine %s does not respond, and may run a release without the setting %s: upgrade or replace it first", shard.Members[index].Machine, topology.ReplaceAfterKey)
		}
	}
	return nil
}

// fetchMachineSettings returns the settings in effect on each responding machine. After an edit of its file, its nodes may differ.
func fetchMachineSettings(ctx context.Context, client *adminclient.Client) map[string]topology.Settings {
	responses, _ := client.CollectDetails(ctx, client.GetCluster().Nodes) // A machine that is down takes the result when it returns.
	running := map[string]topology.Settings{}
	for _, node := range client.GetCluster().Nodes {
		if response, found := responses[node]; found && running[node.Machine] == nil {
			running[node.Machine] = response.Settings
		} else if found && !maps.Equal(running[node.Machine], response.Settings) {
			running[fmt.Sprintf("%s (node %d)", node.Machine, node.ID)] = response.Settings
		}
	}
	return running
}

// settingsSurvey holds the machines that have a node without the shared settings.
type settingsSurvey struct {
	// The supervisors of pending have not passed the document on yet, and those of updating replace their gateways.
	outdated, pending, updating, silent []string
	// failed have gateways that do not start with the settings, and gatewayErr describes the last.
	failed     []string
	gatewayErr error
}

func surveySettings(ctx context.Context, client *adminclient.Client, machines []string) (s settingsSurvey) {
	shared := client.GetDocument().ListBindingSettings()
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
		case client.GetDocument().ListSettings(true)["gateway_port"] != "" && len(client.GetCluster().GetMachineNodes(name)) > 0:
			s.surveyGateway(ctx, client, name)
		}
	}
	return s
}

func (s *settingsSurvey) surveyGateway(ctx context.Context, client *adminclient.Client, name string) {
	switch status, _ := client.GetGatewayStatus(ctx, name); { // A firewall may admit the machines only to the admin ports.
	case status == nil:
	case status.IsUpdating:
		s.updating = append(s.updating, name)
	case status.UpdateError != "":
		s.failed, s.gatewayErr = append(s.failed, name), fmt.Errorf("the new gateway of machine %s %w: %s", name, errGatewayFailed, status.UpdateError)
	}
}

// restartOutdatedMachines sets no restart marks, because the nodes' settings show the progress.
func (o *Operator) restartOutdatedMachines(ctx context.Context, run *reconciler.Run, names []string) error {
	nodes, err := o.listRestartedNodes(names)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := o.restartOutdatedMachine(ctx, run, name); err != nil {
			return err
		}
	}
	return o.finishRestart(ctx, nodes)
}

// restartOutdatedMachine stops no process until the shards can do without the machine. It records the start and the end
// in the plan, because the restart of the group's leader passes the plan to another reconciler, which must not repeat that.
func (o *Operator) restartOutdatedMachine(ctx context.Context, run *reconciler.Run, name string) error {
	plan := run.GetPlan()
	finished := plan.Machines[:min(plan.FinishedMachineCount, len(plan.Machines))]
	if len(slices.DeleteFunc(slices.Clone(finished), func(other string) bool { return other != name })) >= maxSettingsRestartCount {
		return fmt.Errorf("machine %s %w: compare its cluster file with leasekv setting list", name, errSettingsIgnored)
	}
	if err := o.waitUntilDispensable(ctx, name); err != nil {
		return err
	}
	machines, instanceIDs := slices.Concat(finished, []string{name}), plan.GroupInstanceIDs
	recordProgress := func(finishedCount int, instanceIDs []string) error {
		return run.UpdatePlan(ctx, func(_ *configuration.Document, stored *configuration.Plan) {
			stored.Machines, stored.FinishedMachineCount, stored.GroupInstanceIDs = machines, finishedCount, instanceIDs
		})
	}
	if !slices.Equal(machines, plan.Machines) {
		instanceIDs = o.listGroupInstanceIDs(ctx, name)
		if err := recordProgress(len(finished), instanceIDs); err != nil {
			return err
		}
	}
	if err := o.restartMachine(ctx, name, adminapi.RestartMark{}, instanceIDs); err != nil {
		return err
	}
	return recordProgress(len(machines), nil)
}

// executeSettings returns once every node runs with the shared settings, or the plan is cancelled.
func executeSettings(ctx context.Context, run *reconciler.Run) error {
	planContext, cancel := run.CancelWhen(ctx, func(document *configuration.Document) bool { return run.FindPlan(document).IsCancelled })
	defer cancel()
	progressTime, pendingStartTime := time.Now(), time.Now()
	for machines := run.GetClient().GetCluster().GetMachineNames(); len(machines) > 0 && planContext.Err() == nil; {
		s := surveySettings(planContext, run.GetClient(), machines)
		if len(s.pending) == 0 {
			pendingStartTime = time.Now()
		} else if time.Since(pendingStartTime) >= pendingTimeout {
			s.silent, s.pending = append(s.silent, s.pending...), nil
		}
		machines = slices.Concat(s.outdated, s.pending, s.updating, s.failed, s.silent)
		var err error
		switch o := newPlanOperator(ctx, run, run.GetClient()); {
		case len(s.pending)+len(s.updating) > 0:
			clock.SleepUntilDone(planContext, settingsPollInterval)
		case len(s.outdated) > 0:
			_ = run.UpdatePlan(planContext, func(_ *configuration.Document, plan *configuration.Plan) { // It affects only the display.
				plan.StepCount = plan.DoneCount
				for _, name := range s.outdated {
					plan.StepCount += len(o.GetCluster().GetMachineNodes(name))
				}
			})
			err = o.restartOutdatedMachines(planContext, run, s.outdated)
		case len(s.failed) > 0 && time.Since(progressTime) >= deferralDelay: // Until then, the port may be that of another former gateway.
			err = s.gatewayErr
		case len(s.failed)+len(s.silent) > 0 && time.Since(progressTime) < deferralDelay:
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
		if errors.Is(err, errNoRedundancy) || errors.Is(err, errGatewayFailed) || errors.Is(err, errSettingsIgnored) {
			return run.UpdatePlan(ctx, func(_ *configuration.Document, plan *configuration.Plan) {
				plan.Error = fmt.Sprintf("the settings are stored, and take effect at the next start of each machine: %v", err)
			})
		}
		if err != nil && planContext.Err() == nil {
			return err
		}
	}
	return ctx.Err()
}
