package healer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	replaceAfter = topology.DefaultReplaceAfter
	gibibyte     = 1 << 30
)

// fixture runs a healer's passes on a document, with shards of 1 GiB. No plan makes a step.
type fixture struct {
	t        *testing.T
	document *configuration.Document
	*state
	// conditions and spareMemorySizes are indexed by machine. The defaults are healthy and 16 GiB.
	conditions       map[string]condition
	spareMemorySizes map[string]int64
	// staleMachine reports the first revision.
	staleMachine string
}

func newFixture(t *testing.T, machineCount, shardCount, zoneCount int) *fixture {
	var machines []topology.Machine
	for index := range machineCount {
		machines = append(machines, newMachine(index+1, zoneCount))
	}
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: shardCount, ReplicaCount: 5, Machines: machines, AllowInsecure: true})
	require.NoError(t, err)
	document, err := configuration.NewDocument(cluster, "")
	require.NoError(t, err)
	return &fixture{t: t, document: document, state: newState(document), conditions: map[string]condition{}, spareMemorySizes: map[string]int64{}}
}

func newMachine(number, zoneCount int) topology.Machine {
	machine := topology.Machine{Name: fmt.Sprint("m", number), Host: fmt.Sprint("10.0.0.", number)}
	if zoneCount > 0 {
		machine.Zone = fmt.Sprint("z", 1+(number-1)%zoneCount)
	}
	return machine
}

func (f *fixture) observeCluster() *observation {
	o := &observation{isServing: map[int]bool{}, dataSizes: map[int]int64{}, reports: map[string]adminapi.MachineReport{}}
	nodes := slices.Clone(f.document.Group.Nodes)
	for shard, recorded := range f.document.Shards {
		nodes, o.isServing[shard], o.dataSizes[shard] = append(nodes, recorded.Layout.Nodes...), true, gibibyte
	}
	for _, node := range nodes {
		observed := observedNode{Node: node, condition: conditionHealthy, hasResponded: f.conditions[node.Machine] != conditionDown}
		if condition, found := f.conditions[node.Machine]; found {
			observed.condition = condition
		}
		o.nodes = append(o.nodes, observed)
	}
	for _, machine := range f.document.Machines {
		report := adminapi.MachineReport{Revision: f.document.Revision, SpareMemoryBytes: 16 * gibibyte, AvailableDiskBytes: 200 * gibibyte}
		if size, found := f.spareMemorySizes[machine.Name]; found {
			report.SpareMemoryBytes = size
		}
		if machine.Name == f.staleMachine {
			report.Revision.Index = 0
		}
		if f.conditions[machine.Name] != conditionDown {
			o.reports[machine.Name] = report
		}
	}
	return o
}

// runFor stops early once a pass has added a plan, and returns that or nil.
func (f *fixture) runFor(duration time.Duration) *configuration.Plan {
	for previousID := f.document.LastPlanID; duration > 0; duration -= maxInterval {
		cluster, err := f.document.BuildCluster()
		require.NoError(f.t, err)
		d := f.decideRepairs(f.document, cluster, f.observeCluster(), maxInterval, replaceAfter)
		d.ListStoppedNodes = func() []topology.Node { return nil }
		f.document.Healing.Waits, err = d.editDocument(f.document)
		require.NoError(f.t, err)
		f.document.Healing.Timers = f.timers.listStoredTimers()
		f.document.Revision.Index++
		require.NoError(f.t, f.document.Validate())
		if f.document.LastPlanID > previousID {
			return f.document.FindPlan(previousID + 1)
		}
	}
	return nil
}

func (f *fixture) requireWait(machine string, reason configuration.WaitReason) {
	require.True(f.t, slices.ContainsFunc(f.document.Healing.Waits, func(wait configuration.HealingWait) bool {
		return wait.Machine == machine && wait.Reason == reason
	}), "%v", f.document.Healing.Waits)
}

func (f *fixture) countNewNodes(plan *configuration.Plan) map[string]int {
	counts := map[string]int{}
	for _, change := range plan.Changes {
		for _, node := range change.ListNewNodes(*f.document.FindLayout(change.Shard)) {
			counts[node.Machine]++
		}
	}
	return counts
}

