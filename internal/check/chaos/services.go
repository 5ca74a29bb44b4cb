package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// serviceChange begins or ends the part of a fault that acts on the service of a machine.
type serviceChange func(faults *faultapi.GatewayFaults, isActive bool)

// listWholeMachines returns the machines that have a service, and all of whose nodes are in nodes. The script
// of a shard disturbs none, even if that is the only shard.
func (s *script) listWholeMachines(nodes []topology.Node) []string {
	return slices.DeleteFunc(s.cluster.GetMachineNames(), func(name string) bool {
		members := s.cluster.GetMachineNodes(name)
		return s.isShardScript || !s.local.hasServices || len(members) == 0 ||
			slices.ContainsFunc(members, func(node topology.Node) bool { return !slices.Contains(nodes, node) })
	})
}

func (c *localCluster) changeServices(ctx context.Context, machineNames []string, change serviceChange, isActive bool) error {
	if change == nil || len(machineNames) == 0 {
		return nil
	}
	return c.Faults.ChangeGateways(ctx, machineNames, func(faults *faultapi.GatewayFaults) { change(faults, isActive) })
}

// getServiceCounters returns nil if the machine's gateway does not respond.
func (c *localCluster) getServiceCounters(ctx context.Context, machineName string) map[string]uint64 {
	if status, _ := c.Admin.GetGatewayStatus(ctx, machineName); status != nil && status.Report != nil {
		return status.Report.Counters
	}
	return nil
}

// waitForCounters waits until each of counters has risen in the gateway of the named machine.
func (s *script) waitForCounters(machineName string, counters ...string) {
	var first map[string]uint64
	s.retryStep(fmt.Sprintf("wait until the counters %v of %s rise", counters, machineName), func(ctx context.Context) error {
		current := s.local.getServiceCounters(ctx, machineName)
		if first == nil {
			first = current
		}
		for _, counter := range counters {
			if current[counter] <= first[counter] {
				return fmt.Errorf("%s is %d", counter, current[counter])
			}
		}
		return nil
	})
}

// waitForGrants waits until, on a majority of a shard's size among the named machines, the service holds a grant,
// syncs entries, and hears other services. Without that, a scenario would test only the nodes' own logs and sockets.
func (s *script) waitForGrants(machineNames []string) {
	if !s.local.hasServices {
		return
	}
	previous := map[string]map[string]uint64{}
	s.retryStep("wait until the services replicate entries", func(ctx context.Context) error {
		activeCount := 0
		for _, name := range machineNames {
			before, after := previous[name], s.local.getServiceCounters(ctx, name)
			hasRisen := func(counter string) bool { return before != nil && after[counter] > before[counter] }
			if previous[name] = after; after["service_open_grants"] > 0 && hasRisen("service_records") && hasRisen("service_received_frames") {
				activeCount++
			}
		}
		if majority := s.cluster.ReplicaCount/2 + 1; activeCount < majority {
			return fmt.Errorf("%d services are active, expected at least %d: %v", activeCount, majority, previous)
		}
		return nil
	})
}
