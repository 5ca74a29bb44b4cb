package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func registerDirectionFlag(command *cobra.Command, direction *faultapi.Direction) {
	command.Flags().StringVar((*string)(direction), "direction", string(faultapi.DirectionBoth), "both, in or out, as seen from the selected nodes")
}

func (f *faultFlags) newIsolateCommand() *cobra.Command {
	var direction faultapi.Direction
	var cutsClients bool
	command := f.newInjectionCommand("isolate", "Cut the links between the selected nodes and all other nodes",
		func(ctx context.Context, target faultTarget) error {
			changes := []injector.Change{injector.IsolateNodes(target.client.GetCluster(), target.nodes, direction)}
			if cutsClients {
				changes = append(changes, injector.CutClients(true))
			}
			return target.changeGateways(ctx, target.ApplyChanges(ctx, target.nodes, changes...), func(faults *faultapi.GatewayFaults) { faults.IsCut = faults.IsCut || cutsClients })
		})
	command.Flags().BoolVar(&cutsClients, "clients", false, "also drop the packets of clients, in both directions")
	registerDirectionFlag(command, &direction)
	return command
}

func (f *faultFlags) newLinkRuleCommand(name, summary string, rule *faultapi.LinkRule) *cobra.Command {
	var peers nodeSelector
	command := f.newInjectionCommand(name, summary, func(ctx context.Context, target faultTarget) error {
		nodes, err := peers.selectNodes(ctx, target.client)
		if err != nil {
			return err
		}
		rule.Peers = injector.GetNodeIDs(nodes)
		if err := target.ApplyChanges(ctx, target.nodes, injector.AddLinkRule(*rule)); err != nil || !rule.IsCut {
			return err
		}
		return target.CutGateways(ctx, target.machineNames, peers.selectMachines(nodes, false))
	})
	peers.registerFlags(command.Flags(), "peer-", "affect the links to")
	registerDirectionFlag(command, &rule.Direction)
	return command
}

func (f *faultFlags) newCutCommand() *cobra.Command {
	command := f.newLinkRuleCommand("cut", "Cut the links to some peers", &faultapi.LinkRule{IsCut: true})
	command.MarkFlagsOneRequired("peer-node", "peer-leader", "peer-machine", "peer-zone")
	return command
}

func (f *faultFlags) newLinkCommand() *cobra.Command {
	var rule faultapi.LinkRule
	command := f.newLinkRuleCommand("link", "Delay, reorder, drop or duplicate messages, on all links by default", &rule)
	flags := command.Flags()
	flags.DurationVar(&rule.Delay, "delay", 0, "fixed delay of each message")
	flags.DurationVar(&rule.Jitter, "reorder", 0, "maximum of a further random delay, which reorders messages")
	flags.Float64Var(&rule.Loss, "loss", 0, "probability of dropping a message, from 0 to 1")
	flags.Float64Var(&rule.Duplication, "duplicate", 0, "probability of duplicating a message, from 0 to 1")
	command.MarkFlagsOneRequired("delay", "reorder", "loss", "duplicate")
	return command
}

func (f *faultFlags) newClockCommand() *cobra.Command {
	var (
		command  *cobra.Command
		source   injector.ClockSource
		skew     float64
		step     time.Duration
		isFrozen bool
	)
	command = f.newInjectionCommand("clock", "Skew, step or freeze the clocks", func(ctx context.Context, target faultTarget) error {
		if err := source.Validate(); err != nil {
			return err
		}
		if step < 0 {
			return fmt.Errorf("--step %v must not be negative, because the clocks are monotonic", step)
		}
		changes := []injector.Change{injector.StepClock(source, step)}
		if command.Flags().Changed("skew") {
			changes = append(changes, injector.SkewClock(source, skew))
		}
		if command.Flags().Changed("freeze") {
			changes = append(changes, injector.FreezeClock(source, isFrozen))
		}
		return target.ApplyChanges(ctx, target.nodes, changes...)
	})
	flags := command.Flags()
	flags.StringVar((*string)(&source), "source", string(injector.BothClocks), "both, raw (CLOCK_MONOTONIC_RAW) or boot (CLOCK_BOOTTIME)")
	flags.Float64Var(&skew, "skew", 0, "error of the rate: -0.005 is 0.5% slow")
	flags.DurationVar(&step, "step", 0, "move forward by this duration")
	flags.BoolVar(&isFrozen, "freeze", false, "stop the clock; --freeze=false continues it")
	command.MarkFlagsOneRequired("skew", "step", "freeze")
	return command
}

