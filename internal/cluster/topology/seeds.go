package topology

import (
	"cmp"
	"slices"
)

// ListSeedAddresses returns the client address of one node of each machine. They are of different shards if possible,
// because the nodes of a shard that has lost its data do not know the cluster. Successive values of rotation select other nodes.
func (c *Cluster) ListSeedAddresses(rotation int) (addresses []string) {
	seedCounts := map[int]int{}
	for _, machine := range c.Machines {
		if nodes := c.GetMachineNodes(machine.Name); len(nodes) > 0 {
			first := rotation % len(nodes)
			seed := slices.MinFunc(slices.Concat(nodes[first:], nodes[:first]), func(left, right Node) int {
				return cmp.Compare(seedCounts[left.Shard], seedCounts[right.Shard])
			})
			seedCounts[seed.Shard]++
			addresses = append(addresses, seed.GetClientAddress())
		}
	}
	return addresses
}