// commitNodes records a layout of shard as if a step had committed it.
func (f *fixture) commitNodes(shard int, nodes []topology.Node) {
	layout := f.document.FindLayout(shard).GetNextRevision()
	layout.Nodes = slices.Clone(nodes)
	for index := range layout.Nodes {
		if layout.Nodes[index].Replica = index; layout.FindNode(layout.PreferredLeader) == nil {
			layout.PreferredLeader = layout.ListVoters()[0]
		}
		if node := &layout.Nodes[index]; !node.IsLearner && layout.FindNode(node.Replaces) == nil {
			node.Replaces = 0
		}
	}
	require.True(f.t, f.document.RecordLayout(shard, layout))
}

func (f *fixture) finishPlans() {
	for len(f.document.ListRunningPlans()) > 0 {
		plan := f.document.ListRunningPlans()[0]
		for _, change := range slices.Clone(plan.Changes) {
			for _, target := range change.Targets {
				f.commitNodes(change.Shard, target.Nodes)
			}
		}
		plan.Changes = nil
		f.document.EndPlan(plan)
	}
}

func TestNodesMoveToSeveralMachinesWithinTheZones(t *testing.T) {
	for _, failure := range []condition{conditionDown, conditionDiskStalled, conditionMemoryLow} {
		f := newFixture(t, 15, 64, 3)
		f.conditions["m1"] = failure
		require.Nil(t, f.runFor(replaceAfter))
		f.requireWait("m1", configuration.WaitTimer)
		plan := f.runFor(maxInterval)
		require.GreaterOrEqual(t, plan.Parallelism, len(plan.Changes), "all shards move at once")
		for name, count := range f.countNewNodes(plan) {
			require.LessOrEqual(t, count, 4, name)
		}
		require.Nil(t, f.runFor(replaceAfter), "while the plan runs")
		require.Empty(t, f.document.Healing.Waits)
		f.finishPlans()
		require.False(t, topology.HasMachine(f.document.ListPossibleNodes(), "m1"))
		for _, shard := range f.document.Shards {
			require.Equal(t, 5, shard.Layout.CountVoters())
			require.NoError(t, topology.CountZoneVoters(shard.Layout.Nodes).CheckZoneLoss())
		}
	}
}

func TestSpareComesFirstUnlessItsDiskIsUnusable(t *testing.T) {
	for _, staleMachine := range []string{"", "m16"} {
		f := newFixture(t, 15, 64, 3)
		f.document.AddSpareMachine(newMachine(16, 3))
		f.conditions["m1"], f.spareMemorySizes["m16"], f.staleMachine = conditionDown, 40*gibibyte, staleMachine
		plan := f.runFor(2 * replaceAfter)
		if counts := f.countNewNodes(plan); staleMachine == "" {
			require.GreaterOrEqual(t, counts["m16"], len(plan.Changes)-1)
		} else {
			require.Zero(t, counts["m16"])
			f.requireWait("m16", configuration.WaitSpareDown)
		}
	}
}

func TestMachineGetsOnlyTheNodesThatFit(t *testing.T) {
	f := newFixture(t, 5, 8, 0)
	f.document.AddSpareMachine(newMachine(6, 0))
	f.conditions["m1"], f.spareMemorySizes["m6"] = conditionDown, 5*gibibyte
	require.Equal(t, map[string]int{"m6": 3}, f.countNewNodes(f.runFor(2*replaceAfter)))
	require.Nil(t, f.runFor(replaceAfter), "the planned nodes have reserved the rest")
	f.requireWait("m1", configuration.WaitNoRoom)
}

func TestRepairsShareOneLimit(t *testing.T) {
	f := newFixture(t, 15, 128, 0)
	f.conditions["m1"] = conditionDown
	require.Equal(t, 32, f.runFor(2*replaceAfter).Parallelism)
	f.conditions["m8"] = conditionDown
	require.Nil(t, f.runFor(2*replaceAfter))
	f.requireWait("m8", configuration.WaitLimit)
	f.finishPlans()
	require.NotNil(t, f.runFor(maxInterval))
}

func TestTimersSurviveTheLeaderAndAddUpInACrashLoop(t *testing.T) {
	f := newFixture(t, 6, 2, 0)
	for range 4 {
		f.conditions["m1"] = conditionDown
		require.Nil(t, f.runFor(replaceAfter/5))
		f.conditions["m1"] = conditionUncertain
		require.Nil(t, f.runFor(replaceAfter), "a load of any length is no failure")
		f.state = newState(f.document)
	}
	f.conditions["m1"] = conditionDown
	require.NotNil(t, f.runFor(replaceAfter/2))
}

