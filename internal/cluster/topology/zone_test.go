package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedLayoutCarriesZones(t *testing.T) {
	cluster := generateCluster(t, Plan{ShardCount: 2, ReplicaCount: 3})
	next := cluster.GetLayout(0).GetNextRevision()
	require.EqualValues(t, 1, next.GetMembership()[0].Location[0], "0.3.0 must be able to decode a layout without zones")
	next.Nodes[0].Zone = "east"
	decoded, err := DecodeLayout(0, next.GetMembership())
	require.NoError(t, err)
	require.Equal(t, next, decoded)

	// The layout of shard 1 has no zones, and must not erase that of m1.
	merged := cluster.MergeLayouts(decoded).MergeLayouts(cluster.GetLayout(1).GetNextRevision())
	require.Equal(t, "east", merged.GetShardNodes(1)[0].Zone)
	parsed, err := ParseCluster(merged.Format())
	require.NoError(t, err)
	require.Equal(t, merged, parsed)
}

func TestGeneratedShardsSurviveAnyZoneWheneverThatIsPossible(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicaCount := 1 + random.IntN(MaxReplicaCount)
		plan := Plan{ShardCount: 1 + random.IntN(20), ReplicaCount: replicaCount, Machines: NewLocalMachines(replicaCount + random.IntN(10))}
		zoneCount, machineCounts, capacity := 1+random.IntN(6), map[string]int{}, 0
		for index := range plan.Machines {
			zone := fmt.Sprint("z", random.IntN(zoneCount))
			plan.Machines[index].Zone, plan.LeaderZone = zone, zone
			if machineCounts[zone]++; 2*machineCounts[zone] < replicaCount {
				capacity++
			}
		}
		cluster, err := GenerateCluster(plan)
		if capacity < replicaCount {
			require.ErrorIs(t, err, ErrZoneRisk, "seed %d", seed)
			continue
		}
		require.NoError(t, err, "seed %d", seed)
		for shard := range cluster.ShardCount {
			layout, voterCounts := cluster.GetLayout(shard), map[string]int{}
			for _, node := range layout.Nodes {
				voterCounts[node.Zone]++
				require.Less(t, 2*voterCounts[node.Zone], replicaCount, "seed %d", seed)
			}
			require.Equal(t, plan.LeaderZone, layout.FindNode(layout.PreferredLeader).Zone, "seed %d", seed)
		}
	}
}

func TestMachinesListedSiteBySiteAreLoadedEvenly(t *testing.T) {
	for machineCount := 6; machineCount <= 30; machineCount += 3 {
		plan := Plan{ShardCount: 64, Machines: NewLocalMachines(machineCount)}
		for index := range plan.Machines {
			plan.Machines[index].Zone = fmt.Sprint("z", 3*index/machineCount)
		}
		cluster := generateCluster(t, plan)
		for _, machine := range cluster.Machines {
			nodes := cluster.GetMachineNodes(machine.Name)
			require.InDelta(t, 320/float64(machineCount), len(nodes), 0.99, "%d machines", machineCount)
			leaders := slices.DeleteFunc(nodes, func(node Node) bool { return cluster.GetPreferredLeader(node.Shard) != node.ID })
			require.InDelta(t, 64/float64(machineCount), len(leaders), 0.99, "%d machines", machineCount)
		}
		plan.LeaderZone = "z1"
		cluster, leaderCounts := generateCluster(t, plan), map[string]int{}
		for _, id := range cluster.PreferredLeaders {
			leader, _ := cluster.FindNode(id)
			leaderCounts[leader.Machine]++
			require.Less(t, float64(leaderCounts[leader.Machine]), 1+3*64/float64(machineCount), "%d machines", machineCount)
		}
	}
}
