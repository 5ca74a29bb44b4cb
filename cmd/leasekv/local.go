package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func newLocalCommand() *cobra.Command {
	var (
		options      supervisor.Options
		plan         topology.Plan
		machineCount int
	)
	command := &cobra.Command{
		Use:   "local --data-dir DIR",
		Short: "Run a whole cluster on this host",
		Long: `Run a whole cluster on this host, in the foreground, with one process per node.

A new directory is initialized. An existing one is reopened with the settings in
DIR/cluster.toml. A line that starts with "ready" is printed once every shard holds a lease.`,
		Example: "  leasekv local --shards 64 --replicas 5 --machines 5 --data-dir /var/tmp/leasekv",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			if machineCount < 0 || machineCount > topology.MaxMachineCount {
				return fmt.Errorf("--machines %d must be between 1 and %d", machineCount, topology.MaxMachineCount)
			}
			plan.Machines = topology.NewLocalMachines(machineCount)
			options.OnReady = func(cluster *topology.Cluster) {
				addresses := cluster.Nodes[0].GetClientAddress()
				if address, found := cluster.FindGatewayAddress(cluster.Nodes[0].Machine); found {
					addresses += "\ngateway for any Redis client: " + address
				}
				fmt.Fprintf(command.OutOrStdout(), supervisor.ReadyPrefix+": %d shards x %d replicas at %s\n", cluster.ShardCount, cluster.ReplicaCount, addresses)
			}
			if err := completeSupervisorOptions(command, &options); err != nil {
				return err
			}
			return supervisor.RunLocal(command.Context(), options, plan)
		},
	}
	registerSupervisorFlags(command, &options)
	registerPlanFlags(command.Flags(), &plan)
	command.Flags().IntVar(&machineCount, "machines", 0, "number of simulated machines, named m1, m2, ... (default: one per replica)")
	return command
}

const enableFaultsUsage = "accept leasekv fault (for tests only)"

func registerSupervisorFlags(command *cobra.Command, options *supervisor.Options) {
	command.Flags().StringVar((*string)(&options.Directory), "data-dir", "", "`DIR` for the nodes' data and logs")
	command.Flags().BoolVar(&options.EnableFaults, "enable-faults", false, enableFaultsUsage)
	markFlagsRequired(command, "data-dir")
}

func completeSupervisorOptions(command *cobra.Command, options *supervisor.Options) (err error) {
	options.Logger = newLogger(command)
	options.Executable, err = findInstalledExecutable(os.Args[0])
	return err
}

// findInstalledExecutable returns the path by which this program was started. os.Executable resolves
// symbolic links, so nodes would keep running the former target after an upgrade.
func findInstalledExecutable(programName string) (string, error) {
	running, err := os.Executable()
	path, _ := exec.LookPath(programName)
	path, _ = filepath.Abs(path)
	// The parent process may pass any programName.
	if target, _ := filepath.EvalSymlinks(path); target == running {
		return path, err
	}
	return running, err
}
