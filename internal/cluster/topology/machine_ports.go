package topology

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// SpareMonitorPortCount is the number of monitor ports that are reserved for machines that may join on the same host.
	SpareMonitorPortCount = 64
	spareGatewayPortCount = 16
	// MinMonitorPortGap is the number of machines that can join on one host of a generated cluster before
	// their monitor ports reach gateway_port. With this value, a cluster of the default size fits into 100 ports.
	MinMonitorPortGap = 30
)

// FindMonitorPort returns the port of the named machine's metrics and status page. Machines that
// share a host take consecutive ports from MonitorPort, in the order of listHostMachines. found is false if the
// machine is unknown or MonitorPort is 0.
func (c *Cluster) FindMonitorPort(name string) (port int, found bool) {
	return c.findMachinePort(name, c.MonitorPort)
}

// FindGatewayPort is FindMonitorPort for the named machine's gateway and GatewayPort.
func (c *Cluster) FindGatewayPort(name string) (port int, found bool) {
	return c.findMachinePort(name, c.GatewayPort)
}

// FindGatewayAddress returns the host:port at which clients reach the named machine's gateway.
func (c *Cluster) FindGatewayAddress(name string) (address string, found bool) {
	machine, _ := c.FindMachine(name)
	port, found := c.FindGatewayPort(name)
	return joinAddress(machine.Host, port), found
}

// FindGatewayListenAddress returns the host:port that the named machine's gateway binds.
func (c *Cluster) FindGatewayListenAddress(name string) (address string, found bool) {
	machine, _ := c.FindMachine(name)
	port, found := c.FindGatewayPort(name)
	return joinAddress(cmp.Or(machine.ListenHost, machine.Host), port), found
}

func (c *Cluster) findMachinePort(name string, firstPort int) (port int, found bool) {
	machine, found := c.FindMachine(name)
	if !found || firstPort == 0 {
		return 0, false
	}
	return firstPort + slices.Index(c.listHostMachines(machine.Host), name), true
}

// listHostMachines returns the names of the machines of host in file order. If only one has nodes, it comes first,
// because load balancers expect the successor of a retired machine on the configured ports. Machines on loopback keep their order.
func (c *Cluster) listHostMachines(host string) (names []string) {
	isLoopback := IsLoopback(host)
	for _, machine := range c.Machines {
		if machine.Host == host || isLoopback && IsLoopback(machine.Host) {
			names = append(names, machine.Name)
		}
	}
	if len(names) == 1 || isLoopback {
		return names
	}
	hasNodes := func(name string) bool { return HasMachine(c.Nodes, name) }
	if index := slices.IndexFunc(names, hasNodes); index > 0 && !slices.ContainsFunc(names[index+1:], hasNodes) {
		names[0], names[index] = names[index], names[0]
	}
	return names
}

// IsMachinePort reports whether port is reserved for a monitor or a gateway, including those of machines that may join later.
func (c *Cluster) IsMachinePort(port int) bool {
	isInRange := func(firstPort, spareCount int) bool {
		return firstPort != 0 && port >= firstPort && port < firstPort+len(c.Machines)+spareCount
	}
	return isInRange(c.MonitorPort, SpareMonitorPortCount) || isInRange(c.GatewayPort, spareGatewayPortCount)
}

// checkMachinePorts rejects a monitor or gateway port, of a machine with nodes, that has another use.
func (b *builder) checkMachinePorts() {
	users := map[endpoint]string{}
	checkPorts := func(key string, firstPort int) {
		b.checkRange(key, int64(firstPort), 0, maxPort)
		isChecked := map[string]bool{}
		for _, node := range b.cluster.Nodes {
			if isChecked[node.Machine] || firstPort == 0 {
				continue
			}
			isChecked[node.Machine] = true
			port, _ := b.cluster.findMachinePort(node.Machine, firstPort)
			address, subject := endpoint{node.Host, port}, fmt.Sprintf("machine %s would use port %d", node.Machine, port)
			if owner, found := b.portOwners[address]; found {
				b.rejectValue(key, firstPort, "%s, which node %d already uses", subject, owner)
			} else if user, found := users[address]; found {
				b.rejectValue(key, firstPort, "%s, which is the %s", subject, user)
			} else if port > maxPort {
				b.rejectValue(key, firstPort, "%s, which exceeds %d", subject, maxPort)
			}
			users[address] = key + " of machine " + node.Machine
		}
	}
	checkPorts("monitor_port", b.cluster.MonitorPort)
	checkPorts("gateway_port", b.cluster.GatewayPort)
}

// checkJoinedMachinePorts returns an error if a machine that next adds would have an invalid monitor or gateway port.
func (c *Cluster) checkJoinedMachinePorts(next Layout) error {
	b := builder{cluster: *c.MergeLayouts(next)}
	b.checkMachinePorts()
	return b.err
}
