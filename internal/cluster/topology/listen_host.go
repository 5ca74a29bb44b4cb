package topology

import "slices"

// RestoreListenHost returns the cluster with the listen host that base, the named machine's own cluster file, has
// for it. Committed layouts may have an outdated value, with which the machine cannot start. A node that base
// does not list keeps a value of its own, which is from a later member command.
func (c *Cluster) RestoreListenHost(base *Cluster, machineName string) *Cluster {
	machineIndex := slices.Index(base.GetMachineNames(), machineName)
	if machineIndex < 0 || base.Machines[machineIndex].ListenHost == "" {
		return c
	}
	machine, restored := base.Machines[machineIndex], *c
	restored.Nodes, restored.Machines = slices.Clone(c.Nodes), slices.Clone(c.Machines)
	for index, node := range c.Nodes {
		if node.Machine != machine.Name || node.Host != machine.Host {
			continue
		}
		if _, isListed := base.FindNode(node.ID); isListed || node.ListenHost == "" {
			restored.Nodes[index].ListenHost = machine.ListenHost
			restored.recordMachine(restored.Nodes[index])
		}
	}
	return &restored
}
