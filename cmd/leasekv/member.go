package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type memberFlags struct {
	operatorFlags
	basePort        uint16
	listenHost      string
	keepsLeaders    bool
	acceptsZoneRisk bool
	shard           int
	node            uint32
	source          string
}

// planFunc fills in plan. machines holds the command's arguments.
type planFunc func(plan *member.Plan, cluster *topology.Cluster, machines []topology.Machine) error

func newMemberCommand() *cobra.Command {
	var f memberFlags
	command := &cobra.Command{
		Use:   "member",
		Short: "Add, remove and move nodes while the cluster serves",
		Long: `Add, remove and move nodes while the cluster serves.

A MACHINE is the name of a known machine, or NAME=HOST[@ZONE] for a new one, on which
"leasekv machine --join" must run. Each new node catches up as a learner before it votes.
The change continues if the command ends, and running it again follows it; see leasekv plan.
The cluster file given here is updated; the copies on the machines need no update. With zones, a change is refused if after any
of its steps the loss of one zone would leave a shard without a majority.`,
		Example: `  leasekv member grow --config cluster.toml m6=10.0.0.6 m7=10.0.0.7
  leasekv member move --config cluster.toml --from m2 m8=10.0.0.8
  leasekv member replace --config cluster.toml --node 17 m6`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	f.registerOperatorFlags(command)
	command.PersistentFlags().Uint16Var(&f.basePort, "base-port", 0, "lowest port of new nodes (default: the lowest port in the cluster)")
	command.PersistentFlags().StringVar(&f.listenHost, "listen-host", "", "address that the nodes of a new machine bind (default: its HOST)")
	command.PersistentFlags().BoolVar(&f.keepsLeaders, "keep-leaders", false, "do not spread the preferred leaders evenly afterwards")
	command.PersistentFlags().BoolVar(&f.acceptsZoneRisk, "accept-zone-risk", false, "permit steps after which the loss of one zone would stop a shard")
	command.AddCommand(f.newZoneCommands()...)
	command.AddCommand(f.newNodeCommands()...)
	command.AddCommand(f.newClusterCommands()...)
	command.AddCommand(f.newSpareCommand())
	return command
}

func (f *memberFlags) newNodeCommands() []*cobra.Command {
	add := f.newPlanCommand("add --shard N MACHINE", "Give a shard one more node", cobra.ExactArgs(1),
		func(plan *member.Plan, cluster *topology.Cluster, machines []topology.Machine) error {
			if err := cluster.CheckShards(f.shard); err != nil {
				return err
			}
			return plan.AddNode(f.shard, machines[0])
		})
	add.Flags().IntVar(&f.shard, "shard", 0, "number of the shard")
	markFlagsRequired(add, "shard")
	var remove *cobra.Command
	remove = f.newPlanCommand("remove --node ID", "Remove a node from its shard", cobra.NoArgs,
		func(plan *member.Plan, cluster *topology.Cluster, _ []topology.Machine) error {
			err := plan.RemoveNode(raft.NodeID(f.node))
			if _, isMember := cluster.FindNode(raft.NodeID(f.node)); err == nil && !isMember {
				fmt.Fprintf(remove.OutOrStdout(), "node %d is not a member, so this run removes no node\n", f.node)
			}
			return err
		})
	replace := f.newPlanCommand("replace --node ID MACHINE", "Replace a node by a new one on another machine", cobra.ExactArgs(1),
		func(plan *member.Plan, _ *topology.Cluster, machines []topology.Machine) error {
			return plan.ReplaceNode(raft.NodeID(f.node), machines[0])
		})
	for _, command := range []*cobra.Command{remove, replace} {
		command.Flags().Uint32Var(&f.node, "node", 0, "`ID` of the node")
		markFlagsRequired(command, "node")
	}
	return []*cobra.Command{add, remove, replace}
}

func (f *memberFlags) newClusterCommands() []*cobra.Command {
	move := f.newPlanCommand("move --from NAME [MACHINE...]", "Move all nodes of a machine to the given machines, or to all others", cobra.ArbitraryArgs,
		func(plan *member.Plan, _ *topology.Cluster, machines []topology.Machine) error {
			return plan.MoveMachine(f.source, machines)
		})
	move.Flags().StringVar(&f.source, "from", "", "`NAME` of the machine to empty; it need not be running")
	markFlagsRequired(move, "from")
	grow := f.newPlanCommand("grow MACHINE...", "Move nodes to the given machines until the spread is even", cobra.RangeArgs(1, topology.MaxMachineCount),
		func(plan *member.Plan, _ *topology.Cluster, machines []topology.Machine) error {
			return plan.GrowCluster(machines)
		})
	resume := f.newPlanCommand("resume", "Complete the additions and replacements that have begun", cobra.NoArgs,
		func(plan *member.Plan, _ *topology.Cluster, _ []topology.Machine) error {
			plan.ResumeChanges()
			return nil
		})
	cancel := &cobra.Command{
		Use: "cancel", Short: "Cancel the plans that change members, and remove all learners", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return f.runOperator(command, func(ctx context.Context, operator *member.Operator) error {
				return operator.CancelChanges(ctx, f.applyFlags)
			})
		},
	}
	list := &cobra.Command{
		Use: "list", Short: "Show the machines, and bring the cluster file up to date", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return f.runOperator(command, func(context.Context, *member.Operator) error { return nil })
		},
	}
	return []*cobra.Command{move, grow, resume, cancel, list}
}

