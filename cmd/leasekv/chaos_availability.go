package main

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/chaos"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
)

func newChaosAvailabilityCommand() *cobra.Command {
	f := chaosFlags{checkTimeout: history.DefaultTimeout}
	command := &cobra.Command{
		Use:   "availability",
		Short: "Measure what clients lose when a machine fails or turns slow",
		Long: `Start a cluster on this host, and run trials of each event under a checked load with a deadline
of 2 s. Print the failed requests, read gaps, latencies and elections of the median and the worst trial.
The exit status is 1 after a wrong answer, but not after a failed request.`,
		Example: "  leasekv chaos availability --shards 64 --events machine-killed,slow-links",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.completeOptions(command, f.options.ShardCount); err != nil {
				return err
			}
			options, err := f.getOptions("availability")
			if err == nil {
				options.Executable, err = os.Executable()
			}
			if err != nil {
				return err
			}
			return chaos.MeasureAvailability(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	f.registerLoadFlags(flags)
	f.registerClusterFlags(flags)
	flags.Lookup("gateways").Usage = "send the load to the gateways of the machines that do not fail, instead of through the Go client"
	flags.IntVar(&f.options.Load.ClientCount, "clients", 1, "number of Go clients that share the load")
	flags.StringVar(&f.options.LeaderZone, "leader-zone", "", "prefer leaders in this `ZONE`: z1, z2 or z3")
	flags.IntVar(&f.options.TrialCount, "trials", 10, "trials of each event")
	flags.StringSliceVar(&f.options.Events, "events", nil, "events (default all): "+strings.Join(chaos.ListAvailabilityEvents(), ", "))
	return command
}
