package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// This file holds the scenarios of planned maintenance and of membership changes. They act on the
// whole cluster and change its layouts, so the random schedule does not draw them. session.cluster
// remains the first cluster, and localCluster.admin has the current one.

const (
	shortRebalanceDelay = 2 * time.Second
	operationTimeout    = 10 * time.Minute
)

func listMaintenanceScenarios() []Scenario {
	return []Scenario{
		{Name: "rolling-restart", Description: "every node restarts, one machine at a time; no request fails", clusterSteps: restartAllMachines, isPlanned: true, needsClientDriver: true},
		{Name: "drain", Description: "a machine is drained, loses power, stays without leaders, and returns", clusterSteps: drainMachine, rebalanceDelay: shortRebalanceDelay},
		{Name: "rebalance", Description: "one machine receives every lease; the leaders return once, after rebalance_delay", clusterSteps: rebalanceLeaders, rebalanceDelay: shortRebalanceDelay, isPlanned: true},
		{Name: "replace", Description: "a dead machine is replaced, and the command is interrupted after every step", clusterSteps: replaceDeadMachine},
		{Name: "grow", Description: "the number of machines doubles; no request fails", clusterSteps: growCluster, isPlanned: true, needsClientDriver: true},
		{Name: "removed-returns", Description: "removed leaders return with a high term and the first cluster file; no election", clusterSteps: returnRemovedNodes},
		{Name: "two-changes", Description: "two voters join within one lease, and form a majority with nodes that promised nothing", clusterSteps: addTwoVoters, isIdle: true},
	}
}

// expectNoOutage applies to a scenario that has only planned events.
func (s *session) expectNoOutage() {
	s.updateRun(func(run *history.Run) {
		if run.Load == nil {
			return
		}
		var longestGap time.Duration
		for _, gap := range run.Load.Gaps {
			longestGap = max(longestGap, gap.GetDuration())
		}
		run.Expectations = append(run.Expectations, history.Expectation{
			Promise: history.Expectations, Time: s.readClock(), IsMet: run.Load.CountFailures() == 0 && longestGap < run.ElectionTimeout,
			Description: fmt.Sprintf("no request fails and no shard waits for a promise; %d failed, and the longest read gap is %v", run.Load.CountFailures(), longestGap),
		})
	})
}

// runOperation records operate in the history as a fault of all shards, and adopts the cluster that it leaves.
func (s *script) runOperation(description string, onProgress func(string), operate func(context.Context, *member.Operator) error) {
	if s.err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, operationTimeout)
	defer cancel()
	record := history.Fault{Description: description, Shards: s.listShards()}
	record.Start = s.readClock()
	operator, err := member.NewOperator(ctx, s.local.Admin, member.Options{Parallelism: member.DefaultParallelism, OnProgress: onProgress, OnChange: s.adoptCluster})
	if err == nil {
		err = operate(ctx, operator)
	}
	record.End, record.TookEffect = s.readClock(), err == nil
	s.updateRun(func(run *history.Run) { run.Faults = append(run.Faults, record) })
	if err != nil {
		s.err = fmt.Errorf("%s: %w", description, err)
	}
}

func (s *script) logProgress(line string) { s.options.Logger.Debug(line) }

// adoptCluster probes the new nodes too. Removed nodes are probed to the end.
func (s *script) adoptCluster(cluster *topology.Cluster) {
	previous := s.local.Admin.GetCluster()
	s.local.SetMembers(cluster)
	for _, node := range cluster.Nodes {
		if _, isKnown := previous.FindNode(node.ID); !isKnown {
			s.workload.startProbe(node)
			s.updateRun(func(run *history.Run) {
				run.Shards[node.Shard].Nodes = append(run.Shards[node.Shard].Nodes, history.Node{ID: node.ID, Machine: node.Machine})
			})
		}
	}
}

// reserveNewNodePorts reserves ports for as many nodes as the first cluster has, until the cluster stops.
func (s *script) reserveNewNodePorts() (err error) {
	if s.local.newNodePorts == nil {
		s.local.newNodePorts, err = supervisor.ReservePorts(topology.PortsPerNode * len(s.cluster.Nodes))
	}
	return err
}

func (s *script) applyPlan(ctx context.Context, operator *member.Operator, fillPlan func(*member.Plan) error) error {
	if err := s.reserveNewNodePorts(); err != nil {
		return err
	}
	return operator.ApplyChange(ctx, func(plan *member.Plan) error {
		plan.BasePort = s.local.newNodePorts.BasePort
		return fillPlan(plan)
	})
}

func (s *script) changeMembers(description string, fillPlan func(*member.Plan) error) {
	s.runOperation(description, s.logProgress, func(ctx context.Context, operator *member.Operator) error {
		return s.applyPlan(ctx, operator, fillPlan)
	})
}

