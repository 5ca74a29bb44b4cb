package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newMachine(name string) topology.Machine { return topology.Machine{Name: name, Host: "localhost"} }

// applyMove makes at most stepCount steps of a move in each shard.
func applyMove(t *testing.T, cluster *topology.Cluster, source, destination string, stepCount int) *topology.Cluster {
	plan := NewPlan(cluster)
	require.NoError(t, plan.MoveMachine(source, []topology.Machine{newMachine(destination)}))
	cluster, _ = applySteps(t, plan, func(count int) int { return min(count, stepCount) })
	return cluster
}

func listNodeMachines(cluster *topology.Cluster) (names []string) {
	for _, node := range cluster.Nodes {
		names = append(names, node.Machine)
	}
	return names
}

func TestSingleVoterMoves(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{"m6"}, listNodeMachines(applyMove(t, applyMove(t, cluster, "m1", "m6", 2), "m1", "m6", 9)))
}

func TestRedirectedMoveResumesAfterAnyStep(t *testing.T) {
	for stepCount := range 4 {
		cluster := applyMove(t, applyMove(t, generateCluster(t, 1), "m5", "m6", 1), "m6", "m7", stepCount)
		require.Equal(t, []string{"m1", "m2", "m3", "m4", "m7"}, listNodeMachines(applyMove(t, cluster, "m6", "m7", 9)), "after %d steps", stepCount)
	}
}

func TestCancelKeepsTheRunningVoterOfAReplacement(t *testing.T) {
	for stopped, expected := range map[string]string{"m6": "m5", "m5": "m6", "": "m6"} {
		plan := NewPlan(applyMove(t, generateCluster(t, 1), "m5", "m6", 2))
		plan.isRunning = func(node topology.Node) bool { return node.Machine != stopped }
		plan.CancelChanges()
		cluster, _ := applySteps(t, plan, selectAll)
		require.Equal(t, []string{"m1", "m2", "m3", "m4", expected}, listNodeMachines(cluster))
	}
}

func TestRetirementAvoidsAStoppedMachine(t *testing.T) {
	first, err := topology.GenerateCluster(topology.Plan{ShardCount: 6, ReplicaCount: 3, Machines: topology.NewLocalMachines(6)})
	require.NoError(t, err)
	for _, stopped := range first.GetMachineNames()[1:] {
		plan := NewPlan(first)
		plan.isRunning = func(node topology.Node) bool { return node.Machine != stopped }
		require.NoError(t, plan.MoveMachine("m1", nil))
		cluster, _ := applySteps(t, plan, selectAll)
		require.Len(t, cluster.GetMachineNodes(stopped), len(first.GetMachineNodes(stopped)))
	}
}

func TestListenHostChangesOnlyAfterCancel(t *testing.T) {
	corrected := topology.Machine{Name: "m6", Host: "localhost", ListenHost: "127.0.0.2"}
	plan := NewPlan(applyMove(t, generateCluster(t, 1), "m5", "m6", 1))
	_, err := plan.ResolveMachine(corrected)
	require.ErrorContains(t, err, "member cancel")
	plan.CancelChanges()
	cluster, _ := applySteps(t, plan, selectAll)
	actual, err := NewPlan(cluster).ResolveMachine(corrected)
	require.NoError(t, err)
	require.Equal(t, corrected, actual)
}

func TestAdditionResumesAfterThePromotion(t *testing.T) {
	cluster := generateCluster(t, 1)
	for range 2 {
		plan := NewPlan(cluster)
		require.NoError(t, plan.AddNode(0, newMachine("m6")))
		cluster, _ = applySteps(t, plan, selectAll)
		require.Len(t, cluster.Nodes, 6)
	}
}

func TestMonitorPortsOfJoinedMachinesAreStable(t *testing.T) {
	first := generateCluster(t, 2)
	cluster := first
	for index, name := range []string{"m6", "m7"} {
		plan := NewPlan(cluster)
		require.NoError(t, plan.AddNode(1-index, newMachine(name)))
		cluster, _ = applySteps(t, plan, selectAll)
	}
	require.Equal(t, cluster.Machines, first.MergeLayouts(cluster.ListChangedLayouts()...).Machines)
}

func TestReplacementAndRemovalResumeAfterTheNodeIsGone(t *testing.T) {
	cluster := generateCluster(t, 2)
	newPlan := func() *Plan {
		plan := NewPlan(cluster)
		plan.getFormerVoterShards = func() map[raft.NodeID]int { return map[raft.NodeID]int{5: 0, 7: 1} }
		return plan
	}
	for range 2 {
		plan := newPlan()
		require.NoError(t, plan.ReplaceNode(7, newMachine("m6")))
		require.NoError(t, plan.RemoveNode(5))
		cluster, _ = applySteps(t, plan, selectAll)
		require.Equal(t, []string{"m1", "m2", "m3", "m4", "m1", "m3", "m4", "m5", "m6"}, listNodeMachines(cluster))
	}
	require.ErrorContains(t, newPlan().ReplaceNode(7, newMachine("m7")), "not a member")
	require.ErrorContains(t, newPlan().RemoveNode(11), "not a member")
}
