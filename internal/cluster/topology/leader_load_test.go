package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestBusyLeadersEndOnSeparateMachinesAndStayThere(t *testing.T) {
	const machineCount, shardCount = 5, 20
	layouts, loads := make([]Layout, shardCount), slices.Repeat([]float64{5000}, shardCount)
	for shard := range layouts {
		layouts[shard] = Layout{Shard: shard, PreferredLeader: raft.NodeID(1 + shard*machineCount + shard%(machineCount-1))}
		for index := range machineCount {
			layouts[shard].Nodes = append(layouts[shard].Nodes, Node{
				ID: raft.NodeID(1 + shard*machineCount + index), Shard: shard, Machine: fmt.Sprint(index), IsDrained: index == machineCount-1,
			})
		}
	}
	listLeaderMachines := func() (machines []string) {
		for _, layout := range layouts {
			machines = append(machines, layout.FindNode(layout.PreferredLeader).Machine)
		}
		return machines
	}
	before := listLeaderMachines()
	SpreadLeaderLoad(layouts, "", loads)
	require.Equal(t, before, listLeaderMachines())

	loads[0], loads[4], loads[8], loads[12] = 90_000, 80_000, 70_000, 60_000
	SpreadLeaderLoad(layouts, "", loads)
	after := listLeaderMachines()
	require.ElementsMatch(t, []string{"0", "1", "2", "3"}, []string{after[0], after[4], after[8], after[12]})
	require.ElementsMatch(t, before, after)
	require.NoError(t, SpreadLeaders(layouts, "", false))
	require.Equal(t, after, listLeaderMachines())
}
