package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// script is a sequence of faults on one shard or on the whole cluster. After its first error all
// steps do nothing, so scenarios need no error handling. Faults that it leaves active end with it.
type script struct {
	*session
	ctx    context.Context
	random *rand.Rand
	err    error
	active []*activeFault
	// targetNodes are those that a fault of a machine or of all nodes affects.
	targetNodes []topology.Node

	// For a script of one shard: the leader when the script began, its term, and the others in random order.
	isShardScript bool
	shard         int
	leader        topology.Node
	term          raft.Term
	followers     []topology.Node
}

// activeFault is a fault that has begun.
type activeFault struct {
	record history.Fault
	end    func(ctx context.Context) error
}

// runOnShards runs steps concurrently on each of shards, and waits until they are healthy again.
func (s *session) runOnShards(ctx context.Context, shards []int, steps func(*script)) error {
	var goroutines sync.WaitGroup
	failures := make([]error, len(shards))
	for index, shard := range shards {
		current := s.newScript(ctx)
		goroutines.Go(func() { failures[index] = current.runOnShard(shard, steps) })
	}
	goroutines.Wait()
	return errors.Join(failures...)
}

func (s *script) runOnShard(shard int, steps func(*script)) error {
	s.isShardScript = true
	s.shard, s.leader, s.followers = shard, s.cluster.GetShardNodes(shard)[0], s.cluster.GetShardNodes(shard)[1:]
	if s.findRoles(); s.err == nil {
		steps(s)
	}
	s.endAllFaults()
	s.waitUntilHealthy(shard)
	if s.err != nil {
		return fmt.Errorf("shard %d: %w", shard, s.err)
	}
	return nil
}

// runOnCluster runs steps once, and waits until every shard is healthy again.
func (s *session) runOnCluster(ctx context.Context, steps func(*script)) error {
	current := s.newScript(ctx)
	steps(current)
	current.endAllFaults()
	for shard := range s.cluster.ShardCount {
		current.waitUntilHealthy(shard)
	}
	return current.err
}

func (s *session) newScript(ctx context.Context) *script {
	return &script{session: s, ctx: ctx, random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), targetNodes: s.cluster.Nodes}
}

func (s *session) listShards() []int { return slot.ListShards(s.cluster.ShardCount) }

// listNodeShards counts a shard that a resize has added as the one whose sampled keys it takes.
func (s *session) listNodeShards(nodes []topology.Node) (shards []int) {
	for _, node := range nodes {
		shards = append(shards, node.Shard%s.cluster.ShardCount)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// getStepTimeout is far above any promised duration: exceeding it means that the cluster makes no progress.
func (s *session) getStepTimeout() time.Duration {
	return 9*s.cluster.Timing.ElectionTimeout + 30*time.Second
}

func (s *script) runStep(description string, step func(ctx context.Context) error) {
	if s.err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.getStepTimeout())
	defer cancel()
	if err := errors.Join(s.ctx.Err(), step(ctx)); err != nil {
		s.err = fmt.Errorf("%s at %.3f s: %w", description, s.readClock().Seconds(), err)
	}
}

func (s *script) retryStep(description string, attempt func(ctx context.Context) error) {
	s.runStep(description, func(ctx context.Context) error {
		return adminclient.RetryUntilSuccess(ctx, func() error { return attempt(ctx) })
	})
}

func (s *script) sleepFor(duration time.Duration) {
	if s.err == nil {
		clock.SleepUntilDone(s.ctx, duration)
	}
}

// sleepTimeouts sleeps for factor election timeouts.
func (s *script) sleepTimeouts(factor float64) { s.sleepFor(s.scaleTimeout(factor)) }

func (s *script) getStatus(node topology.Node) (status adminapi.NodeStatus) {
	s.retryStep("get a status", func(ctx context.Context) (err error) {
		status, err = s.local.Admin.GetStatus(ctx, node)
		return adminclient.AnnotateError(node, err)
	})
	return status
}

// findRoles sets leader, term and followers.
func (s *script) findRoles() {
	s.runStep("find the leader", func(ctx context.Context) error {
		leader, err := s.local.Admin.WaitForLeader(ctx, s.shard)
		if err != nil {
			return err
		}
		s.leader, s.term = leader, s.getStatus(leader).Replica.Term
		s.followers = slices.DeleteFunc(slices.Clone(s.cluster.GetShardNodes(s.shard)), func(node topology.Node) bool { return node.ID == leader.ID })
		s.random.Shuffle(len(s.followers), func(i, j int) { s.followers[i], s.followers[j] = s.followers[j], s.followers[i] })
		return nil
	})
}

// splitFollowers returns the followers that form the smallest majority with the leader, and the rest.
func (s *script) splitFollowers() (supporters, others []topology.Node) {
	half := len(s.followers) / 2
	return slices.Clip(s.followers[:half]), s.followers[half:]
}

// waitUntilHealthy waits until shard serves, and each of its nodes votes and has caught up.
func (s *script) waitUntilHealthy(shard int) {
	var commitIndex raft.Index
	s.retryStep(fmt.Sprintf("wait until shard %d is healthy", shard), func(ctx context.Context) error {
		status := s.local.Admin.GetShardStatus(ctx, shard)
		if problems := status.DescribeProblems(); problems != "" {
			return errors.New(problems)
		}
		leader := status.FindLeaderMember().Status.Replica
		commitIndex = cmp.Or(commitIndex, leader.CommitIndex)
		for _, member := range status.Members {
			if replica := member.Status.Replica; replica.AppliedIndex < commitIndex || replica.Term != leader.Term || replica.Leader != status.Leader {
				return fmt.Errorf("node %d follows node %d in term %d and has applied index %d, expected node %d, term %d and index %d",
					member.ID, replica.Leader, replica.Term, replica.AppliedIndex, status.Leader, leader.Term, commitIndex)
			}
		}
		return nil
	})
}

// beginFault injects a fault and waits until it has been observed on every node.
func (s *script) beginFault(kind faultKind, nodes ...topology.Node) *activeFault {
	return s.beginFaultWithServices(kind, nodes, s.listWholeMachines(nodes))
}

func (s *script) beginFaultWithServices(kind faultKind, nodes []topology.Node, machineNames []string) *activeFault {
	applyToAll := func(ctx context.Context, action nodeAction, isActive bool) (err error) {
		var services errgroup.Group
		services.Go(func() error { return s.local.changeServices(ctx, machineNames, kind.changeService, isActive) })
		if action != nil {
			err = adminclient.ForEachNode(nodes, func(node topology.Node) error { return action(ctx, s.local, node) })
		}
		return errors.Join(err, services.Wait())
	}
	record := history.Fault{Description: kind.description, Nodes: injector.GetNodeIDs(nodes), IsOutage: kind.isOutage, ReplacesDisk: kind.replacesDisk}
	record.Shards, record.LoopLag = s.listNodeShards(nodes), kind.loopLag
	record.RoundTripDelay, record.RestartsNodes = kind.roundTripDelay*time.Duration(min(len(nodes), 2)), kind.restartsNodes
	record.PausesBesideServices = kind.pausesNodes && s.local.hasServices &&
		slices.ContainsFunc(nodes, func(node topology.Node) bool { return !slices.Contains(machineNames, node.Machine) })
	current := &activeFault{record: record, end: func(ctx context.Context) error { return applyToAll(ctx, kind.end, false) }}
	s.runStep(kind.description, func(ctx context.Context) error {
		current.record.Start = s.readClock()
		s.active = append(s.active, current)
		err := applyToAll(ctx, kind.begin, true)
		current.record.TookEffect = err == nil
		return err
	})
	return current
}

// endFault also runs after an error or an interruption, so that the final reads find a healed cluster.
func (s *script) endFault(current *activeFault) {
	index := slices.Index(s.active, current)
	if index < 0 {
		return
	}
	s.active = slices.Delete(s.active, index, index+1)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), s.getStepTimeout())
	defer cancel()
	if err := current.end(ctx); err != nil {
		s.err = errors.Join(s.err, fmt.Errorf("end %q: %w", current.record.Description, err))
	}
	current.record.End = s.readClock()
	s.updateRun(func(run *history.Run) { run.Faults = append(run.Faults, current.record) })
}

