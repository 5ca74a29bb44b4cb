package member

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	simulatedShardCount   = 2
	simulatedMachineCount = 6
	simulatedEventCount   = 400
	simulatedSeedCount    = 150
)

// sentStep is a request to a leader, which may arrive at any later time, and more than once.
type sentStep struct {
	step
	shard         int
	epoch, planID uint64
}

// simulatedGroup is one epoch of the configuration group. It goes on running after a recover has replaced it.
type simulatedGroup struct {
	// documents and layouts hold every revision of the document and of the group's own members.
	documents []*configuration.Document
	layouts   []topology.Layout
}

// simulation runs commands, reconcilers, adoption and recovery against shards that are reduced to their logs of layouts.
// Every actor may read an outdated document or layout.
type simulation struct {
	random  *rand.Rand
	cluster *topology.Cluster
	// logs holds every layout that each shard has committed.
	logs   [][]topology.Layout
	groups []*simulatedGroup
	sent   []sentStep
	// plannedNodes holds the first meaning of each ID. abandonedIDs holds those that the newest group has stopped listing.
	plannedNodes map[raft.NodeID]topology.Node
	abandonedIDs map[raft.NodeID]bool
	// expectedDrains holds the goal of each machine's last drain, unless a cancellation or recovery has made it uncertain.
	expectedDrains map[string]bool
	counts         map[string]int
	err            error
}

func getLast[T any](list []T) T { return list[len(list)-1] }

// chooseRecent returns the last element most of the time.
func chooseRecent[T any](s *simulation, list []T) T {
	return list[max(0, len(list)-1-int(s.random.ExpFloat64()*[]float64{0, 0, 2, 10}[s.random.IntN(4)]))]
}

func (s *simulation) fail(format string, values ...any) {
	s.err = cmp.Or(s.err, fmt.Errorf(format, values...))
}

func (s *simulation) getLog(group *simulatedGroup, shard int) *[]topology.Layout {
	if shard == configuration.GroupShard {
		return &group.layouts
	}
	return &s.logs[shard]
}

func (s *simulation) getCommittedCluster() *topology.Cluster {
	cluster := s.cluster
	for _, log := range s.logs {
		cluster = cluster.MergeLayouts(getLast(log))
	}
	return cluster
}

func (s *simulation) startGroup(document *configuration.Document, err error) {
	if err != nil {
		s.fail("start of a group: %w", err)
		return
	}
	s.groups = append(s.groups, &simulatedGroup{[]*configuration.Document{document}, []topology.Layout{document.Group}})
}

// storeDocument is a compare-and-set of a copy of base that edit has accepted.
func (s *simulation) storeDocument(group *simulatedGroup, base *configuration.Document, edit func(*configuration.Document) bool) bool {
	stored, next := getLast(group.documents), base.Clone()
	if next.Revision.Index++; !edit(next) || configuration.CheckSuccessor(stored.Revision, next) != nil {
		return false
	}
	group.documents = append(group.documents, next)
	possible := topology.Layout{Nodes: next.ListPossibleNodes()}
	for _, node := range stored.ListPossibleNodes() {
		if group == getLast(s.groups) && possible.FindNode(node.ID) == nil {
			s.abandonedIDs[node.ID] = true
		}
	}
	for _, change := range next.IterateChanges() {
		for _, node := range change.ListNewNodes(*next.FindLayout(change.Shard)) {
			if first, found := s.plannedNodes[node.ID]; found && first.Machine != node.Machine && change.Shard != configuration.GroupShard {
				s.fail("node %d was planned on both %s and %s", node.ID, first.Machine, node.Machine)
			}
			s.plannedNodes[node.ID] = node
		}
	}
	s.err = cmp.Or(s.err, next.Validate())
	return true
}

func (s *simulation) fillRandomPlan(plan *Plan) ([][]step, error) {
	machines := topology.NewLocalMachines(simulatedMachineCount)
	machine, node := machines[s.random.IntN(len(machines))], plan.cluster.Nodes[s.random.IntN(len(plan.cluster.Nodes))]
	commands := []func() error{
		func() error { return plan.AddNode(node.Shard, machine) },
		func() error { return plan.RemoveNode(node.ID) },
		func() error { return plan.ReplaceNode(node.ID, machine) },
		func() error { return plan.MoveMachine(node.Machine, []topology.Machine{machine}) },
		func() error { return plan.DrainMachine("m1", s.random.IntN(2) == 0) },
	}
	if err := commands[s.random.IntN(len(commands))](); err != nil {
		return nil, err
	}
	return plan.listSteps()
}

// runEarlierCommand sends the steps of a command that knows no configuration group.
func (s *simulation) runEarlierCommand() {
	steps, _ := s.fillRandomPlan(NewPlan(s.getCommittedCluster()))
	for _, next := range slices.Concat(steps...) {
		s.sent = append(s.sent, sentStep{step: next, shard: next.layout.Shard})
	}
}

