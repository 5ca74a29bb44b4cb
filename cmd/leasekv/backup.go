package main

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

const (
	defaultCopyConcurrency = 8
	defaultCopyTimeout     = 6 * time.Hour
	copyProgressInterval   = 2 * time.Second
)

// copyFlags are those that backup and restore share.
type copyFlags struct {
	clusterFlags
	concurrency int
	timeout     time.Duration
}

func (f *copyFlags) registerCopyFlags(command *cobra.Command) {
	f.registerFlags(command.Flags())
	command.Flags().IntVar(&f.concurrency, "concurrency", defaultCopyConcurrency, "number of shards that are copied at a time")
	command.Flags().DurationVar(&f.timeout, "timeout", defaultCopyTimeout, "limit of the whole run")
}

func (f *copyFlags) checkConcurrency() error {
	if f.concurrency < 1 {
		return fmt.Errorf("--concurrency %d must be at least 1", f.concurrency)
	}
	return nil
}

// newOptions returns options that print the progress at intervals.
func (f *copyFlags) newOptions(command *cobra.Command) (backup.Options, error) {
	if err := f.checkConcurrency(); err != nil {
		return backup.Options{}, err
	}
	client, err := f.loadClient()
	if err != nil {
		return backup.Options{}, err
	}
	var copiedCount, printTime atomic.Int64
	startTime := time.Now()
	return backup.Options{Client: client, Logger: newLogger(command), Concurrency: f.concurrency, OnShardCopied: func() {
		count, elapsed, last := copiedCount.Add(1), time.Since(startTime), printTime.Load()
		if elapsed-time.Duration(last) >= copyProgressInterval && printTime.CompareAndSwap(last, int64(elapsed)) {
			fmt.Fprintf(command.ErrOrStderr(), "copied %d of the cluster's %d shards\n", count, client.GetCluster().ShardCount)
		}
	}}, nil
}

func newBackupCommand() *cobra.Command {
	var (
		flags           copyFlags
		outputDirectory string
	)
	command := &cobra.Command{
		Use:   "backup --output DIR",
		Short: "Copy the data of a running cluster into a directory",
		Long: `Copy the data of a running cluster into a new or empty directory.

The backup includes every write that was acknowledged before it began, with request IDs and
expiry times. Each shard is copied as of one log index. The backup is complete once
DIR/manifest.json exists.`,
		Example: "  leasekv backup --config cluster.toml --output /backups/monday\n  leasekv backup verify /backups/monday",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.newOptions(command)
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), flags.timeout)
			defer cancel()
			startTime := time.Now()
			manifest, err := backup.CreateBackup(ctx, options, outputDirectory)
			if manifest != nil {
				fmt.Fprintf(command.OutOrStdout(), "backed up in %v: %s\n", measureElapsed(startTime), manifest.DescribeContents())
			}
			return err
		},
	}
	flags.registerCopyFlags(command)
	command.Flags().StringVar(&outputDirectory, "output", "", "new or empty `DIR` for the backup")
	markFlagsRequired(command, "output")
	command.AddCommand(&cobra.Command{
		Use:   "verify DIR",
		Short: "Verify the checksums and records of a backup",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := openBackup(command, arguments[0])
			return err
		},
	})
	return command
}

func openBackup(command *cobra.Command, directory string) (*backup.Backup, error) {
	startTime := time.Now()
	source, err := backup.OpenBackup(command.Context(), directory)
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "verified in %v: %s\n", measureElapsed(startTime), source.Manifest.DescribeContents())
	}
	return source, err
}
