package member

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// planTester stores commands in a document, and commits their steps.
type planTester struct {
	t        *testing.T
	cluster  *topology.Cluster
	document *configuration.Document
}

func newPlanTester(t *testing.T, plan topology.Plan) *planTester {
	cluster, err := topology.GenerateCluster(plan)
	require.NoError(t, err)
	document, err := configuration.NewDocument(cluster, "")
	require.NoError(t, err)
	return &planTester{t, cluster, document}
}

func (p *planTester) submitCommand(fillPlan func(*Plan) error) error {
	cluster, err := p.document.ApplyToCluster(p.cluster)
	require.NoError(p.t, err)
	plan, next := NewPlan(cluster), p.document.Clone()
	plan.reserveResources(p.document)
	require.NoError(p.t, fillPlan(plan))
	steps, err := plan.listSteps()
	require.NoError(p.t, err)
	if _, err = plan.addToDocument(next, steps, configuration.Plan{}); err == nil {
		p.document = next
	}
	return err
}

func (p *planTester) moveMachine(source string, destinations ...topology.Machine) error {
	return p.submitCommand(func(plan *Plan) error { return plan.MoveMachine(source, destinations) })
}

func (p *planTester) commitStep(planID uint64, shard int) {
	next, found := computeNextStep(p.document, p.document.FindPlan(planID), shard, func(topology.Node) bool { return true })
	require.True(p.t, found)
	require.True(p.t, p.document.RecordLayout(shard, next.layout))
}

func TestMoveIsRefusedWhileAPlanFillsItsSource(t *testing.T) {
	p, machines := newPlanTester(t, topology.Plan{ShardCount: 2, ReplicaCount: 3}), topology.NewLocalMachines(5)
	require.NoError(t, p.moveMachine("m1", machines[3]))
	p.commitStep(1, 0)
	require.ErrorContains(t, p.moveMachine("m4", machines[4]), "has yet to put nodes on m4")
	p.commitStep(1, 1)
	require.NoError(t, p.moveMachine("m4", machines[4]))
}

func TestNoPlanFillsAMachineThatAnotherEmpties(t *testing.T) {
	machines := topology.NewLocalMachines(7)
	p := newPlanTester(t, topology.Plan{ShardCount: 2, ReplicaCount: 3, Machines: machines[:6]})
	source := p.cluster.GetShardNodes(0)[0].Machine
	require.NoError(t, p.moveMachine(source, machines[6]))
	retiring, _ := p.cluster.FindMachine(source)
	require.ErrorContains(t, p.submitCommand(func(plan *Plan) error { return plan.AddNode(1, retiring) }), "is emptying "+source)
}

func TestConcurrentDrainsLeaveAVoterThatCanLead(t *testing.T) {
	p := newPlanTester(t, topology.Plan{ShardCount: 1, ReplicaCount: 3})
	drainMachine := func(name string) error {
		return p.submitCommand(func(plan *Plan) error { return plan.DrainMachine(name, true) })
	}
	require.NoError(t, drainMachine("m1"))
	require.NoError(t, drainMachine("m2"))
	require.ErrorContains(t, drainMachine("m3"), "every other voter of shard 0 is drained")
}

func TestStepsAreCheckedAgainstThePresentZones(t *testing.T) {
	for _, acceptsRisk := range []bool{false, true} {
		p := newPlanTester(t, topology.Plan{ShardCount: 1, Machines: topology.NewLocalMachines(5), ZoneCount: 3})
		require.NoError(t, p.submitCommand(func(plan *Plan) error {
			plan.AcceptsZoneRisk = acceptsRisk
			return plan.MoveMachine("m3", []topology.Machine{newZonedMachine(6, 3)})
		}))
		p.commitStep(1, 0)
		require.NoError(t, checkPlannedZones(p.document, p.document.FindPlan(1), 0))
		require.NoError(t, p.submitCommand(func(plan *Plan) error { return plan.SetZone("m6", "z1") }))
		err := checkPlannedZones(p.document, p.document.FindPlan(1), 0)
		require.Equal(t, !acceptsRisk, errors.Is(err, topology.ErrZoneRisk), "error: %v", err)
	}
}

func TestPlanIsDeferredUntilTheGroupHasItsSize(t *testing.T) {
	p := newPlanTester(t, topology.Plan{ShardCount: 4, ReplicaCount: 3, Machines: topology.NewLocalMachines(4)})
	p.document.Group.Nodes = p.document.Group.Nodes[:2]
	plan := p.document.AddPlan(configuration.Plan{Kind: configuration.KindMembers})
	addGroupChange(p.document, plan, func(name string) bool { return topology.HasMachine(p.document.Group.Nodes, name) })
	require.Equal(t, "deferred", plan.DescribeState())
	addGroupChange(p.document, plan, func(string) bool { return true })
	require.Equal(t, "running", plan.DescribeState())
	require.Len(t, plan.FindChange(configuration.GroupShard).Targets[0].Nodes, 3)
}