func (f *faultFlags) newLagCommand() *cobra.Command {
	var lag time.Duration
	command := f.newInjectionCommand("lag", "Delay every iteration of the event loop", func(ctx context.Context, target faultTarget) error {
		return target.changeGateways(ctx, target.ApplyChanges(ctx, target.nodes, injector.LagLoop(lag)), func(faults *faultapi.GatewayFaults) { faults.LoopLag = lag })
	})
	command.Flags().DurationVar(&lag, "delay", 300*time.Millisecond, "delay of each iteration")
	return command
}

func (f *faultFlags) newDiskCommand() *cobra.Command {
	var disk faultapi.DiskSettings
	command := f.newInjectionCommand("disk", "Delay, stall or fail the disk; replaces earlier disk faults", func(ctx context.Context, target faultTarget) error {
		return target.ApplyChanges(ctx, target.nodes, injector.SetDiskFaults(disk))
	})
	flags := command.Flags()
	flags.BoolVar(&disk.IsStalled, "stall", false, "block writes and syncs")
	flags.BoolVar(&disk.IsFailing, "fail", false, "fail the next write or sync, which ends the process")
	flags.BoolVar(&disk.DropsUnsyncedWrites, "drop-unsynced", false, "make a later kill lose unsynced writes, as a power loss does")
	flags.DurationVar(&disk.Delay, "delay", 0, "delay of each disk operation")
	command.MarkFlagsOneRequired("stall", "fail", "drop-unsynced", "delay")
	return command
}

func (f *faultFlags) newPauseCommand() *cobra.Command {
	return f.newInjectionCommand("pause", "Send SIGSTOP", func(ctx context.Context, target faultTarget) error {
		return target.changeGateways(ctx, target.PauseNodes(target.nodes), func(faults *faultapi.GatewayFaults) { faults.IsPaused = true })
	})
}

func (f *faultFlags) newResumeCommand() *cobra.Command {
	return f.newMaintenanceCommand("resume", "Send SIGCONT", func(ctx context.Context, target faultTarget) error {
		return errors.Join(target.ResumeNodes(target.nodes), target.ChangeGateways(ctx, target.machineNames, func(faults *faultapi.GatewayFaults) { faults.IsPaused = false }))
	})
}

func (f *faultFlags) newKillCommand() *cobra.Command {
	var isHeld bool
	command := f.newInjectionCommand("kill", "Send SIGKILL and wait for the exit", func(ctx context.Context, target faultTarget) error {
		killNodes := target.KillNodes
		if isHeld {
			killNodes = target.KillAndHold
		} else if f.duration != 0 {
			return errors.New("--for needs --hold, because the supervisor otherwise restarts the nodes at once")
		}
		return target.changeGateways(ctx, killNodes(ctx, target.nodes), func(faults *faultapi.GatewayFaults) { faults.IsKilled, faults.IsHeld = true, isHeld })
	})
	command.Flags().BoolVar(&isHeld, "hold", false, "postpone the restart until heal; needs the supervisor's --data-dir")
	return command
}

func (f *faultFlags) newHealCommand() *cobra.Command {
	return f.newMaintenanceCommand("heal", "End all faults, resume paused nodes and restart held nodes", healTarget)
}

func (f *faultFlags) newShowCommand() *cobra.Command {
	var (
		command *cobra.Command
		isJSON  bool
	)
	command = f.newMaintenanceCommand("show", "List the nodes that have faults", func(ctx context.Context, target faultTarget) error {
		statuses, err := target.GetFaults(ctx, target.nodes)
		if isJSON {
			return cmp.Or(printJSON(command.OutOrStdout(), statuses), err)
		}
		return cmp.Or(printFaultTable(command.OutOrStdout(), statuses), err)
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print the settings and counters of every selected node as JSON")
	return command
}

func printFaultTable(output io.Writer, statuses map[raft.NodeID]injector.NodeFaults) error {
	table := newTable(output, "NODE\tFAULTS")
	for _, id := range slices.Sorted(maps.Keys(statuses)) {
		switch status := statuses[id]; {
		case status.IsHeld:
			fmt.Fprintf(table, "%d\tkilled and held\n", id)
		case status.IsPaused:
			fmt.Fprintf(table, "%d\tpaused\n", id)
		case !status.Settings.IsZero():
			settings, err := json.Marshal(status.Settings)
			if err != nil {
				return err
			}
			fmt.Fprintf(table, "%d\t%s\n", id, settings)
		}
	}
	return table.Flush()
}