func (s *simulation) submitCommand(group *simulatedGroup) {
	document := chooseRecent(s, group.documents)
	cluster, _ := document.ApplyToCluster(s.cluster)
	plan := NewPlan(cluster)
	plan.reserveResources(document)
	steps, err := s.fillRandomPlan(plan)
	if err == nil && s.storeDocument(group, chooseRecent(s, group.documents), func(next *configuration.Document) bool {
		_, err := plan.addToDocument(next, steps, configuration.Plan{})
		return err == nil
	}) && plan.drainedMachine != "" && group == getLast(s.groups) {
		s.expectedDrains[plan.drainedMachine] = plan.isDrained
		if slices.ContainsFunc(s.logs, func(log []topology.Layout) bool { return getLast(log).GroupEpoch != document.Revision.Epoch }) {
			clear(s.expectedDrains)
		}
	}
}

// editPlan is reconciler.Run.UpdatePlan.
func (s *simulation) editPlan(group *simulatedGroup, base *configuration.Document, id uint64, edit func(*configuration.Document, *configuration.Plan)) {
	s.storeDocument(group, base, func(next *configuration.Document) bool {
		plan := next.FindPlan(id)
		if plan == nil || plan.HasEnded {
			return false
		}
		edit(next, plan)
		return true
	})
}

// advancePlan is one action of a reconciler that has read document.
func (s *simulation) advancePlan(group *simulatedGroup, document *configuration.Document, plan *configuration.Plan, isRunning func(topology.Node) bool) {
	if len(plan.Changes) == 0 {
		s.editPlan(group, getLast(group.documents), plan.ID, func(next *configuration.Document, plan *configuration.Plan) {
			if plan.Kind == configuration.KindMembers {
				addGroupChange(next, plan, func(string) bool { return true })
			}
			if len(plan.Changes) == 0 {
				s.counts["ended plans"]++
				next.EndPlan(plan)
			}
		})
		return
	}
	shard := plan.Changes[s.random.IntN(len(plan.Changes))].Shard
	if next, found := computeNextStep(document, plan, shard, isRunning); found {
		if next.reversedSteps != nil && !isRunning(*next.layout.FindNode(next.promoted.Replaces)) {
			s.counts["reversed replacements"]++
			next = next.reversedSteps[0]
		}
		s.sent = append(s.sent, sentStep{next, shard, document.Revision.Epoch, plan.ID})
	} else {
		s.editPlan(group, getLast(group.documents), plan.ID, func(next *configuration.Document, plan *configuration.Plan) { finishChange(next, plan, shard) })
	}
}

func (s *simulation) findGroup(epoch uint64) *simulatedGroup {
	for _, group := range s.groups {
		if group.documents[0].Revision.Epoch == epoch {
			return group
		}
	}
	return nil
}

// deliverStep applies the checks of a leader whose machine has no document, so that only its log protects it.
func (s *simulation) deliverStep(sent sentStep) {
	group := s.findGroup(sent.epoch)
	log, cluster := s.getLog(group, sent.shard), s.getCommittedCluster()
	current := getLast(*log)
	if sent.shard == configuration.GroupShard {
		cluster = group.documents[0].BuildGroup(cluster).MergeLayouts(current)
	}
	if sent.layout.Revision.Number == current.Revision.Number+1 && configuration.CheckGroupEpoch(current.GroupEpoch, sent.layout) == nil && cluster.ValidateChange(sent.layout) == nil {
		sent.layout.Revision.LastNodeID = max(sent.layout.GetLastNodeID(), current.GetLastNodeID())
		*log = append(*log, sent.layout)
		s.counts["steps of "+configuration.FormatShard(sent.shard)]++
	}
}

func (s *simulation) recordOutcome(sent sentStep, choose func([]topology.Layout) topology.Layout) {
	if group := s.findGroup(sent.epoch); group != nil {
		committed := choose(*s.getLog(group, sent.shard))
		s.editPlan(group, getLast(group.documents), sent.planID, func(next *configuration.Document, plan *configuration.Plan) {
			recordStep(next, plan, sent.shard, sent.step, committed)
		})
	}
}

// recoverShard removes a node without a plan, as recover --remove-unreachable does.
func (s *simulation) recoverShard() {
	log := &s.logs[s.random.IntN(len(s.logs))]
	next := getLast(*log).GetNextRevision()
	if removed := next.Nodes[s.random.IntN(len(next.Nodes))]; removed.ID != next.PreferredLeader {
		removeNode(&next, removed.ID)
		decoded, _ := topology.DecodeLayout(next.Shard, next.GetMembership())
		*log = append(*log, decoded)
	}
}

func (s *simulation) recoverGroup() {
	recovery := configuration.Recovery{IsRunning: func(string) bool { return true }, Random: s.random.Uint64()}
	for _, log := range s.logs {
		recovery.Layouts = append(recovery.Layouts, chooseRecent(s, log))
	}
	s.startGroup(chooseRecent(s, getLast(s.groups).documents).StartEpoch(recovery))
	clear(s.expectedDrains)
	s.counts["recoveries"]++
}