func (s *script) listNewMachines(count int) []topology.Machine {
	return topology.NewLocalMachines(len(s.cluster.Machines) + count)[len(s.cluster.Machines):]
}

// findLeaders returns the leader and the term of each shard.
func (s *script) findLeaders() (leaders []topology.Node, terms []raft.Term) {
	leaders, terms = make([]topology.Node, s.cluster.ShardCount), make([]raft.Term, s.cluster.ShardCount)
	for shard := range leaders {
		s.runStep("find the leader", func(ctx context.Context) (err error) {
			leaders[shard], err = s.local.Admin.WaitForLeader(ctx, shard)
			return err
		})
		terms[shard] = s.getStatus(leaders[shard]).Replica.Term
	}
	return leaders, terms
}

// expectStableTerms runs steps, and expects that no shard holds an election meanwhile.
func (s *script) expectStableTerms(steps func()) {
	_, expected := s.findLeaders()
	steps()
	_, actual := s.findLeaders()
	s.recordExpectation(history.Expectations, slices.Equal(expected, actual), "the terms stay %v; they are %v", expected, actual)
}

// expectEvenLeaders waits for the preferred leaders, and expects them to be even over the machines that may lead.
func (s *script) expectEvenLeaders() {
	cluster, counts := s.local.Admin.GetCluster(), map[string]int{}
	for _, node := range cluster.Nodes {
		if node.ID != cluster.GetPreferredLeader(node.Shard) {
			continue
		}
		counts[node.Machine]++
		s.retryStep("wait for the preferred leader", func(ctx context.Context) error {
			leader, err := s.local.Admin.FindLeader(ctx, node.Shard)
			if err == nil && leader.ID != node.ID {
				return fmt.Errorf("node %d leads, expected node %d", leader.ID, node.ID)
			}
			return err
		})
	}
	lowest, highest := cluster.ShardCount, 0
	for _, node := range cluster.Nodes {
		if !node.IsDrained {
			lowest, highest = min(lowest, counts[node.Machine]), max(highest, counts[node.Machine])
		}
	}
	s.recordExpectation(history.Expectations, highest-lowest <= 1, "the machines' leader counts differ by at most 1; they are %v", counts)
}

func restartAllMachines(s *script) {
	s.runOperation("rolling restart", s.logProgress, func(ctx context.Context, operator *member.Operator) error {
		return operator.RestartMachines(ctx, s.cluster.GetMachineNames())
	})
	s.expectEvenLeaders()
}

func drainMachine(s *script) {
	name := s.cluster.Machines[0].Name
	nodes := s.cluster.GetMachineNodes(name)
	s.runOperation("drain "+name, s.logProgress, func(ctx context.Context, operator *member.Operator) error { return operator.DrainMachine(ctx, name) })
	s.expectEvenLeaders()
	s.expectStableTerms(func() {
		s.holdFault(0.3, keepDown(), nodes...)
		s.sleepFor(3 * shortRebalanceDelay)
	})
	s.runOperation("undo the drain of "+name, s.logProgress, func(ctx context.Context, operator *member.Operator) error { return operator.UndoDrain(ctx, name) })
	s.expectEvenLeaders()
}

func rebalanceLeaders(s *script) {
	nodes := s.cluster.GetMachineNodes(s.cluster.Machines[0].Name)
	startTime := s.readClock()
	s.holdFault(0, receiveLeadership(), nodes...)
	s.expectEvenLeaders()
	elapsed := s.readClock() - startTime
	s.recordExpectation(history.Expectations, elapsed >= shortRebalanceDelay || len(nodes) == 1, "a manual transfer lasts for rebalance_delay %v; it lasted %v", shortRebalanceDelay, elapsed)
	s.expectStableTerms(func() { s.sleepFor(3 * shortRebalanceDelay) })
}

// keepDownForever is keepDown for a node that will be removed, and that its supervisor then no longer starts.
func keepDownForever() faultKind {
	kind := keepDown()
	kind.end = nil
	return kind
}

func replaceDeadMachine(s *script) {
	name := s.cluster.Machines[0].Name
	down := s.beginFault(keepDownForever(), s.cluster.GetMachineNodes(name)...)
	s.findLeaders()
	errInterrupted, interruptionCount := errors.New("interrupted"), 0
	for isDone := false; !isDone && s.err == nil; {
		interruption, interrupt := context.WithCancelCause(s.ctx)
		s.runOperation("replace "+name, func(string) { interrupt(errInterrupted) }, func(ctx context.Context, operator *member.Operator) error {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			context.AfterFunc(interruption, func() { cancel(context.Cause(interruption)) })
			err := s.applyPlan(ctx, operator, func(plan *member.Plan) error { return plan.MoveMachine(name, s.listNewMachines(1)) })
			if isDone = err == nil; errors.Is(err, errInterrupted) {
				interruptionCount++
				return nil
			}
			return err
		})
		interrupt(nil)
	}
	s.endFault(down)
	cluster := s.local.Admin.GetCluster()
	s.recordExpectation(history.Expectations, interruptionCount >= 2 && len(cluster.GetMachineNodes(name)) == 0 && len(cluster.Nodes) == len(s.cluster.Nodes),
		"after %d interruptions, %s has no node and the cluster has %d; it has %d", interruptionCount, name, len(s.cluster.Nodes), len(cluster.Nodes))
}