func TestEachMachineOfAZoneThatReturnsGetsTheWholeTime(t *testing.T) {
	f := newFixture(t, 9, 8, 3)
	f.conditions = map[string]condition{"m1": conditionDown, "m4": conditionDown, "m7": conditionDown}
	require.Nil(t, f.runFor(2*replaceAfter))
	f.requireWait("m4", configuration.WaitZoneDown)
	f.conditions = map[string]condition{"m4": conditionDown}
	require.Nil(t, f.runFor(replaceAfter-2*minStableDuration))
	require.NotNil(t, f.runFor(2*minStableDuration))
}

func TestCancellationPostponesTheRepair(t *testing.T) {
	f := newFixture(t, 10, 8, 0)
	f.conditions["m10"] = conditionDown
	f.document.CancelPlan(f.runFor(2 * replaceAfter))
	for _, change := range f.document.IterateChanges() {
		change.Targets = nil
	}
	f.finishPlans()
	require.Nil(t, f.runFor(replaceAfter))
	require.NotNil(t, f.runFor(maxInterval))
}

func TestLearnerThatDiesAfterItsPredecessorsRemovalGetsASuccessor(t *testing.T) {
	f := newFixture(t, 5, 2, 0)
	f.document.AddSpareMachine(newMachine(6, 0))
	f.conditions["m1"] = conditionDown
	first := f.runFor(2 * replaceAfter).ID
	nodes := slices.Clone(f.document.FindPlan(first).Changes[0].Targets[0].Nodes)
	nodes[len(nodes)-1].IsLearner = true
	f.commitNodes(0, nodes)
	f.conditions["m6"] = conditionDown
	require.Nil(t, f.runFor(2*replaceAfter))
	require.NotNil(t, f.document.FindPlan(first).FindChange(0), "without room, the learner stays as the record of the missing voter")

	f.document.AddSpareMachine(newMachine(7, 0))
	second := f.runFor(maxInterval)
	require.Equal(t, 5, second.FindChange(0).Targets[0].CountVoters())
	require.Equal(t, map[string]int{"m7": 1}, f.countNewNodes(second))
	require.True(t, f.document.FindPlan(first).IsCancelled, "it would wait for m6 in shard 1")
}

func TestReturnedMachineGetsItsShareOnceItIsStable(t *testing.T) {
	f := newFixture(t, 9, 18, 3)
	f.conditions["m1"] = conditionMemoryLow
	require.NotNil(t, f.runFor(2*replaceAfter))
	f.finishPlans()
	f.conditions, f.spareMemorySizes["m1"] = nil, 0
	require.Nil(t, f.runFor(replaceAfter))
	f.requireWait("m1", configuration.WaitSpread)
	require.Nil(t, f.runFor(replaceAfter))
	f.requireWait("m1", configuration.WaitNoRoom)
	delete(f.spareMemorySizes, "m1")
	require.GreaterOrEqual(t, f.countNewNodes(f.runFor(maxInterval))["m1"], 9)
	f.finishPlans()
	require.Nil(t, f.runFor(2*replaceAfter))
}

func TestReturnedMachineThatTheZonesLeaveEmptyBecomesASpare(t *testing.T) {
	f := newFixture(t, 5, 4, 3)
	f.document.AddSpareMachine(newMachine(7, 3))
	f.conditions["m1"] = conditionDown
	require.NotNil(t, f.runFor(2*replaceAfter))
	f.finishPlans()
	require.NotNil(t, f.runFor(maxInterval), "the node of the configuration group")
	f.finishPlans()
	f.conditions = nil
	require.Nil(t, f.runFor(2*replaceAfter))
	require.Contains(t, f.document.SpareMachines, "m1")
}

func TestDirectoriesStayWhileTheyMayBeTheLastCopy(t *testing.T) {
	f := newFixture(t, 6, 1, 0)
	f.document.AddSpareMachine(newMachine(6, 0))
	f.conditions["m1"] = conditionDown
	f.runFor(2 * replaceAfter)
	f.finishPlans()
	f.conditions = map[string]condition{"m2": conditionDown, "m3": conditionDown, "m4": conditionDown}
	f.runFor(maxInterval)
	require.False(t, f.document.Healing.ObsoleteNodes[0].IsDeletable)
	f.conditions = nil
	f.runFor(maxInterval)
	require.True(t, f.document.Healing.ObsoleteNodes[0].IsDeletable)
	f.runFor(maxInterval)
	require.Empty(t, f.document.Healing.ObsoleteNodes)
}
