package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// This file holds the scenarios in which the shard count doubles and returns. That moves the sampled keys of every
// shard away and back. Their history keeps the number of their first shard.

const (
	phasePollInterval = 2 * time.Millisecond
	maxResizeCount    = 40
	// shortRetirementDelay lets the consumer of the feed finish.
	shortRetirementDelay = 3 * time.Second
)

func listResizeScenarios() []Scenario {
	return []Scenario{
		{Name: "resize", Description: "the number of shards doubles and returns; no request fails", clusterSteps: resizeAndReturn, isPlanned: true, needsClientDriver: true, movesSlots: true, followsFeed: true},
		{Name: "resize-faults", Description: "new nodes, movers, sources, targets and the configuration group fail during resizes, which finish by themselves", clusterSteps: resizeUnderFaults, needsClientDriver: true, movesSlots: true, followsFeed: true},
	}
}

// selectSampledSlots returns the slots for the sampled keys of a shard, and for its key that never moves.
func selectSampledSlots(slots slot.Range) (moving, staying slot.Set) {
	quarter := (slots.Last - slots.First) / 4
	return slot.Set{{First: slots.Last - quarter, Last: slots.Last}}, slot.Set{{First: slots.First, Last: slots.First + quarter}}
}

// resizer runs one resize at a time beside a script.
type resizer struct {
	*script
	store       *adminclient.DocumentStore
	resizeCount int
	// result is nil while no resize runs.
	result chan error
}

func newResizer(s *script) *resizer {
	r := &resizer{script: s}
	s.runStep("find the configuration group", func(ctx context.Context) error {
		client, err := s.local.Admin.DiscoverClient(ctx)
		if err == nil {
			r.store, err = adminclient.NewDocumentStore(client)
		}
		return errors.Join(err, s.reserveNewNodePorts())
	})
	return r
}

// beginResize alternates between growing and shrinking.
func (r *resizer) beginResize(parallelism int, retirementDelay time.Duration) {
	if r.err != nil {
		return
	}
	goal := reshard.Resize{Balance: reshard.Balance{IgnoresUsage: true, KeepsLeaders: true}, ShardCount: r.cluster.ShardCount * (2 - r.resizeCount%2), RetirementDelay: retirementDelay}
	options := reshard.Options{Command: fmt.Sprintf("shard resize %d --retire-after=%v", goal.ShardCount, retirementDelay), Parallelism: parallelism, OnProgress: r.logProgress}
	options.BasePort = r.local.newNodePorts.BasePort
	record, result := history.Fault{Description: options.Command, Shards: r.listShards()}, make(chan error, 1)
	record.Start, r.result = r.readClock(), result
	r.resizeCount++
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, operationTimeout)
		defer cancel()
		err := reshard.ResizeCluster(ctx, r.store, goal, options)
		record.End, record.TookEffect = r.readClock(), err == nil
		r.updateRun(func(run *history.Run) { run.Faults = append(run.Faults, record) })
		result <- err
	}()
}

// finishResize waits for the running resize, if any, and until the cluster would accept the next.
func (r *resizer) finishResize() {
	if r.result == nil || r.err != nil {
		return
	}
	r.err, r.result = <-r.result, nil
	for shard := range r.adoptMembers().ShardCount {
		r.waitUntilHealthy(shard)
	}
}

func (r *resizer) adoptMembers() *topology.Cluster {
	r.local.SetMembers(r.store.GetClient().GetCluster())
	return r.local.Admin.GetCluster()
}

// expectFirstSlots compares the shards' own slot tables with the first cluster.
func (r *resizer) expectFirstSlots() {
	var reports []adminapi.SlotReport
	r.retryStep("read the slot tables", func(ctx context.Context) (err error) {
		reports, err = r.store.GetClient().CollectSlotReports(ctx)
		return err
	})
	isEqual, expected := len(reports) == r.cluster.ShardCount, r.cluster.BuildSlotMap()
	for shard, report := range reports {
		isEqual = isEqual && slices.Equal(report.ListSlots(kv.SlotServed), expected.GetSlots(shard)) && report.ListSlots(kv.SlotServed, kv.SlotAbsent).CountSlots() == slot.Count &&
			report.GetRun(slot.ComputeSlot([]byte(r.workload.shards[shard].keyPrefix))).Version > configuration.AdoptionID
	}
	r.recordExpectation(history.Expectations, isEqual, "%d shards remain, to which their sampled keys have returned, and hold only their first slots; %d remain", r.cluster.ShardCount, len(reports))
}