func (s *simulation) runRandomEvent() {
	group := chooseRecent(s, s.groups)
	document := chooseRecent(s, group.documents)
	plans := document.ListRunningPlans()
	switch choice := s.random.IntN(400); {
	case choice < 2:
		s.recoverGroup()
	case choice < 3:
		s.recoverShard()
	case choice < 6:
		s.runEarlierCommand()
	case choice < 50:
		s.submitCommand(group)
	case choice < 60 && len(plans) > 0:
		s.editPlan(group, document, chooseRecent(s, plans).ID, func(next *configuration.Document, plan *configuration.Plan) {
			next.CancelPlan(plan)
			delete(s.expectedDrains, plan.DrainedMachine)
			s.counts["cancellations"]++
		})
	case choice < 200 && len(plans) > 0:
		s.advancePlan(group, document, plans[s.random.IntN(len(plans))], func(topology.Node) bool { return s.random.IntN(4) > 0 })
	case choice < 300 && len(s.sent) > 0:
		s.deliverStep(chooseRecent(s, s.sent))
	case len(s.sent) > 0:
		s.recordOutcome(chooseRecent(s, s.sent), func(log []topology.Layout) topology.Layout { return chooseRecent(s, log) })
	}
}

// checkListing requires that the newest document lists every member of each shard that has committed its epoch.
func (s *simulation) checkListing() {
	document := getLast(getLast(s.groups).documents)
	possible := topology.Layout{Nodes: document.ListPossibleNodes()}
	// Only nodes record a drain.
	if !slices.ContainsFunc(document.Shards, func(shard configuration.Shard) bool { return topology.HasMachine(shard.Layout.Nodes, "m1") }) {
		clear(s.expectedDrains)
	}
	for _, log := range s.logs {
		isMarked := slices.ContainsFunc(log, func(layout topology.Layout) bool { return layout.GroupEpoch == document.Revision.Epoch })
		for _, node := range getLast(log).Nodes {
			if isMarked && possible.FindNode(node.ID) == nil {
				s.fail("revision %v does not list node %d of shard %d", document.Revision, node.ID, node.Shard)
			}
			if wasAdded := log[max(0, len(log)-2)].FindNode(node.ID) == nil; isMarked && wasAdded && s.abandonedIDs[node.ID] {
				s.fail("node %d has joined shard %d after its plan had ended", node.ID, node.Shard)
			}
		}
	}
}

// finishPlans runs one reconciler without faults, which must end every plan.
func (s *simulation) finishPlans() {
	group := getLast(s.groups)
	for range simulatedEventCount {
		document := getLast(group.documents)
		plans, sentCount := document.ListRunningPlans(), len(s.sent)
		if len(plans) == 0 {
			return
		}
		if s.advancePlan(group, document, plans[s.random.IntN(len(plans))], func(topology.Node) bool { return true }); len(s.sent) > sentCount {
			s.deliverStep(getLast(s.sent))
			s.recordOutcome(getLast(s.sent), getLast)
		}
		s.checkListing()
	}
	last := getLast(s.sent)
	s.fail("the plans do not end; the last step is %q of shard %d: %v", last.description, last.shard, fmt.Sprint(s.getCommittedCluster().ValidateChange(last.layout)))
}

func runSimulation(seed uint64, counts map[string]int) error {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: simulatedShardCount, ReplicaCount: 3})
	if err != nil {
		return err
	}
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), cluster: cluster, counts: counts,
		plannedNodes: map[raft.NodeID]topology.Node{}, abandonedIDs: map[raft.NodeID]bool{}, expectedDrains: map[string]bool{},
	}
	for shard := range simulatedShardCount {
		s.logs = append(s.logs, []topology.Layout{cluster.GetLayout(shard)})
	}
	s.runEarlierCommand()
	s.startGroup(configuration.NewDocument(cluster, ""))
	s.groups[0].documents[0].AddMarkingPlan("adopt")
	for index := 0; index < simulatedEventCount && s.err == nil; index++ {
		s.runRandomEvent()
		s.checkListing()
	}
	s.finishPlans()
	for _, sent := range s.sent {
		s.deliverStep(sent)
		s.checkListing()
	}
	for _, node := range s.getCommittedCluster().Nodes {
		if expected, isKnown := s.expectedDrains[node.Machine]; isKnown && node.IsDrained != expected {
			s.fail("node %d has IsDrained %v, against the last command", node.ID, node.IsDrained)
		}
	}
	return s.err
}

func TestSimulatedPlansKeepEveryMemberListedAndEnd(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(*seedCount) {
		assert.NoError(t, runSimulation(seed, counts), "seed %d", seed)
	}
	for _, event := range []string{"steps of shard 0", "steps of configuration group", "ended plans", "cancellations", "recoveries", "reversed replacements"} {
		assert.Greater(t, counts[event], *seedCount/2, event)
	}
	t.Log(counts)
}

var seedCount = flag.Int("seeds", simulatedSeedCount, "number of simulations of plans")
