package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/simbuild"
)

// clusterFlags select the cluster simulator. See docs/testing/cluster-simulator.md.
type clusterFlags struct {
	isEnabled bool
	defect    string
	focus     []string
}

func (f *clusterFlags) registerFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.isEnabled, "cluster", false, "simulate a whole cluster, built from the module in the working directory")
	command.Flags().StringVar(&f.defect, "defect", "", "with --cluster, plant the defect of this `NAME`")
	command.Flags().StringSliceVar(&f.focus, "focus", nil, "with --cluster, make the faults and commands of these `NAMES` frequent")
	command.MarkFlagsMutuallyExclusive("cluster", "service")
	command.MarkFlagsMutuallyExclusive("cluster", "sequencing")
}

func (f *clusterFlags) buildProgram(ctx context.Context) (program simbuild.Program, removeProgram func(), err error) {
	directory, err := os.MkdirTemp("", "leasekv-sim-")
	if err != nil {
		return program, nil, err
	}
	removeProgram = func() { _ = os.RemoveAll(directory) }
	if program.Path, err = simbuild.BuildProgram(ctx, directory); err != nil {
		removeProgram()
	}
	program.Defect, program.Focus = f.defect, f.focus
	return program, removeProgram, err
}