func resizeAndReturn(s *script) {
	r := newResizer(s)
	for range 2 {
		r.beginResize(reshard.DefaultParallelism, shortRetirementDelay)
		r.finishResize()
		r.sleepTimeouts(0.5)
	}
	r.waitForRetirement()
	r.expectFirstSlots()
}

func (r *resizer) waitForRetirement() {
	r.retryStep("wait for the retirement", func(ctx context.Context) error {
		document, err := r.store.ReadDocument(ctx)
		if plan := document.FindSlotPlan(); plan != nil {
			return fmt.Errorf("plan %d is %s", plan.ID, plan.DescribeState())
		}
		r.adoptMembers()
		return err
	})
}

// observedMove holds the nodes of a move, as they were in the awaited phase.
type observedMove struct {
	configuration.Move
	sourceLeader, targetLeader topology.Node
	sourceNodes                []topology.Node
}

// waitForPhase begins further resizes until it sees the target of a move in phase.
func (r *resizer) waitForPhase(phase kv.MovePhase) (move observedMove) {
	for r.err == nil {
		if r.result == nil || len(r.result) > 0 {
			if r.finishResize(); r.resizeCount >= maxResizeCount {
				r.err = fmt.Errorf("no target was seen in phase %d during %d resizes", phase, r.resizeCount)
			}
			r.beginResize(1, operationTimeout)
		}
		if move, found := r.findMove(phase); found {
			r.adoptMembers()
			return move
		}
		r.sleepFor(phasePollInterval)
	}
	return move
}

func (r *resizer) findMove(targetPhase kv.MovePhase) (move observedMove, found bool) {
	client := r.store.GetClient()
	for _, planned := range cmp.Or(client.GetDocument().FindSlotPlan(), &configuration.Plan{}).Moves {
		source, target := client.ConnectShard(r.ctx, planned.SourceShard), client.ConnectShard(r.ctx, planned.TargetShard)
		if report, _ := source.ReadReport(); report.Move.Phase == kv.PhaseExporting { // After an error, the next poll repeats it.
			report, _ = target.ReadReport()
			move = observedMove{Move: planned, sourceNodes: client.GetCluster().GetShardNodes(planned.SourceShard)}
			move.ID = report.Move.ID
			_, move.sourceLeader = source.GetLastReport()
			_, move.targetLeader = target.GetLastReport()
			return move, report.Move.Phase == targetPhase
		}
	}
	return move, false
}

// waitWhileSourceIn returns the phase of the source that follows phase.
func (r *resizer) waitWhileSourceIn(move observedMove, phase kv.MovePhase) (next kv.MovePhase) {
	r.retryStep("wait for the source of a move", func(ctx context.Context) error {
		report, err := r.store.GetClient().ConnectShard(ctx, move.SourceShard).ReadReport()
		if next = report.GetPhase(move.ID); next == phase {
			return fmt.Errorf("move %d is still in phase %d", move.ID, phase)
		}
		return err
	})
	return next
}

// holdGroupDown runs steps while all nodes of the configuration group are down, and so no reconciler runs.
func (r *resizer) holdGroupDown(steps func()) {
	if r.err != nil {
		return
	}
	group := r.store.GetClient().GetGroupClient()
	groupCluster := &localCluster{Cluster: &launcher.Cluster{Options: r.local.Options, Admin: group, Faults: injector.New(group, r.local.Directory)}}
	kind, onGroup := keepDown(), func(action nodeAction) nodeAction {
		return func(ctx context.Context, _ *localCluster, node topology.Node) error {
			return action(ctx, groupCluster, node)
		}
	}
	kind.description, kind.begin, kind.end = "the configuration group is down", onGroup(killGroupNode), onGroup(kind.end)
	down := r.beginFaultWithServices(kind, group.GetCluster().Nodes, nil)
	steps()
	r.endFault(down)
}

