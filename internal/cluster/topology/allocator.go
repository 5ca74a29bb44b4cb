package topology

import (
	"math/rand/v2"
	"slices"
)

// Allocator chooses the machines of new nodes, for a new cluster and for every change of members.
type Allocator struct {
	LeaderZone string
	// NodeCounts holds the number of nodes of each machine. The caller keeps it current.
	NodeCounts map[string]int
}

// ChooseMachine returns the best of candidates for a further voter of shard, which keeps the nodes others, and will
// have voterCount voters. It never returns a machine of others. It prefers, in this order: a zone that the shard
// can lose afterwards, the leader zone if the shard has no voter there, the machine with the fewest nodes, the zone
// with the fewest of the shard's voters, and the zone with the most machines of that node count.
func (a Allocator) ChooseMachine(candidates []Machine, shard int, others []Node, voterCount int) (best Machine, found bool) {
	zoneCounts := CountZoneVoters(others)
	type load struct {
		zone      string
		nodeCount int
	}
	machineCounts := map[load]int{}
	for _, machine := range candidates {
		machineCounts[load{machine.Zone, a.NodeCounts[machine.Name]}]++
	}
	// With zones and a fixed order, the same machines would share all their shards, and the leaders could not be even.
	random := rand.New(rand.NewPCG(uint64(shard), uint64(len(others))))
	var bestRank [6]int
	for _, machine := range candidates {
		leaderZoneRank := 1
		if machine.Zone == a.LeaderZone && zoneCounts[machine.Zone] == 0 {
			leaderZoneRank = 0
		}
		excessCount := max(0, zoneCounts[machine.Zone]+1-computeZoneLimit(voterCount))
		nodeCount := a.NodeCounts[machine.Name]
		rank := [...]int{excessCount, leaderZoneRank, nodeCount, zoneCounts[machine.Zone], -machineCounts[load{machine.Zone, nodeCount}], 0}
		if machine.Zone != "" {
			rank[len(rank)-1] = random.Int()
		}
		if (!found || slices.Compare(rank[:], bestRank[:]) < 0) && !HasMachine(others, machine.Name) {
			best, bestRank, found = machine, rank, true
		}
	}
	return best, found
}

// HasMachine reports whether one of nodes is on the named machine.
func HasMachine(nodes []Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return node.Machine == name })
}
