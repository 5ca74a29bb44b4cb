package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
)

const checkTimeoutUsage = "limit of the linearizability search for one key; exceeding it fails the check"

func newCheckCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "check DIR",
		Short:   "Check a history of leasekv chaos against the promises",
		Long:    "Check a history of leasekv chaos against the promises P1 to P9, and write DIR/timeline.html.",
		Example: "  leasekv check chaos-results/f3-machine",
		Args:    cobra.ExactArgs(1),
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, arguments []string) error {
			return checkHistory(command.Context(), command.OutOrStdout(), arguments[0], timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "check-timeout", history.DefaultTimeout, checkTimeoutUsage)
	return command
}

func checkHistory(ctx context.Context, output io.Writer, directory string, timeout time.Duration) error {
	report, err := history.Check(ctx, directory, timeout)
	if err != nil {
		return err
	}
	timelineFile := filepath.Join(directory, "timeline.html")
	if err = errors.Join(report.WriteText(output), report.SaveTimeline(timelineFile)); err == nil {
		fmt.Fprintf(output, "\ntimeline: %s\n\n", timelineFile)
	}
	return errors.Join(err, report.GetError())
}