// killGroupNode takes the process ID from a status, because such a node accepts no faults.
func killGroupNode(ctx context.Context, group *localCluster, node topology.Node) error {
	statuses, err := group.Admin.WaitForNodes(ctx, []topology.Node{node})
	if err = errors.Join(err, group.Directory.HoldNode(node.ID)); err != nil {
		return err
	}
	return syscall.Kill(statuses[0].ProcessID, syscall.SIGKILL)
}

func resizeUnderFaults(s *script) {
	r := newResizer(s)
	if r.failNewShard(); r.err != nil {
		return
	}
	// The phases of a move would otherwise be too short to hit.
	r.beginFault(delayLinks(faultapi.DirectionBoth, s.scaleTimeout(0.01)), r.adoptMembers().Nodes...)

	move := r.waitForPhase(kv.PhaseCopying)
	r.holdFault(0, markOutage(killProcess()), slices.DeleteFunc(slices.Clone(move.sourceNodes), func(node topology.Node) bool { return node == move.sourceLeader })...)
	r.holdFault(0, killProcess(), r.waitForPhase(kv.PhaseCopying).targetLeader)
	r.holdFault(0, killProcess(), r.waitForPhase(kv.PhaseCopying).sourceLeader)
	r.holdFault(2.5, pauseProcess(), r.waitForPhase(kv.PhaseFollowing).sourceLeader)
	for isHit := false; !isHit && r.err == nil; {
		isHit = r.failReleasedMove()
	}

	r.finishResize()
	r.endAllFaults()
	r.resizeCount = 1
	r.beginResize(reshard.DefaultParallelism, shortRetirementDelay)
	r.finishResize()
	r.waitForRetirement()
	r.expectFirstSlots()
}

// failNewShard restarts the nodes of a starting shard, while the configuration group is down.
func (r *resizer) failNewShard() {
	r.beginResize(1, operationTimeout)
	var nodes []topology.Node
	r.retryStep("wait for a new shard", func(ctx context.Context) error {
		if nodes = r.adoptMembers().GetShardNodes(r.cluster.ShardCount); len(nodes) == 0 {
			return errors.New("the configuration has none")
		}
		_, err := r.local.Admin.WaitForNodes(ctx, r.local.Admin.GetCluster().Nodes)
		return err
	})
	r.holdGroupDown(func() { r.holdFault(0, killProcess(), nodes...) })
}

// failReleasedMove stops the mover, the source and the configuration group between a release and its activation. It reports whether it hit that interval.
func (r *resizer) failReleasedMove() (isHit bool) {
	move := r.waitForPhase(kv.PhaseFollowing)
	defer r.endFault(r.beginFault(isolateNodes(), move.targetLeader))
	if r.waitWhileSourceIn(move, kv.PhaseExporting) != kv.PhaseReleased {
		return false
	}
	r.holdGroupDown(func() {
		r.holdFault(0, markOutage(killProcess()), move.sourceNodes...)
		r.waitWhileSourceIn(move, kv.PhaseReleased)
		r.waitForRedirects(move)
	})
	return true
}

// waitForRedirects waits until every node of the other shards redirects the slots of move to its target.
func (r *resizer) waitForRedirects(move observedMove) {
	cluster, key := r.local.Admin.GetCluster(), findKeyPrefix("chaos:", move.Slots)
	dial := respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(cluster))
	r.retryStep("wait for the new slot map", func(ctx context.Context) error {
		return adminclient.ForEachNode(cluster.Nodes, func(node topology.Node) error {
			if node.Shard == move.TargetShard {
				return nil
			}
			connection := respconn.Conn{Address: node.GetClientAddress(), Dial: dial}
			defer connection.Close()
			reply, err := connection.Execute(ctx, "GET", key)
			if err == nil && !slices.ContainsFunc(cluster.GetShardNodes(move.TargetShard), func(owner topology.Node) bool {
				return strings.HasSuffix(string(reply.Bytes), owner.GetClientAddress())
			}) {
				return fmt.Errorf("the reply is %q, expected a redirect to shard %d", reply.Bytes, move.TargetShard)
			}
			return err
		})
	})
}
