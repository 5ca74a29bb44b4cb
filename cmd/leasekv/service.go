package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/node/endpoint"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// serviceRunners has a function for each of service.Kinds, which returns nil once ctx is done.
var serviceRunners = map[service.Kind]func(ctx context.Context, options service.Options) error{
	service.Log:      sharedlog.Run,
	service.Endpoint: endpoint.Run,
}

func newServiceCommand() *cobra.Command {
	var options service.Options
	command := &cobra.Command{
		Use:    "service KIND --config FILE",
		Short:  "Run a process that the nodes of a machine share",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			machine, isSupervised := service.GetInheritedMachine()
			instance := service.Instance{Machine: machine.Name, Kind: service.Kind(arguments[0])}
			if err := checkServiceKind(instance.Kind); err != nil {
				return err
			}
			if !isSupervised {
				return errors.New("only leasekv machine and leasekv local can start a service")
			}
			if options.Cluster, err = loadClusterWithMembers(options.ClusterFile, options.MembersFile); err != nil {
				return err
			}
			if options.EnableFaults {
				listener, err := adminserver.AdvertiseProcess(instance.FormatProcessSocket(options.Cluster))
				if err != nil {
					return err
				}
				defer listener.Close()
			}
			options.Liveness = new(service.Liveness)
			responder, err := options.Liveness.StartResponder(machine, instance.Kind)
			if err != nil {
				return err
			}
			defer responder.Close()
			options.Machine, options.Logger = machine, newLogger(command).With("service", instance.Kind, "machine", machine.Name)
			if err := affinity.RaisePriority(); err != nil {
				options.Logger.Info("the service keeps the CPU priority of a node, which delays requests on busy CPUs", "error", err)
			}
			return serviceRunners[instance.Kind](command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.ClusterFile, "config", "", "cluster `FILE`")
	command.Flags().StringVar(&options.MembersFile, "members", "", membersUsage)
	command.Flags().BoolVar(&options.EnableFaults, "enable-faults", false, enableFaultsUsage)
	markFlagsRequired(command, "config")
	return command
}

func checkServiceKind(kind service.Kind) error {
	if serviceRunners[kind] == nil {
		return fmt.Errorf("service %q is unknown, expected one of %v", kind, service.Kinds)
	}
	return nil
}
