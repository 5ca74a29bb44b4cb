package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// FindMachine returns the machine with the given name.
func (c *Cluster) FindMachine(name string) (machine Machine, found bool) {
	if index := slices.IndexFunc(c.Machines, func(machine Machine) bool { return machine.Name == name }); index >= 0 {
		return c.Machines[index], true
	}
	return Machine{}, false
}

// HasEndpoint reports whether the named machine has an endpoint_port.
func (c *Cluster) HasEndpoint(name string) bool {
	machine, _ := c.FindMachine(name)
	return machine.EndpointPort != 0
}

// IsEndpointPort reports whether a machine on host has that endpoint_port.
func (c *Cluster) IsEndpointPort(host string, port int) bool {
	return slices.ContainsFunc(c.Machines, func(machine Machine) bool {
		return machine.EndpointPort == port && NormalizeHost(machine.Host) == NormalizeHost(host)
	})
}

// GetEndpointAddress returns the host:port that clients connect to.
func (m Machine) GetEndpointAddress() string { return joinAddress(m.Host, m.EndpointPort) }

// GetEndpointListenAddress returns the host:port that the endpoint binds.
func (m Machine) GetEndpointListenAddress() string {
	return joinAddress(cmp.Or(m.ListenHost, m.Host), m.EndpointPort)
}

// computeEndpointPort counts down from the last port of the plan, towards the monitor ports. Machines with
// fewer than two nodes have nothing to share, and get no endpoint.
func (p Plan) computeEndpointPort(machineIndex int) int {
	nodeCount := p.ShardCount * p.ReplicaCount
	if nodeCount < 2*len(p.Machines) {
		return 0
	}
	return p.BasePort + PortsPerNode*nodeCount - 1 - countOnHost(p.Machines[:machineIndex], p.Machines[machineIndex].Host)
}

// CountMachinesOnHost returns the number of machines that share host.
func (c *Cluster) CountMachinesOnHost(host string) int { return countOnHost(c.Machines, host) }

func countOnHost(machines []Machine, host string) (count int) {
	for _, machine := range machines {
		if machine.Host == host || IsLoopback(machine.Host) && IsLoopback(host) {
			count++
		}
	}
	return count
}

func (b *builder) checkEndpointPorts() {
	for index, machine := range b.cluster.Machines {
		key, port := fmt.Sprintf("machine[%d].endpoint_port", index), machine.EndpointPort
		b.checkRange(key, int64(port), 0, maxPort)
		if owner, found := b.portOwners[hostPort{machine.Host, port}]; found {
			b.rejectValue(key, port, "node %d already uses this port on host %s", owner, machine.Host)
		} else if earlier := (Cluster{Machines: b.cluster.Machines[:index]}); port != 0 && earlier.IsEndpointPort(machine.Host, port) {
			b.rejectValue(key, port, "another machine uses this port on host %s", machine.Host)
		}
	}
}