func (f *memberFlags) newZoneCommands() []*cobra.Command {
	zone := &cobra.Command{
		Use: "zone NAME@ZONE...", Short: "Set the zones of machines, without moving a node", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return f.applyChange(command, func(plan *member.Plan, _ *topology.Cluster) error {
				_, err := parseMachines(arguments, func(machine topology.Machine) (topology.Machine, error) {
					if machine.Zone == "" || machine.Host != "" {
						return machine, fmt.Errorf("machine %q must be given as NAME@ZONE", machine.Name)
					}
					return machine, plan.SetZone(machine.Name, machine.Zone)
				})
				return err
			})
		},
	}
	spread := f.newPlanCommand("spread", "Move nodes until every shard can lose any zone, and leaders into leader_zone", cobra.NoArgs,
		func(plan *member.Plan, _ *topology.Cluster, _ []topology.Machine) error { return plan.SpreadZones() })
	return []*cobra.Command{zone, spread}
}

func (f *memberFlags) newPlanCommand(usage, description string, checkArguments cobra.PositionalArgs, fillPlan planFunc) *cobra.Command {
	return &cobra.Command{Use: usage, Short: description, Args: checkArguments, RunE: func(command *cobra.Command, arguments []string) error {
		return f.applyChange(command, func(plan *member.Plan, cluster *topology.Cluster) error {
			machines, err := f.resolveMachines(plan, arguments)
			if err != nil {
				return err
			}
			return fillPlan(plan, cluster, machines)
		})
	}}
}

func (f *memberFlags) resolveMachines(plan *member.Plan, arguments []string) ([]topology.Machine, error) {
	return parseMachines(arguments, func(machine topology.Machine) (topology.Machine, error) {
		machine.ListenHost = f.listenHost
		return plan.ResolveMachine(machine)
	})
}

func (f *memberFlags) newSpareCommand() *cobra.Command {
	return f.newStoreCommand("spare MACHINE...", "Keep machines ready to take the nodes of one that fails", cobra.RangeArgs(1, topology.MaxMachineCount),
		func(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, _ *configuration.Document) error {
			var names []string
			err := member.AddSpareMachines(ctx, store, func(plan *member.Plan) ([]topology.Machine, error) {
				machines, err := f.resolveMachines(plan, command.Flags().Args())
				names = (&topology.Cluster{Machines: machines}).GetMachineNames()
				return machines, err
			})
			if err != nil {
				return err
			}
			reporting := store.GetClient().FindReportingMachines(ctx, names)
			for _, name := range names {
				state := "runs"
				if !slices.Contains(reporting, name) {
					state = "can be used once leasekv machine --join runs on it"
				}
				fmt.Fprintf(command.OutOrStdout(), "machine %s is a spare, and %s\n", name, state)
			}
			return nil
		})
}

func (f *memberFlags) applyChange(command *cobra.Command, fillPlan func(*member.Plan, *topology.Cluster) error) error {
	return f.runOperator(command, func(ctx context.Context, operator *member.Operator) error {
		return operator.ApplyChange(ctx, func(plan *member.Plan) error {
			f.applyFlags(plan)
			return fillPlan(plan, operator.GetCluster())
		})
	})
}

func (f *memberFlags) applyFlags(plan *member.Plan) {
	plan.BasePort, plan.KeepsLeaders, plan.AcceptsZoneRisk = cmp.Or(int(f.basePort), plan.BasePort), f.keepsLeaders, f.acceptsZoneRisk
}

func parseMachines(arguments []string, resolve func(topology.Machine) (topology.Machine, error)) ([]topology.Machine, error) {
	var machines []topology.Machine
	isNamed := map[string]bool{}
	for _, argument := range arguments {
		machine, err := parseMachine(argument)
		if err == nil {
			machine, err = resolve(machine)
		}
		if err != nil {
			return nil, err
		}
		if isNamed[machine.Name] {
			return nil, fmt.Errorf("machine %q is given twice", machine.Name)
		}
		machines, isNamed[machine.Name] = append(machines, machine), true
	}
	return machines, nil
}