// advancePlans makes one step of a random plan, and reports whether any plan runs.
func (p *planTester) advancePlans(random *rand.Rand) bool {
	plans := p.document.ListRunningPlans()
	if len(plans) == 0 {
		return false
	}
	plan := plans[random.IntN(len(plans))]
	if len(plan.Changes) == 0 {
		p.document.EndPlan(plan)
		return true
	}
	shard := plan.Changes[random.IntN(len(plan.Changes))].Shard
	if next, found := computeNextStep(p.document, plan, shard, func(topology.Node) bool { return true }); found {
		recordStep(p.document, plan, shard, next, next.layout)
	} else {
		finishChange(p.document, plan, shard)
	}
	return true
}

func TestEachSuccessfulOneOfConcurrentMovesEmptiesItsMachine(t *testing.T) {
	machines, checkedCount := topology.NewLocalMachines(7), 0
	for seed := range uint64(300) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newPlanTester(t, topology.Plan{ShardCount: 3, ReplicaCount: 3, Machines: machines[:4]})
		planIDs := map[string]uint64{}
		for range 3 {
			cluster, err := p.document.ApplyToCluster(p.cluster)
			require.NoError(t, err)
			source, destination := cluster.Nodes[random.IntN(len(cluster.Nodes))].Machine, machines[random.IntN(len(machines))]
			if probe := NewPlan(cluster); probe.MoveMachine(source, []topology.Machine{destination}) == nil && p.moveMachine(source, destination) == nil {
				delete(planIDs, destination.Name)
				planIDs[source] = p.document.LastPlanID
			}
			for range random.IntN(4) {
				p.advancePlans(random)
			}
		}
		for p.advancePlans(random) {
			continue
		}
		for name, id := range planIDs {
			for _, shard := range p.document.Shards {
				require.False(t, p.document.FindPlan(id).Error == "" && topology.HasMachine(shard.Layout.Nodes, name), "seed %d, machine %s", seed, name)
			}
			checkedCount++
		}
	}
	require.Greater(t, checkedCount, 200)
}

func TestPlanIsOutdatedByAnotherShardCount(t *testing.T) {
	for _, shardCount := range []int{1, 3} {
		planned := newPlanTester(t, topology.Plan{ShardCount: 2, ReplicaCount: 3})
		resized := newPlanTester(t, topology.Plan{ShardCount: shardCount, ReplicaCount: 3}).document
		require.False(t, hasNewerLayout(planned.cluster, resized))
		for name, fillPlan := range map[string]func(*Plan) error{
			"drain": func(plan *Plan) error { return plan.DrainMachine("m2", true) },
			"move":  func(plan *Plan) error { return plan.MoveMachine("m2", topology.NewLocalMachines(4)[3:]) },
		} {
			plan := NewPlan(planned.cluster)
			require.NoError(t, fillPlan(plan))
			steps, err := plan.listSteps()
			require.NoError(t, err)
			_, err = plan.addToDocument(resized.Clone(), steps, configuration.Plan{})
			require.ErrorIs(t, err, errPlanOutdated, "%s with %d shards", name, shardCount)
		}
	}
}

func TestDrainAcceptsAListedMachineWithoutNodes(t *testing.T) {
	p := newPlanTester(t, topology.Plan{ShardCount: 1, ReplicaCount: 3})
	p.document.AddMachines(topology.NewLocalMachines(4))
	for _, isDrained := range []bool{true, false} {
		require.NoError(t, p.submitCommand(func(plan *Plan) error { return plan.DrainMachine("m4", isDrained) }))
		require.Empty(t, p.document.Plans)
	}
	require.ErrorContains(t, NewPlan(p.cluster).DrainMachine("m9", true), `machine "m9" has no nodes`)
}

func TestRepeatedCommandFollowsOnlyAPlanThatIsNotDeferred(t *testing.T) {
	for isDeferred, expectedID := range map[bool]uint64{false: 1, true: 2} {
		p := newPlanTester(t, topology.Plan{ShardCount: 1, ReplicaCount: 3})
		stored := configuration.Plan{Kind: configuration.KindMembers, Command: "member add --shard=0 m4"}
		p.document.AddPlan(stored).IsDeferred = isDeferred
		plan := NewPlan(p.cluster)
		require.NoError(t, plan.AddNode(0, topology.NewLocalMachines(4)[3]))
		steps, err := plan.listSteps()
		require.NoError(t, err)
		actualIDs, err := plan.addToDocument(p.document, steps, stored)
		require.NoError(t, err)
		require.Equal(t, []uint64{expectedID}, actualIDs)
	}
}
