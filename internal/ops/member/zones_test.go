package member

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// canLoseAnyZone is independent of topology.ZoneCounts.
func canLoseAnyZone(layout topology.Layout) bool {
	return !slices.ContainsFunc(layout.Nodes, func(lost topology.Node) bool {
		survivors := slices.DeleteFunc(slices.Clone(layout.Nodes), func(node topology.Node) bool { return node.IsLearner || node.Zone == lost.Zone })
		return 2*len(survivors) <= layout.CountVoters()
	})
}

func requireSafeSteps(t *testing.T, plan *Plan) {
	t.Helper()
	steps, err := plan.listSteps()
	require.NoError(t, err)
	for _, next := range slices.Concat(steps...) {
		require.True(t, canLoseAnyZone(next.layout), "%s: %+v", next.description, next.layout)
	}
}

func generateZonedCluster(t *testing.T, shardCount, machineCount int) *topology.Cluster {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: shardCount, Machines: topology.NewLocalMachines(machineCount), ZoneCount: 3})
	require.NoError(t, err)
	return cluster
}

func newZonedMachine(number, zoneNumber int) topology.Machine {
	return topology.Machine{Name: fmt.Sprint("m", number), Host: "127.0.0.1", Zone: fmt.Sprint("z", zoneNumber)}
}

func planRandomChange(random *rand.Rand, plan *Plan, newMachines []topology.Machine) error {
	node := plan.cluster.Nodes[random.IntN(len(plan.cluster.Nodes))]
	switch random.IntN(7) {
	case 0:
		return plan.AddNode(node.Shard, newMachines[0])
	case 1:
		return plan.RemoveNode(node.ID)
	case 2:
		return plan.ReplaceNode(node.ID, newMachines[0])
	case 3:
		return plan.MoveMachine(node.Machine, nil)
	case 4:
		return plan.MoveMachine(node.Machine, newMachines)
	case 5:
		return plan.GrowCluster(newMachines)
	}
	plan.CancelChanges()
	return nil
}

func TestRandomInterruptedChangesNeverDependOnOneZone(t *testing.T) {
	acceptedCount, refusedCount, indirectCount := 0, 0, 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		zoneCount := 3 + random.IntN(3)
		cluster, err := topology.GenerateCluster(topology.Plan{
			ShardCount: 1 + random.IntN(8), ReplicaCount: 3 + 2*random.IntN(2), Machines: topology.NewLocalMachines(5 + random.IntN(6)), ZoneCount: zoneCount,
		})
		require.NoError(t, err)
		for changeIndex := range 10 {
			plan := NewPlan(cluster)
			machines := []topology.Machine{newZonedMachine(100+changeIndex, 1+random.IntN(zoneCount)), newZonedMachine(200+changeIndex, 1+random.IntN(zoneCount))}
			if err = planRandomChange(random, plan, machines[:1+random.IntN(2)]); err == nil {
				_, err = plan.listSteps()
			}
			if errors.Is(err, topology.ErrZoneRisk) {
				refusedCount++
			} else if err == nil {
				acceptedCount, indirectCount = acceptedCount+1, indirectCount+len(plan.intermediateNodes)
				requireSafeSteps(t, plan)
				cluster, _ = applySteps(t, plan, func(stepCount int) int { return min(stepCount, random.IntN(2*stepCount+1)) })
				cancellation := NewPlan(cluster)
				cancellation.CancelChanges()
				requireSafeSteps(t, cancellation)
			}
		}
	}
	require.Greater(t, min(acceptedCount, refusedCount, indirectCount), 50, "%d accepted, %d refused, %d indirect", acceptedCount, refusedCount, indirectCount)
}

func TestReplacementWithinAZonePassesThroughTheSmallestZone(t *testing.T) {
	plan := NewPlan(generateZonedCluster(t, 64, 15))
	expected := describeSpread(plan.cluster)
	require.NoError(t, plan.MoveMachine("m1", []topology.Machine{newZonedMachine(16, 1)}))
	requireSafeSteps(t, plan)
	cluster, _ := applySteps(t, plan, selectAll)
	require.Empty(t, cluster.GetMachineNodes("m1"))
	require.Equal(t, expected, describeSpread(cluster))
}

