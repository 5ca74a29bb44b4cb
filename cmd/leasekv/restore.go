package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
)

func newRestoreCommand() *cobra.Command {
	var (
		flags               copyFlags
		archived            archiveFlags
		inputDirectory      string
		shards              []int
		allowsForeignBackup bool
	)
	command := &cobra.Command{
		Use:   "restore {--input DIR | --archive LOCATION --time TIME}",
		Short: "Load a backup or an archived time into a running cluster that holds no data",
		Long: `Verify a backup, or replay an archive up to --time, and load it into a running cluster that holds no data.

Start the cluster with leasekv machine or leasekv local. It needs no init, and may have any
number of shards and replicas. Each shard starts a new epoch, and serves one election timeout
after it has its data. Restore never overwrites a key or a request ID.`,
		Example: "  leasekv restore --config cluster.toml --input /backups/monday",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.newOptions(command)
			if err != nil {
				return err
			}
			if err := options.Client.GetCluster().CheckShards(shards...); err != nil {
				return err
			}
			var source *backup.Backup
			if archived.location == "" {
				source, err = openBackup(command, inputDirectory)
			} else {
				source, err = archived.replayArchive(command.Context(), command, flags.concurrency)
			}
			if err != nil {
				return err
			}
			defer source.Close()
			ctx, cancel := applyTimeout(command.Context(), flags.timeout)
			defer cancel()
			configured := options.Client
			configured.SaveIncarnation = flags.newIncarnationSaver(command)
			options.Client = backup.FindNewestDocument(ctx, configured.WithPeerLayouts(ctx))
			if len(shards) > 0 && options.Client.GetDocument() == nil {
				if err := backup.WaitForTargets(ctx, options.Client, shards); err != nil {
					return err
				}
				options.Client = backup.FindNewestDocument(ctx, configured.WithPeerLayouts(ctx))
			}
			if len(shards) > 0 && !allowsForeignBackup {
				if err := source.CheckSource(ctx, options.Client); err != nil {
					return fmt.Errorf("%w; nothing was modified: check --input, or add --allow-foreign-backup to load it anyway", err)
				}
			}
			restored, err := selectRestoredConfiguration(command, options.Client, source.Manifest.Configuration)
			if err != nil {
				return err
			}
			startTime := time.Now()
			restoreOptions := backup.RestoreOptions{Options: options, Settings: restored.settings, ConfigureCluster: restored.configureCluster}
			if err = source.RestoreShards(ctx, restoreOptions, shards); source.NeedsReassignment {
				client, _ := options.Client.WithIncarnation(0).DiscoverClient(ctx) // The restore may have started the configuration group.
				err = errors.Join(err, reassignSlots(ctx, command.OutOrStdout(), client, reshard.ReassignmentOptions{}))
			}
			if err == nil && len(source.OutdatedSlots) > 0 {
				return fmt.Errorf("the shards are restored, but not the slots %v: they had moved before the backup, and their former shards serve them from logs "+
					"that lack the move. To take them from the backup, empty the data directories of those shards, and restore them too", source.OutdatedSlots)
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "restored in %v: the shards serve, and their members hold the data\n", measureElapsed(startTime))
				if !restored.isInForce && options.Client.GetDocument() == nil && isWhollyRestored(ctx, options.Client) {
					err = restored.configureServingCluster(ctx, options.Client)
				}
			} else if errors.Is(err, backup.ErrHasData) {
				err = errors.Join(err, configured.CheckStatedMembers(configured.WithPeerLayouts(ctx)), adviseReassignment(ctx, options.Client))
			}
			return err
		},
	}
	flags.registerCopyFlags(command)
	command.Flags().StringVar(&inputDirectory, "input", "", "`DIR` of the backup")
	command.Flags().IntSliceVar(&shards, "shard", nil, "restore only these shards of the running cluster (default all)")
	command.Flags().BoolVar(&allowsForeignBackup, "allow-foreign-backup", false, "with --shard, accept a backup of another cluster")
	archived.registerTimeFlags(command, "input")
	command.MarkFlagsOneRequired("input", "archive")
	return command
}
