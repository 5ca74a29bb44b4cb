package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/chaos"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// chaosFlags are common to chaos and its subcommands.
type chaosFlags struct {
	options      chaos.Options
	checkTimeout time.Duration
}

// registerFlags defines the flags of a run that records a history.
func (f *chaosFlags) registerFlags(flags *pflag.FlagSet) {
	f.registerLoadFlags(flags)
	load := &f.options.Load
	flags.StringVar((*string)(&load.Driver), "driver", string(load.Driver), "driver of the background load: loop or client")
	flags.DurationVar(&f.checkTimeout, "check-timeout", history.DefaultTimeout, checkTimeoutUsage)
}

func (f *chaosFlags) registerLoadFlags(flags *pflag.FlagSet) {
	f.options.Load = bench.NewDefaultOptions()
	load := &f.options.Load
	load.ReadRate, load.WriteRate, load.KeyCount = 0, 0, 0
	flags.StringVar(&f.options.OutputDirectory, "output", "chaos-results", "`DIR` that receives one new subdirectory for each scenario")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "seed of the faults and the load (default random)")
	flags.Float64Var(&load.ReadRate, "read-rate", 0, "background reads per second (default 6,250 for each shard)")
	flags.Float64Var(&load.WriteRate, "write-rate", 0, "background debits per second (default 391 for each shard)")
	flags.IntVar(&load.KeyCount, "keys", 0, "keys of the background load (default 156,250 for each shard)")
	flags.StringVar(&load.KeyPrefix, "key-prefix", load.KeyPrefix, "first six bytes of the background load's keys")
	flags.IntVar(&load.ThreadCount, "threads", load.ThreadCount, "threads of the background load")
}

func (f *chaosFlags) registerClusterFlags(flags *pflag.FlagSet) {
	options := &f.options
	flags.IntVar(&options.ShardCount, "shards", topology.DefaultShardCount, "number of shards")
	flags.IntVar(&options.ReplicaCount, "replicas", topology.DefaultReplicaCount, "nodes per shard: odd, at least 3")
	flags.StringVar(&options.Profile, "profile", topology.ProfileDefault, topology.ProfileUsage)
	flags.StringVar(&options.ReadMode, "read-mode", "", "lease, client-lease or quorum; the default depends on --profile")
	flags.BoolVar(&options.UsesGateways, "gateways", false, "record registers and debits through the gateways, and kill, pause and cut those off in turn")
	flags.BoolVar(&options.UsesTLS, "tls", false, "require TLS and authentication on every port")
	flags.StringVar(&options.DataDirectory, "temp-dir", os.TempDir(), "`DIR` under which the nodes keep their data during a scenario")
	flags.StringArrayVar(&options.Environment, "node-env", nil, "`NAME=VALUE` for the nodes' environment, applied after initialization")
	flags.DurationVar(&options.RequestIDRetention, "request-id-retention", 0, "how long request IDs are remembered, at least 2m (default 48h; for soak, 1/12 of --duration)")
}

// completeOptions applies the defaults that depend on the shard count, and validates the load.
func (f *chaosFlags) completeOptions(command *cobra.Command, shardCount int) error {
	load, peak, flags := &f.options.Load, bench.NewScaledOptions(shardCount), command.Flags()
	if !flags.Changed("read-rate") {
		load.ReadRate = peak.ReadRate
	}
	if !flags.Changed("write-rate") {
		load.WriteRate = peak.WriteRate
	}
	if !flags.Changed("keys") {
		load.KeyCount = peak.KeyCount
	}
	if !flags.Changed("seed") {
		f.options.Seed = rand.Uint64N(1 << 32)
	}
	f.options.Logger = newLogger(command)
	if f.options.Duration < 0 || f.checkTimeout <= 0 || load.ReadRate == 0 {
		return fmt.Errorf("--duration %v must not be negative, and --check-timeout %v and --read-rate %v must be positive", f.options.Duration, f.checkTimeout, load.ReadRate)
	}
	return load.Validate()
}

// getOptions returns the options of one scenario. It refuses to replace an earlier history.
func (f *chaosFlags) getOptions(name string) (chaos.Options, error) {
	options := f.options
	options.OutputDirectory = filepath.Join(options.OutputDirectory, name)
	if _, err := os.Lstat(options.OutputDirectory); !errors.Is(err, fs.ErrNotExist) {
		return options, errors.Join(fmt.Errorf("%s must not exist; remove it or select another --output", options.OutputDirectory), err)
	}
	return options, nil
}