func (s *script) endAllFaults() {
	for len(s.active) > 0 {
		s.endFault(s.active[len(s.active)-1])
	}
}

// holdFault injects a fault for factor election timeouts.
func (s *script) holdFault(factor float64, kind faultKind, nodes ...topology.Node) {
	current := s.beginFault(kind, nodes...)
	s.sleepTimeouts(factor)
	s.endFault(current)
}

// forbidAnswers sleeps for factor election timeouts, during which promise forbids nodes to answer.
func (s *script) forbidAnswers(promise history.Promise, factor float64, nodes ...topology.Node) {
	span := history.Span{Start: s.readClock()}
	s.sleepTimeouts(factor)
	if span.End = s.readClock(); s.err != nil || s.ctx.Err() != nil {
		return
	}
	s.updateRun(func(run *history.Run) {
		for _, node := range nodes {
			run.Exclusions = append(run.Exclusions, history.Exclusion{Span: span, Promise: promise, Shard: node.Shard, Node: node.ID})
		}
	})
}

// waitForDeposal follows a fault that leaves leaders without a majority. No lease can outlast one
// election timeout, and the wait exceeds the two within which P5 requires a successor.
func (s *script) waitForDeposal(leaders ...topology.Node) {
	s.sleepTimeouts(1)
	if s.cluster.Timing.IsAdaptive() && slices.ContainsFunc(s.active, func(fault *activeFault) bool { return fault.record.RoundTripDelay > 0 }) {
		s.sleepFor(s.cluster.Timing.ElectionTimeout - s.scaleTimeout(1))
	}
	s.forbidAnswers(history.P4, 1.2, leaders...)
}

func (s *script) recordExpectation(promise history.Promise, isMet bool, format string, values ...any) {
	if s.err == nil && s.ctx.Err() == nil {
		expectation := history.Expectation{Promise: promise, Time: s.readClock(), Shard: s.shard, Description: fmt.Sprintf(format, values...), IsMet: isMet}
		s.updateRun(func(run *history.Run) { run.Expectations = append(run.Expectations, expectation) })
	}
}

// expectNoElection ends all faults, and expects that the first leader still leads in its term.
func (s *script) expectNoElection() {
	leader, term := s.leader.ID, s.term
	s.endAllFaults()
	s.waitUntilHealthy(s.shard)
	s.findRoles()
	s.recordExpectation(history.Expectations, s.term == term, "node %d keeps leading in term %d; node %d leads in term %d", leader, term, s.leader.ID, s.term)
}
