package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/migrate/export"
)

func newExportCommand() *cobra.Command {
	var (
		flags      copyFlags
		archived   archiveFlags
		options    export.Options
		outputFile string
	)
	command := &cobra.Command{
		Use:   "export --output FILE",
		Short: "Write the keys and open holds of a running cluster or an archive to CSV files",
		Long: `Write the keys, values, balances and expiry times of a running cluster to a new CSV file, which leasekv import reads.
The open holds go to a second file, such as limits.holds.csv beside limits.csv.

All shards are exported as of one commit timestamp. FILE appears once it is complete and verified.
With --archive and --time, it exports the state at that time, and needs no cluster.
An import does not recreate holds or request IDs: use leasekv backup to keep them.`,
		Example: "  leasekv export --config cluster.toml --output limits.csv",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.checkConcurrency(); err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), flags.timeout)
			defer cancel()
			startTime := time.Now()
			if options.Concurrency = flags.concurrency; archived.location == "" {
				copyOptions, err := flags.newOptions(command)
				if err != nil {
					return err
				}
				options.Source = export.NewClusterSource(copyOptions)
			} else {
				selection, err := archived.selectTime(ctx)
				if err != nil {
					return err
				}
				defer selection.Close()
				options.Source = export.NewArchiveSource(selection)
			}
			summary, err := export.WriteFile(ctx, options, outputFile)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "exported and verified %d keys in %v, with every write acknowledged before %s; %s lists %d open holds\n",
					summary.KeyCount, measureElapsed(startTime), summary.StartTime.UTC().Format(time.RFC3339), export.GetHoldPath(outputFile), summary.HoldCount)
			}
			return err
		},
	}
	flags.registerCopyFlags(command)
	command.Flags().StringVar(&outputFile, "output", "", "new CSV `FILE`")
	archived.registerTimeFlags(command, "config", "data-dir", "seeds")
	markFlagsRequired(command, "output")
	return command
}
