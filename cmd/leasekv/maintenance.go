package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

// operatorFlags are common to member, drain and restart.
type operatorFlags struct {
	clusterFlags
	parallelism int
	timeout     time.Duration
	// roundCount, unless 0, raises the default of parallelism so that all shards change in that many rounds.
	roundCount int
}

func (f *operatorFlags) registerOperatorFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	f.registerFlags(flags)
	flags.IntVar(&f.parallelism, "parallel", member.DefaultParallelism, "number of shards that change at one time")
	flags.DurationVar(&f.timeout, "timeout", time.Hour, "when to stop waiting; running the command again resumes it")
}

// runOperator keeps the file of --config current while operate runs, and then prints the machines.
func (f *operatorFlags) runOperator(command *cobra.Command, operate func(context.Context, *member.Operator) error) error {
	cluster, err := f.loadClusterFile()
	if err != nil {
		return err
	}
	ctx, cancel := applyTimeout(command.Context(), f.timeout)
	defer cancel()
	if f.roundCount > 0 && !command.Flags().Changed("parallel") {
		f.parallelism = max(f.parallelism, cluster.ShardCount/f.roundCount)
	}
	var saveErr error
	client := adminclient.NewClient(cluster)
	operator, err := member.NewOperator(ctx, client, member.Options{
		Parallelism: f.parallelism,
		Command:     formatCommand(command),
		OnProgress:  newLinePrinter(command),
		OnChange: func(cluster *topology.Cluster) {
			if len(f.seeds) == 0 {
				saveErr = cluster.UpdateClusterFile(f.getClusterFile())
			}
		},
	})
	if err == nil {
		err = operate(ctx, operator)
	}
	if saveErr != nil {
		newLogger(command).Warn("the cluster file is outdated, and works only while one of its nodes runs", "error", saveErr)
	}
	if err != nil {
		return err
	}
	table := newTable(command.OutOrStdout(), "MACHINE\tHOST\tNODES\tLEARNERS\tLEADERS\tPREFERRED\tSTATE")
	cluster = operator.GetCluster()
	status := client.WithCluster(cluster).GetClusterStatus(ctx)
	for _, machine := range cluster.Machines {
		printMachineRow(table, cluster, status, machine)
	}
	return table.Flush()
}

func printMachineRow(table *tabwriter.Writer, cluster *topology.Cluster, status adminclient.ClusterStatus, machine topology.Machine) {
	nodes := cluster.GetMachineNodes(machine.Name)
	countNodes := func(isMatch func(node topology.Node) bool) (count int) {
		for _, node := range nodes {
			if isMatch(node) {
				count++
			}
		}
		return count
	}
	state := "active"
	if len(nodes) == 0 {
		state = "unused"
	} else if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.IsDrained }) {
		state = "drained"
	}
	if count := countNodes(func(node topology.Node) bool { return status.Shards[node.Shard].Members[node.Replica].Status == nil }); count > 0 {
		state += fmt.Sprintf(", %d unreachable", count)
	}
	if machine.Zone != "" {
		machine.Host += "@" + machine.Zone
	}
	fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%s\n", machine.Name, machine.Host, len(nodes),
		countNodes(func(node topology.Node) bool { return node.IsLearner }),
		countNodes(func(node topology.Node) bool { return status.Shards[node.Shard].Leader == node.ID }),
		countNodes(func(node topology.Node) bool { return cluster.GetPreferredLeader(node.Shard) == node.ID }), state)
}

// drainRoundCount bounds the sequential steps of a drain, each of which writes the whole
// configuration document (journal/configuration-group.md).
const drainRoundCount = 4

func newDrainCommand() *cobra.Command {
	var (
		f      = operatorFlags{roundCount: drainRoundCount}
		isUndo bool
	)
	command := &cobra.Command{
		Use:   "drain MACHINE",
		Short: "Move all leaders off a machine, and keep them off",
		Long: `Spread a machine's leaders evenly over the other machines. Its nodes still vote, and it stays
drained across restarts. With --undo, wait until its nodes have caught up, and give it leaders again.`,
		Example: "  leasekv drain --config cluster.toml m2\n  leasekv drain --config cluster.toml m2 --undo",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return f.runOperator(command, func(ctx context.Context, operator *member.Operator) error {
				if isUndo {
					return operator.UndoDrain(ctx, arguments[0])
				}
				return operator.DrainMachine(ctx, arguments[0])
			})
		},
	}
	f.registerOperatorFlags(command)
	command.Flag("parallel").DefValue = fmt.Sprintf("1/%d of the shards, at least %d", drainRoundCount, member.DefaultParallelism)
	command.Flags().BoolVar(&isUndo, "undo", false, "end the drain")
	return command
}

func newRestartCommand() *cobra.Command {
	var (
		f     operatorFlags
		isAll bool
	)
	command := &cobra.Command{
		Use:   "restart (MACHINE... | --all)",
		Short: "Restart nodes without an outage, one machine at a time",
		Long: `Stop each node as SIGTERM does, once its shard has a quorum without it, and wait until its
supervisor has started it again and it has caught up. The new process runs the installed binary.
To change a setting, use leasekv setting set.

Once the first machine can stop, the restart is a plan, which continues without this command.
Repeating a cancelled restart within 24 hours skips the nodes that it has restarted, unless their
binary or cluster file has changed since.`,
		RunE: func(command *cobra.Command, names []string) error {
			if isAll == (len(names) > 0) {
				return errors.New("either machine names or --all is required")
			}
			return f.runOperator(command, func(ctx context.Context, operator *member.Operator) error {
				if cluster := operator.GetCluster(); isAll {
					names = slices.DeleteFunc(cluster.GetMachineNames(), func(name string) bool { return len(cluster.GetMachineNodes(name)) == 0 })
				}
				if err := f.checkRestartEffects(ctx); err != nil {
					return fmt.Errorf("%w; nothing was restarted", err)
				}
				return operator.PlanRestart(ctx, names)
			})
		},
	}
	f.registerOperatorFlags(command)
	command.Flags().BoolVar(&isAll, "all", false, "every machine")
	return command
}

// checkRestartEffects returns an error if the new processes would ignore an edit of the cluster file, or drop users of the present ones.
func (f *operatorFlags) checkRestartEffects(ctx context.Context) error {
	file, err := f.loadClusterFile()
	if err != nil {
		return err
	}
	client, err := f.loadClient()
	if err != nil {
		return err
	}
	return cmp.Or(client.GetDocument().CheckFileSettings(file), client.CheckUpgrade(ctx))
}
