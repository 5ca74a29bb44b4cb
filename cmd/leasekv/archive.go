package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/shard/feedtext"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// archiverFlags are those of leasekv archive.
type archiverFlags struct {
	copyFlags
	archiveFlags
	options        archive.Options
	metricsAddress string
}

func newArchiveCommand() *cobra.Command {
	var f archiverFlags
	command := &cobra.Command{
		Use:   "archive --archive LOCATION",
		Short: "Continuously store backups and every change, for a restore to any time",
		Long: `Store base backups of a running cluster, and its change feed every second, until interrupted.

The next run continues the archive. leasekv restore and leasekv export read it with --time.
A location holds one incarnation of one cluster, and has one writer.`,
		Example: "  leasekv archive --config cluster.toml --archive /mnt/archive\n  leasekv archive check --archive /mnt/archive",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runArchiver(command.Context(), command) },
	}
	flags := command.Flags()
	f.registerFlags(flags)
	f.registerLocationFlags(command)
	flags.IntVar(&f.concurrency, "concurrency", 4, "number of shards whose base backups are copied at a time")
	flags.DurationVar(&f.options.BaseInterval, "base-interval", 6*time.Hour, "time between the base backups of a shard")
	flags.DurationVar(&f.options.Retention, "retention", 7*24*time.Hour, "how long a time remains restorable")
	flags.StringVar(&f.recipientsFile, "recipients-file", "", "encrypt to the public age keys in `FILE`")
	flags.StringVar(&f.metricsAddress, "metrics-listen", "", "`HOST:PORT` that serves /metrics, without TLS")
	markFlagsRequired(command, "archive")
	command.AddCommand(newArchiveCheckCommand(), newArchiveFeedCommand())
	return command
}

func (f *archiverFlags) runArchiver(ctx context.Context, command *cobra.Command) error {
	options := f.options
	if min(options.BaseInterval, options.Retention) < time.Second {
		return fmt.Errorf("--base-interval %v and --retention %v must be at least 1s", options.BaseInterval, options.Retention)
	}
	target, err := f.openArchive()
	if err != nil {
		return err
	}
	if options.Options, err = f.newOptions(command); err != nil {
		return err
	}
	cluster, status := *options.Client.GetCluster(), options.Client.GetClusterStatus(ctx)
	if len(status.ListHistories()) == 0 {
		return errors.New("no initialized node responds: see leasekv status")
	}
	if cluster.Incarnation, err = status.FindOrigin(); err != nil {
		return err
	}
	options.Source = archive.Source{ClusterID: cluster.ID, Origin: cluster.Incarnation}
	if options.FeedClient, err = dialCluster(ctx, &cluster); err != nil {
		return err
	}
	defer options.FeedClient.Close()
	archiver, err := archive.NewArchiver(ctx, target, options)
	if err != nil {
		return err
	}
	if f.metricsAddress != "" {
		listener, err := net.Listen("tcp", f.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(archiver.NewLagMetric())
		server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadTimeout: 10 * time.Second}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // Prometheus reports a target that is down.
	}
	return archiver.RunUntilDone(ctx)
}

func newArchiveCheckCommand() *cobra.Command {
	var (
		flags    archiveFlags
		gapTexts []string
	)
	command := &cobra.Command{
		Use:     "check --archive LOCATION",
		Short:   "Verify an archive, and list the times that it can restore",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			acceptedGaps := map[archive.Interval]bool{}
			for _, text := range gapTexts {
				gap, err := archive.ParseInterval(text)
				if err != nil {
					return fmt.Errorf("--accept-gap: %w", err)
				}
				acceptedGaps[gap] = true
			}
			source, err := flags.openArchive()
			if err != nil {
				return err
			}
			report, err := source.CheckObjects(command.Context())
			if err != nil {
				return err
			}
			return printArchiveReport(command.OutOrStdout(), report, acceptedGaps)
		},
	}
	flags.registerReaderFlags(command)
	command.Flags().StringSliceVar(&gapTexts, "accept-gap", nil, "do not fail because of the gap `FIRST/LAST`, as an earlier check has printed it; repeatable")
	markFlagsRequired(command, "archive")
	return command
}

// printArchiveReport returns the problems of report, and an error for each gap that is not in acceptedGaps.
func printArchiveReport(output io.Writer, report *archive.Report, acceptedGaps map[archive.Interval]bool) error {
	fmt.Fprintf(output, "read %d base backups and %d segments of %v\n", report.BaseCount, report.SegmentCount, report.Source)
	for _, interval := range report.Restorable {
		fmt.Fprintf(output, "restorable from %v to %v\n", interval.First, interval.Last)
	}
	problems := report.Problems
	if len(report.Restorable) == 0 {
		problems = append(problems, errors.New("there is no time at which every shard can be restored"))
	}
	for _, gap := range report.Gaps {
		if !acceptedGaps[gap] {
			problems = append(problems, fmt.Errorf("the archive has a gap, whose times cannot be restored: to accept it, pass --accept-gap %v", gap))
		}
	}
	return errors.Join(problems...)
}

func newArchiveFeedCommand() *cobra.Command {
	var (
		flags            archiveFlags
		fromText, toText string
	)
	command := &cobra.Command{
		Use:     "feed --archive LOCATION --from TIME",
		Short:   "Print the archived changes between two times as lines of JSON, shard by shard",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			first, firstErr := archive.ParseTime(fromText)
			last, lastErr := archive.ParseTime(toText)
			if err := errors.Join(firstErr, lastErr); err != nil {
				return err
			}
			if first >= last {
				return fmt.Errorf("--from %v must precede --to %v", first, last)
			}
			selection, err := flags.selectInterval(command.Context(), archive.Interval{First: first, Last: last})
			if err != nil {
				return err
			}
			defer selection.Close()
			output := bufio.NewWriter(command.OutOrStdout())
			var object, line []byte
			err = selection.VisitChanges(command.Context(), first, func(shard int, record *kv.FeedRecord) error {
				object = feedtext.AppendJSON(object[:0], record)
				line = appendFeedLine(line[:0], shard, record.ID.String(), object)
				_, err := output.Write(line)
				return err
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "the changes are complete up to %v\n", selection.CompleteTime)
			return output.Flush()
		},
	}
	flags.registerReaderFlags(command)
	command.Flags().StringVar(&fromText, "from", "", "print the changes after this `TIME`, such as 2027-01-09T14:30:00Z")
	command.Flags().StringVar(&toText, "to", "latest", "print the changes up to this `TIME`")
	markFlagsRequired(command, "archive", "from")
	return command
}
