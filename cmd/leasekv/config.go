package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func newConfigCommand() *cobra.Command {
	var (
		plan       topology.Plan
		listenHost string
	)
	command := &cobra.Command{
		Use:   "config [NAME=]HOST[@ZONE]...",
		Short: "Print a new cluster file for a list of machines",
		Long: `Print a commented cluster file with a random cluster ID.

Each argument is one machine: a host name or an IP address, optionally with a name and a zone.
The default names are m1, m2, ... With zones, each shard is placed so that it can lose any one.
Generate the file once and copy it to every machine.`,
		Example: "  leasekv config --shards 64 --replicas 3 --tls a=10.0.0.1@east b=10.0.1.1@west c=db3.internal@north > cluster.toml",
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return errors.New("give at least one machine, as HOST or NAME=HOST; see leasekv config --help")
			}
			plan.Machines = topology.NewLocalMachines(len(arguments))
			for index, argument := range arguments {
				machine, err := parseMachine(argument)
				if err != nil {
					return err
				}
				if !strings.Contains(argument, "=") {
					machine.Name, machine.Host = "", machine.Name
				}
				machine.Name, machine.ListenHost = cmp.Or(machine.Name, plan.Machines[index].Name), listenHost
				plan.Machines[index] = machine
			}
			cluster, err := topology.GenerateCluster(plan)
			if err != nil {
				return err
			}
			if _, err := command.OutOrStdout().Write(cluster.Format()); err != nil {
				return fmt.Errorf("write the cluster file: %w", err)
			}
			return nil
		},
	}
	registerPlanFlags(command.Flags(), &plan)
	command.Flags().StringVar(&listenHost, "listen-host", "", "address that nodes bind, such as 0.0.0.0 (default: each machine's HOST)")
	command.Flags().BoolVar(&plan.AllowInsecure, "allow-insecure", false, "set allow_insecure = true, which an address other than loopback needs without --tls")
	return command
}