func newChaosCommand() *cobra.Command {
	var f chaosFlags
	command := &cobra.Command{
		Use:   "chaos SCENARIO...",
		Short: "Run a cluster under load and faults, and check the promises",
		Long: `Start a cluster on this host for each scenario, inject its faults under load, record what
clients see, and check the promises P1 to P9. The name "all" selects every standard scenario.`,
		Example: "  leasekv chaos list\n  leasekv chaos f3-machine --profile fast\n  leasekv chaos random --shards 64 --duration 30m\n  leasekv chaos soak --shards 64 --duration 60m",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.runScenarios,
	}
	flags, options := command.Flags(), &f.options
	f.registerFlags(flags)
	f.registerClusterFlags(flags)
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the scenarios random and soak")
	flags.IntVar(&options.TrialCount, "trials", 20, "trials of each event of the scenario failover")
	flags.StringSliceVar(&options.Events, "events", nil, "events of the scenario failover (default all): "+strings.Join(chaos.ListFailoverEvents(), ", "))
	command.AddCommand(newChaosListCommand(), newChaosObserveCommand(), newChaosAvailabilityCommand())
	return command
}

func (f *chaosFlags) selectScenarios(names []string) (scenarios []chaos.Scenario, err error) {
	for _, name := range names {
		if name == "all" {
			scenarios = append(scenarios, slices.DeleteFunc(chaos.ListScenarios(), func(scenario chaos.Scenario) bool { return !scenario.IsStandard })...)
			continue
		}
		scenario, err := chaos.FindScenario(name)
		if err != nil {
			return nil, err
		}
		scenarios = append(scenarios, scenario)
	}
	for _, scenario := range scenarios {
		if _, err := f.getOptions(scenario.Name); err != nil {
			return nil, err
		}
	}
	return scenarios, nil
}

func (f *chaosFlags) runScenarios(command *cobra.Command, names []string) error {
	scenarios, err := f.selectScenarios(names)
	if err == nil {
		err = f.options.ValidateScenarioOptions(scenarios)
	}
	if err == nil {
		err = f.completeOptions(command, f.options.ShardCount)
	}
	if err == nil {
		f.options.Executable, err = os.Executable()
	}
	if err != nil {
		return err
	}
	var failures []error
	for _, scenario := range scenarios {
		f.options.Logger.Info("starting", "scenario", scenario.Name, "seed", f.options.Seed)
		if err := f.recordAndCheck(command, scenario.Name, func(options chaos.Options) error {
			return chaos.RunScenario(command.Context(), scenario, options)
		}); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", scenario.Name, err))
		}
		if command.Context().Err() != nil {
			return errors.Join(append(failures, context.Cause(command.Context()))...)
		}
	}
	fmt.Fprintf(command.OutOrStdout(), "%d of %d scenarios passed\n", len(scenarios)-len(failures), len(scenarios))
	return errors.Join(failures...)
}

func (f *chaosFlags) recordAndCheck(command *cobra.Command, name string, record func(chaos.Options) error) error {
	options, err := f.getOptions(name)
	if err == nil {
		err = record(options)
	}
	if err != nil {
		return err
	}
	return checkHistory(context.WithoutCancel(command.Context()), command.OutOrStdout(), options.OutputDirectory, f.checkTimeout)
}

func newChaosListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the scenarios",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, scenario := range chaos.ListScenarios() {
				fmt.Fprintf(table, "%s\t%s\n", scenario.Name, scenario.Description)
			}
			return table.Flush()
		},
	}
}

func newChaosObserveCommand() *cobra.Command {
	var (
		f        chaosFlags
		location clusterFlags
	)
	command := &cobra.Command{
		Use:   "observe --config FILE",
		Short: "Run only the checking load, on a cluster whose faults are injected by other means",
		Long: `Run the checking load on a running cluster until --duration has passed or a signal arrives, and
then check the history. It prints "ready" once faults may begin. End them before the load ends.
P3, P5 and P6 are reported as not checked. The load writes test keys and does not remove them.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := location.loadCluster()
			if err == nil {
				err = f.completeOptions(command, cluster.ShardCount)
			}
			if err != nil {
				return err
			}
			f.options.OnStart = func() { fmt.Fprintln(command.OutOrStdout(), "ready: the load is running") }
			return f.recordAndCheck(command, "observe", func(options chaos.Options) error { return chaos.ObserveCluster(command.Context(), cluster, options) })
		},
	}
	f.registerFlags(command.Flags())
	location.registerFlags(command.Flags())
	command.Flags().DurationVar(&f.options.Duration, "duration", 0, "length of the load (default: until SIGINT or SIGTERM)")
	return command
}