func growCluster(s *script) {
	s.changeMembers("grow", func(plan *member.Plan) error { return plan.GrowCluster(s.listNewMachines(len(s.cluster.Machines))) })
	cluster := s.local.Admin.GetCluster()
	var counts []int
	for _, machine := range cluster.Machines {
		counts = append(counts, len(cluster.GetMachineNodes(machine.Name)))
	}
	s.recordExpectation(history.Expectations, slices.Max(counts)-slices.Min(counts) <= 1, "the machines' node counts differ by at most 1; they are %v", counts)
	s.expectEvenLeaders()
}

func returnRemovedNodes(s *script) {
	name := s.cluster.Machines[0].Name
	nodes := s.cluster.GetMachineNodes(name)
	s.holdFault(0, receiveLeadership(), nodes...)
	down := s.beginFault(keepDownForever(), nodes...)
	s.holdFault(0, raiseTerm(), nodes...)
	s.findLeaders()
	s.changeMembers("replace "+name, func(plan *member.Plan) error { return plan.MoveMachine(name, s.listNewMachines(1)) })
	s.endFault(down)
	s.expectStableTerms(func() {
		returned := s.beginFault(s.startWithFirstClusterFile(), nodes...)
		s.forbidAnswers(history.P4, 2.5, nodes...)
		s.endFault(returned)
	})
}

// startWithFirstClusterFile runs a node without the supervisor, which would know of its removal.
func (s *script) startWithFirstClusterFile() faultKind {
	clusterFile := filepath.Join(string(s.local.Directory), "first.toml") // security_directory is relative to it
	s.err = errors.Join(s.err, os.WriteFile(clusterFile, s.cluster.Format(), 0o600))
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		command := exec.Command(s.options.Executable, "node", "--enable-faults", "--config", clusterFile,
			"--id", fmt.Sprint(node.ID), "--data-dir", cluster.Directory.GetNodeDirectory(node.ID))
		command.Env = append(os.Environ(), s.options.Environment...)
		process, err := supervisor.StartCommand(command)
		if err != nil {
			return err
		}
		context.AfterFunc(s.ctx, process.Kill)
		return waitForProcess(ctx, cluster, node)
	}
	end := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			if _, err := cluster.Admin.FindProcessID(node); errors.Is(err, adminclient.ErrNoProcess) {
				return nil
			}
			return errors.Join(errors.New("the node still runs"), cluster.Admin.StopNode(ctx, node))
		})
	}
	return faultKind{description: "removed, and started with the first cluster file", begin: begin, end: end}
}

// addTwoVoters lets each lease rest on a bare majority, adds two voters, and cuts that majority off.
// The other side is then a majority in which only the new voters have promised anything.
func addTwoVoters(s *script) {
	leaders, _ := s.findLeaders()
	supporters := map[raft.NodeID]bool{}
	var lapsed, firstMajority []topology.Node
	for shard, leader := range leaders {
		followers := slices.DeleteFunc(slices.Clone(s.cluster.GetShardNodes(shard)), func(node topology.Node) bool { return node.ID == leader.ID })
		firstMajority = append(append(firstMajority, leader), followers[:len(followers)/2]...)
		lapsed = append(lapsed, followers[len(followers)/2:]...)
	}
	for _, node := range firstMajority {
		supporters[node.ID] = true
	}
	isolation := s.beginFault(isolateNodes(), lapsed...)
	s.sleepTimeouts(1.2)
	s.changeMembers("add two voters to each shard", func(plan *member.Plan) (err error) {
		plan.KeepsLeaders = true
		for shard := range leaders {
			for _, machine := range s.listNewMachines(2) {
				err = errors.Join(err, plan.AddNode(shard, machine))
			}
		}
		return err
	})
	others := slices.DeleteFunc(slices.Clone(s.local.Admin.GetCluster().Nodes), func(node topology.Node) bool { return supporters[node.ID] })
	s.beginFault(markOutage(cutLinks(faultapi.DirectionBoth, others...)), firstMajority...)
	s.endFault(isolation)
	s.workload.areWritesPaused.Store(false)
	s.waitForDeposal(leaders...)
	successors, _ := s.findLeaders()
	s.recordExpectation(history.Expectations, !slices.ContainsFunc(successors, func(node topology.Node) bool { return supporters[node.ID] }), "the new majority leads every shard")
}
