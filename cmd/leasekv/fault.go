package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// faultFlags are common to the subcommands of fault.
type faultFlags struct {
	clusterFlags
	targets  nodeSelector
	isAll    bool
	timeout  time.Duration
	duration time.Duration
}

// faultTarget is what a subcommand of fault acts on.
type faultTarget struct {
	*injector.Injector
	client       *adminclient.Client
	nodes        []topology.Node
	machineNames []string
}

// changeGateways applies change to the gateways of the selected machines, unless the fault of their nodes has failed with nodesErr.
func (t faultTarget) changeGateways(ctx context.Context, nodesErr error, change injector.GatewayChange) error {
	if nodesErr != nil {
		return nodesErr
	}
	return t.ChangeGateways(ctx, t.machineNames, change)
}

type faultAction func(ctx context.Context, target faultTarget) error

func newFaultCommand() *cobra.Command {
	f := &faultFlags{}
	command := &cobra.Command{
		Use:   "fault",
		Short: "Inject faults into nodes that run with --enable-faults",
		Long: `Inject faults into nodes that run with --enable-faults.

Faults last until heal and accumulate, except that a disk fault replaces the previous one. Without
isolate --clients, clients can still reach an isolated leader. Signals reach only nodes on this host.
With --machine, --zone or --all, the faults kill, pause, lag and isolate --clients include the gateways.
So does cut, in both directions, if --peer-machine or --peer-zone selects the peers.`,
		Example: `  leasekv fault isolate --data-dir DIR --leader 0 --for 15s
  leasekv fault cut --data-dir DIR --machine m1 --peer-machine m2,m3 --direction out
  leasekv fault kill --data-dir DIR --zone z1 --hold --for 30s
  leasekv fault heal --data-dir DIR`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	f.registerFlags(flags)
	f.targets.registerFlags(flags, "", "select")
	flags.BoolVar(&f.isAll, "all", false, "select every node (the default of heal, resume and show)")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "how long to wait for nodes")
	command.AddCommand(
		f.newIsolateCommand(), f.newCutCommand(), f.newLinkCommand(), f.newClockCommand(), f.newLagCommand(), f.newDiskCommand(),
		f.newPauseCommand(), f.newResumeCommand(), f.newKillCommand(), f.newHealCommand(), f.newShowCommand(),
	)
	return command
}

// newInjectionCommand returns a subcommand that needs selected nodes and accepts --for.
func (f *faultFlags) newInjectionCommand(name, summary string, inject faultAction) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	command.Flags().DurationVar(&f.duration, "for", 0, "wait this long, then heal all faults of the selected nodes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("for") && f.duration <= 0 {
			return fmt.Errorf("--for %v must be positive", f.duration)
		}
		target, err := f.resolveTarget(command.Context())
		if err != nil {
			return err
		}
		if err := f.runAction(command.Context(), target, inject); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", name, formatNodes(target.nodes))
		if f.duration == 0 {
			return nil
		}
		clock.SleepUntilDone(command.Context(), f.duration)
		return f.runAction(context.WithoutCancel(command.Context()), target, healTarget)
	}
	return command
}

// newMaintenanceCommand returns a subcommand that selects every node by default.
func (f *faultFlags) newMaintenanceCommand(name, summary string, action faultAction) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		flags := command.Flags()
		f.isAll = f.isAll || !flags.Changed("node") && !flags.Changed("leader") && !flags.Changed("machine") && !flags.Changed("zone")
		target, err := f.resolveTarget(command.Context())
		if err != nil {
			return err
		}
		return f.runAction(command.Context(), target, action)
	}}
}

func (f *faultFlags) resolveTarget(ctx context.Context) (faultTarget, error) {
	cluster, err := f.loadCluster()
	if err != nil {
		return faultTarget{}, err
	}
	client := adminclient.NewClient(cluster)
	nodes, err := f.targets.selectNodes(ctx, client)
	switch {
	case err != nil:
		return faultTarget{}, err
	case f.isAll == (len(nodes) > 0):
		return faultTarget{}, errors.New("select nodes either with --node, --leader, --machine and --zone, or with --all")
	case f.isAll:
		nodes = cluster.Nodes
	}
	return faultTarget{
		Injector: injector.New(client, supervisor.Directory(f.dataDirectory)), client: client, nodes: nodes, machineNames: f.targets.selectMachines(nodes, f.isAll),
	}, nil
}

func (f *faultFlags) runAction(ctx context.Context, target faultTarget, action faultAction) error {
	ctx, cancel := applyTimeout(ctx, f.timeout)
	defer cancel()
	return action(ctx, target)
}

func healTarget(ctx context.Context, target faultTarget) error {
	return errors.Join(target.HealGateways(ctx, target.machineNames), target.HealNodes(ctx, target.nodes))
}

func formatNodes(nodes []topology.Node) string {
	const maxListedCount = 10
	if len(nodes) > maxListedCount {
		return fmt.Sprintf("%d nodes", len(nodes))
	}
	return "node " + strings.Trim(fmt.Sprint(injector.GetNodeIDs(nodes)), "[]")
}
