package topology

import (
	"fmt"
	"slices"
)

// SpareMonitorPortCount is the number of monitor ports that are reserved for machines that may join on the same host.
const SpareMonitorPortCount = 64

// FindMonitorPort returns the port of the named machine's metrics and status page. Machines that
// share a host take consecutive ports from MonitorPort, in file order. found is false if the machine
// is unknown or MonitorPort is 0.
func (c *Cluster) FindMonitorPort(name string) (port int, found bool) {
	index := slices.IndexFunc(c.Machines, func(machine Machine) bool { return machine.Name == name })
	if index < 0 || c.MonitorPort == 0 {
		return 0, false
	}
	port, host := c.MonitorPort, c.Machines[index].Host
	for _, earlier := range c.Machines[:index] {
		if earlier.Host == host || IsLoopback(earlier.Host) && IsLoopback(host) {
			port++
		}
	}
	return port, true
}

// checkMonitorPorts rejects a node that uses the monitor port of a machine with nodes.
func (b *builder) checkMonitorPorts() {
	b.checkRange("monitor_port", int64(b.cluster.MonitorPort), 0, maxPort)
	isChecked := map[string]bool{}
	for _, node := range b.cluster.Nodes {
		if isChecked[node.Machine] {
			continue
		}
		isChecked[node.Machine] = true
		port, _ := b.cluster.FindMonitorPort(node.Machine)
		subject := fmt.Sprintf("machine %s would use port %d", node.Machine, port)
		if owner, found := b.portOwners[endpoint{node.Host, port}]; found {
			b.rejectValue("monitor_port", b.cluster.MonitorPort, "%s, which node %d already uses", subject, owner)
		} else if port > maxPort {
			b.rejectValue("monitor_port", b.cluster.MonitorPort, "%s, which exceeds %d", subject, maxPort)
		}
	}
}
