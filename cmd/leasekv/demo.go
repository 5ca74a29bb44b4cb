package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/demo"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, kill a machine under a checked load, and clean up",
		Long: `Start a cluster, kill a machine under a checked load, print the result, and clean up.

The cluster is sized to this machine: 64 shards x 5 nodes on 32 CPUs. Plain clients send a fifth of
the peak load to the gateways of the four machines that survive.
It uses free loopback ports and a directory in $TMPDIR.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Size, err = demo.MeasureSize(); err != nil {
				return err
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Output, options.Messages = command.OutOrStdout(), command.ErrOrStderr()
			return demo.Run(command.Context(), options)
		},
	}
	command.Flags().DurationVar(&options.SteadyDuration, "duration", demo.DefaultSteadyDuration, "measured time before the kill")
	command.Flags().StringVar(&options.Profile, "profile", "", topology.ProfileUsage)
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first of the cluster's ports (default: a free range)")
	command.Flags().BoolVar(&options.IsDirect, "direct", false, "send the whole peak load directly to the nodes")
	return command
}
