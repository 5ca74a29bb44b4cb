package member

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func generateCluster(t *testing.T, shardCount int) *topology.Cluster {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: shardCount})
	require.NoError(t, err)
	return cluster
}

// applySteps makes the first getCount(n) of each shard's n steps, and checks what the Raft core requires of each.
func applySteps(t *testing.T, plan *Plan, getCount func(stepCount int) int) (cluster *topology.Cluster, appliedCount int) {
	t.Helper()
	steps, err := plan.listSteps()
	require.NoError(t, err)
	cluster = plan.cluster
	for shard := range steps {
		for _, next := range steps[shard][:getCount(len(steps[shard]))] {
			current := cluster.GetLayout(shard)
			if actual := next.layout.CountVoters() - current.CountVoters(); actual < -1 || actual > 1 || next.changesVoters != (actual != 0) {
				t.Fatalf("%s: expected at most one announced change of voters, actual %d", next.description, actual)
			}
			for _, node := range next.layout.Nodes {
				if current.FindNode(node.ID) == nil && (!node.IsLearner || node.ID <= current.GetLastNodeID()) {
					t.Fatalf("%s: expected a learner with a new ID, actual %+v", next.description, node)
				}
			}
			if cluster.ShardCount < 10 {
				require.NoError(t, cluster.ValidateChange(next.layout))
			}
			cluster, appliedCount = cluster.MergeLayouts(next.layout), appliedCount+1
		}
	}
	return cluster, appliedCount
}

func selectAll(stepCount int) int { return stepCount }

// describeSpread formats the sorted node counts and preferred leader counts of the machines.
func describeSpread(cluster *topology.Cluster) string {
	nodeCounts, leaderCounts := map[string]int{}, map[string]int{}
	for _, node := range cluster.Nodes {
		nodeCounts[node.Machine]++
		if cluster.GetPreferredLeader(node.Shard) == node.ID {
			leaderCounts[node.Machine]++
		}
	}
	return fmt.Sprint(slices.Sorted(maps.Values(nodeCounts)), slices.Sorted(maps.Values(leaderCounts)))
}

func planGrowth(t *testing.T, cluster *topology.Cluster) *Plan {
	plan := NewPlan(cluster)
	require.NoError(t, plan.GrowCluster(topology.NewLocalMachines(10)[5:]))
	return plan
}

func TestGrowthIsEvenAndMovesTheFewestNodes(t *testing.T) {
	cluster, stepCount := applySteps(t, planGrowth(t, generateCluster(t, 64)), selectAll)
	if expected, actual := "[32 32 32 32 32 32 32 32 32 32] [6 6 6 6 6 6 7 7 7 7]", describeSpread(cluster); actual != expected {
		t.Errorf("expected the spread %s, actual %s", expected, actual)
	}
	if expected := 160 * 3; stepCount != expected {
		t.Errorf("expected %d steps, actual %d", expected, stepCount)
	}
	if _, actual := applySteps(t, planGrowth(t, cluster), selectAll); actual != 0 {
		t.Errorf("expected no step in a second run, actual %d", actual)
	}
}

func TestGrowthResumesAfterAnyStep(t *testing.T) {
	for seed := range uint64(20) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), generateCluster(t, 8)
		for range 2 {
			cluster, _ = applySteps(t, planGrowth(t, cluster), func(stepCount int) int { return random.IntN(stepCount + 1) })
		}
		cluster, _ = applySteps(t, planGrowth(t, cluster), selectAll)
		if expected, actual := "[4 4 4 4 4 4 4 4 4 4] [1 1 1 1 1 1 1 1]", describeSpread(cluster); actual != expected {
			t.Errorf("seed %d: expected the spread %s, actual %s", seed, expected, actual)
		}
	}
}

func TestCancelRemovesLearnersAndNeverReusesTheirIDs(t *testing.T) {
	first := generateCluster(t, 1)
	planReplacement := func(cluster *topology.Cluster) *Plan {
		plan := NewPlan(cluster)
		require.NoError(t, plan.ReplaceNode(2, topology.Machine{Name: "m6", Host: "localhost"}))
		return plan
	}
	cluster, _ := applySteps(t, planReplacement(first), func(int) int { return 1 })
	plan := NewPlan(cluster)
	plan.CancelChanges()
	if cluster, _ = applySteps(t, plan, selectAll); !slices.Equal(cluster.Nodes, first.Nodes) {
		t.Fatalf("expected the nodes %v, actual %v", first.Nodes, cluster.Nodes)
	}
	cluster, _ = applySteps(t, planReplacement(cluster), selectAll)
	if actual := cluster.GetMachineNodes("m6")[0].ID; actual != 7 {
		t.Errorf("expected ID 7, actual %d", actual)
	}
}

func TestDrainMovesOnlyTheDrainedLeaders(t *testing.T) {
	first := generateCluster(t, 64)
	plan := NewPlan(first)
	require.NoError(t, plan.DrainMachine("m1", true))
	cluster, _ := applySteps(t, plan, selectAll)
	if expected, actual := "[64 64 64 64 64] [16 16 16 16]", describeSpread(cluster); actual != expected {
		t.Errorf("expected the spread %s, actual %s", expected, actual)
	}
	for shard, id := range first.PreferredLeaders {
		if node, _ := first.FindNode(id); (node.Machine == "m1") != (cluster.GetPreferredLeader(shard) != id) {
			t.Errorf("shard %d preferred node %d on %s, and now prefers node %d", shard, id, node.Machine, cluster.GetPreferredLeader(shard))
		}
	}
}
