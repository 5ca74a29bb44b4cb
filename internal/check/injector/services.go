package injector

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// FindServices returns the services of each machine whose nodes are all among nodes.
func (i *Injector) FindServices(nodes []topology.Node) (instances []service.Instance) {
	cluster, ids := i.client.GetCluster(), GetNodeIDs(nodes)
	for _, machine := range cluster.GetMachineNames() {
		machineNodes := cluster.GetMachineNodes(machine)
		if len(machineNodes) == 0 || slices.ContainsFunc(machineNodes, func(node topology.Node) bool { return !slices.Contains(ids, node.ID) }) {
			continue
		}
		for _, kind := range service.SelectKinds(cluster, machine) {
			instances = append(instances, service.Instance{Machine: machine, Kind: kind})
		}
	}
	return instances
}

// PauseService sends SIGSTOP to a service.
func (i *Injector) PauseService(instance service.Instance) error {
	return signalProcess(i.getServiceSocket(instance), unix.SIGSTOP)
}

// ResumeService sends SIGCONT to a service.
func (i *Injector) ResumeService(instance service.Instance) error {
	return signalProcess(i.getServiceSocket(instance), unix.SIGCONT)
}

// KillService sends SIGKILL to a service and waits until it has exited. Its supervisor restarts it.
func (i *Injector) KillService(ctx context.Context, instance service.Instance) error {
	return killProcess(ctx, i.getServiceSocket(instance))
}

// KillAndHoldService is KillService, but the supervisor restarts the service only after HealService.
func (i *Injector) KillAndHoldService(ctx context.Context, instance service.Instance) error {
	if i.directory == "" {
		return errNoDirectory
	}
	if err := i.directory.HoldService(instance); err != nil {
		return err
	}
	return i.KillService(ctx, instance)
}

// HealService ends a hold or a pause of a service.
func (i *Injector) HealService(instance service.Instance) error {
	if i.directory != "" {
		if err := i.directory.ReleaseService(instance); err != nil {
			return err
		}
	}
	return ignoreMissingProcess(i.ResumeService(instance))
}

func (i *Injector) getServiceSocket(instance service.Instance) string {
	return instance.FormatProcessSocket(i.client.GetCluster())
}

func ignoreMissingProcess(err error) error {
	if errors.Is(err, adminclient.ErrNoProcess) {
		return nil
	}
	return err
}

// ForEachProcess acts concurrently on nodes and on those of FindServices that run: nodes without a supervisor have none.
func (i *Injector) ForEachProcess(nodes []topology.Node, actOnNode func(topology.Node) error, actOnService func(service.Instance) error) error {
	var group errgroup.Group
	for _, instance := range i.FindServices(nodes) {
		group.Go(func() error {
			if err := ignoreMissingProcess(actOnService(instance)); err != nil {
				return fmt.Errorf("service %s: %w", instance, err)
			}
			return nil
		})
	}
	return errors.Join(adminclient.ForEachNode(nodes, actOnNode), group.Wait())
}