func TestReplacementWithoutASpareMachineNeedsAcceptance(t *testing.T) {
	plan := NewPlan(generateZonedCluster(t, 2, 5))
	require.NoError(t, plan.MoveMachine("m1", []topology.Machine{newZonedMachine(6, 1)}))
	_, err := plan.listSteps()
	require.ErrorIs(t, err, topology.ErrZoneRisk)
	require.ErrorContains(t, err, "zone z1 would hold 3 of 6 voters")
	plan.AcceptsZoneRisk = true
	cluster, _ := applySteps(t, plan, selectAll)
	require.Len(t, cluster.GetMachineNodes("m6"), 2)
	require.ErrorIs(t, NewPlan(generateZonedCluster(t, 8, 5)).GrowCluster([]topology.Machine{newZonedMachine(6, 1)}), topology.ErrZoneRisk)
}

func TestGrowthToThreeEqualZonesIsEven(t *testing.T) {
	plan := NewPlan(generateZonedCluster(t, 64, 5))
	require.NoError(t, plan.GrowCluster(generateZonedCluster(t, 1, 15).Machines[5:]))
	requireSafeSteps(t, plan)
	cluster, stepCount := applySteps(t, plan, selectAll)
	require.Equal(t, describeSpread(generateZonedCluster(t, 64, 15)), describeSpread(cluster))
	t.Logf("%d replacements", stepCount/3)
}

func TestSpreadRepairsMachinesThatWereListedSiteBySite(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 64, Machines: topology.NewLocalMachines(15)})
	require.NoError(t, err)
	plan := NewPlan(cluster)
	for index, machine := range cluster.Machines {
		require.NoError(t, plan.SetZone(machine.Name, fmt.Sprint("z", 1+index/5)))
	}
	cluster, _ = applySteps(t, plan, selectAll)
	require.False(t, canLoseAnyZone(cluster.GetLayout(0)))
	cluster.LeaderZone = "z2"
	plan = NewPlan(cluster)
	require.NoError(t, plan.SpreadZones())
	cluster, _ = applySteps(t, plan, selectAll)
	for shard := range cluster.ShardCount {
		layout := cluster.GetLayout(shard)
		require.True(t, canLoseAnyZone(layout), "%+v", layout)
		require.Equal(t, "z2", layout.FindNode(layout.PreferredLeader).Zone)
	}
	require.Equal(t, "[21 21 21 21 21 21 21 21 21 21 22 22 22 22 22] [12 13 13 13 13]", describeSpread(cluster))
}

func TestResolveMachineChecksTheZone(t *testing.T) {
	plan := NewPlan(generateZonedCluster(t, 1, 5))
	_, err := plan.ResolveMachine(topology.Machine{Name: "m6", Host: "127.0.0.1"})
	require.ErrorContains(t, err, "NAME=HOST@ZONE; the zones are z1, z2, z3")
	_, err = plan.ResolveMachine(newZonedMachine(1, 2))
	require.ErrorContains(t, err, "machine m1 is in zone z1")
	_, err = NewPlan(generateCluster(t, 1)).ResolveMachine(newZonedMachine(6, 1))
	require.ErrorContains(t, err, "the cluster has no zones")
}

func TestEveryShardKeepsALeaderInTheLeaderZoneAmongFiveZones(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 16, ReplicaCount: 3, Machines: topology.NewLocalMachines(10), ZoneCount: 5})
	require.NoError(t, err)
	cluster.LeaderZone = "z1"
	for index, fillPlan := range []func(*Plan) error{
		(*Plan).SpreadZones,
		func(plan *Plan) error { return plan.GrowCluster([]topology.Machine{newZonedMachine(11, 2)}) },
		func(plan *Plan) error { return plan.MoveMachine("m1", nil) },
	} {
		plan := NewPlan(cluster)
		require.NoError(t, fillPlan(plan))
		requireSafeSteps(t, plan)
		cluster, _ = applySteps(t, plan, selectAll)
		for _, id := range cluster.PreferredLeaders {
			leader, _ := cluster.FindNode(id)
			require.Equal(t, "z1", leader.Zone, "change %d", index)
		}
	}
}
