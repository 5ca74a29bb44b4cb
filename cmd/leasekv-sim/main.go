// Command leasekv-sim runs the deterministic simulator. See docs/testing/simulator.md.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

var errViolation = errors.New("a check failed; replay its seed with: leasekv-sim trace SEED, and the same flags")

const (
	serviceUsage    = "run a machine service beside each node"
	sequencingUsage = "as --service, and let the services append writes"
)

func main() {
	sim.TuneCollector()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "leasekv-sim", Short: "Simulate one shard, or a whole cluster, under faults and check its promises", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newTraceCommand(), newMergeCommand())
	return root
}

func newRunCommand() *cobra.Command {
	var sweep sim.Sweep
	var reportPath string
	var cluster clusterFlags
	command := &cobra.Command{Use: "run", Short: "Run a range of seeds and report violations and the paths reached", Args: cobra.NoArgs}
	command.Flags().Uint64Var(&sweep.FirstSeed, "first-seed", 1, "first seed of the range")
	command.Flags().Uint64Var(&sweep.SeedCount, "seeds", 10_000, "number of seeds")
	command.Flags().IntVar(&sweep.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run in parallel")
	command.Flags().BoolVar(&sweep.Options.UsesService, "service", false, serviceUsage)
	command.Flags().BoolVar(&sweep.Options.UsesSequencing, "sequencing", false, sequencingUsage)
	cluster.registerFlags(command)
	command.Flags().StringVar(&reportPath, "report", "", "also write the report to this file, as JSON for merge")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if sweep.WorkerCount < 1 || sweep.SeedCount < 1 {
			return fmt.Errorf("--workers %d and --seeds %d must be at least 1", sweep.WorkerCount, sweep.SeedCount)
		}
		if reportPath != "" {
			// An unusable path fails now rather than after the sweep.
			if err := saveReport(reportPath, sim.NewReport()); err != nil {
				return err
			}
		}
		if cluster.isEnabled {
			program, removeProgram, err := cluster.buildProgram(command.Context())
			if err != nil {
				return err
			}
			defer removeProgram()
			sweep.RunSeed = program.RunSeed
		}
		bar := progressbar.NewOptions64(int64(sweep.SeedCount), progressbar.OptionSetWriter(command.ErrOrStderr()),
			progressbar.OptionShowCount(), progressbar.OptionThrottle(time.Second), progressbar.OptionClearOnFinish())
		sweep.OnResult = func(sim.Result) { _ = bar.Add(1) }
		report := sweep.Run(command.Context())
		var saveErr error
		if reportPath != "" {
			saveErr = saveReport(reportPath, report)
		}
		return errors.Join(saveErr, printReport(command.OutOrStdout(), report), context.Cause(command.Context()))
	}
	return command
}

func newTraceCommand() *cobra.Command {
	var options sim.Options
	var cluster clusterFlags
	command := &cobra.Command{
		Use: "trace SEED", Short: "Replay one seed and print every fault, message, event and reply", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("SEED %q must be an unsigned 64-bit integer", arguments[0])
			}
			output := bufio.NewWriter(command.OutOrStdout())
			options.Trace = output
			runSeed := func(seed uint64) sim.Result { return sim.Run(seed, options) }
			if cluster.isEnabled {
				program, removeProgram, err := cluster.buildProgram(command.Context())
				if err != nil {
					return err
				}
				defer removeProgram()
				program.Trace, runSeed = output, func(seed uint64) sim.Result { return program.RunSeed(seed) }
			}
			result := runSeed(seed)
			fmt.Fprintf(output, "%d steps, fingerprint %016x\n", result.StepCount, result.Fingerprint)
			if result.Violation != nil {
				err = errors.New(result.Violation.String())
			}
			return errors.Join(output.Flush(), err)
		},
	}
	command.Flags().BoolVar(&options.UsesService, "service", false, serviceUsage)
	command.Flags().BoolVar(&options.UsesSequencing, "sequencing", false, sequencingUsage)
	cluster.registerFlags(command)
	return command
}

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "merge REPORT...", Short: "Sum the reports of disjoint seed ranges", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			total := sim.NewReport()
			for _, path := range paths {
				report, err := loadReport(path)
				if err != nil {
					return err
				}
				total.Merge(report)
			}
			return printReport(command.OutOrStdout(), total)
		},
	}
}

func saveReport(path string, report *sim.Report) error {
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

func loadReport(path string) (*sim.Report, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report sim.Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if report.SeedCount < 1 {
		return nil, fmt.Errorf("report %s has seed_count %d: its run did not finish", path, report.SeedCount)
	}
	return &report, nil
}

// printReport returns errViolation if the report holds one.
func printReport(output io.Writer, report *sim.Report) error {
	if err := report.WriteText(output); err != nil {
		return err
	}
	if len(report.ViolationCounts) > 0 {
		return errViolation
	}
	return nil
}
