package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// This file holds the scenarios in which followers must answer reads without their leader.

// leaderPauseDuration does not scale with the election timeout.
const leaderPauseDuration = 2 * time.Second

// loseMachines applies kind to machineCount machines, but to no majority, until their leaders are
// replaced. The first machine leads at least one shard.
func loseMachines(machineCount int, kind faultKind) func(*script) {
	return func(s *script) {
		s.shard = pickRandom(s.random, s.targetNodes).Shard
		s.findRoles()
		s.loseNodes(kind, s.selectMachineNodes(s.leader.Machine, machineCount))
	}
}

func (s *script) loseNodes(kind faultKind, nodes []topology.Node) {
	s.waitForFollowerReads(s.listNodeShards(nodes)...)
	s.beginFault(kind, nodes...)
	s.expectFollowerReads(s.scaleTimeout(0.8), nodes)
	s.sleepTimeouts(1.4)
}

// selectMachineNodes returns the target nodes of firstMachine and of the machines that follow it, up
// to machineCount machines or the number of failures that a shard tolerates.
func (s *script) selectMachineNodes(firstMachine string, machineCount int) []topology.Node {
	names := s.cluster.GetMachineNames()
	names = slices.Concat(names, names)[max(0, slices.Index(names, firstMachine)):][:min(machineCount, s.cluster.ReplicaCount/2)]
	return slices.DeleteFunc(slices.Clone(s.targetNodes), func(node topology.Node) bool { return !slices.Contains(names, node.Machine) })
}

func pauseLeaderBriefly(s *script) {
	s.waitForFollowerReads(s.shard)
	paused := s.beginFault(pauseProcess(), s.leader)
	s.expectFollowerReads(min(leaderPauseDuration, s.scaleTimeout(0.8)), []topology.Node{s.leader})
	s.sleepFor(paused.record.Start + leaderPauseDuration - s.readClock())
	s.endFault(paused)
	if leaderPauseDuration <= s.scaleTimeout(0.5) {
		s.sleepTimeouts(1.2)
		s.expectNoElection()
	}
}

// cutReadersFromLeader leaves a minority that learns of commits only through its own reads.
func cutReadersFromLeader(s *script) {
	_, others := s.splitFollowers()
	s.waitForFollowerReads(s.shard)
	s.holdFault(2, cutLinks(faultapi.DirectionBoth, s.leader), others...)
	s.expectNoElection()
}

// waitForFollowerReads waits until every node of shards has answered a new READONLY probe. A node that
// has just started does not count toward the majority of such a read.
func (s *script) waitForFollowerReads(shards ...int) {
	start := s.readClock()
	for _, shard := range shards {
		for _, node := range s.cluster.GetShardNodes(shard) {
			s.retryStep("wait for READONLY answers", func(context.Context) error { return s.workload.checkReadOnlyAnswer(node, start) })
		}
	}
}

// expectFollowerReads sleeps for duration, which ends before any election. It expects that each other node
// in the shards of faultyNodes answers a READONLY probe that is sent meanwhile.
func (s *script) expectFollowerReads(duration time.Duration, faultyNodes []topology.Node) {
	start := s.readClock()
	s.sleepFor(duration)
	for _, s.shard = range s.listNodeShards(faultyNodes) {
		for _, node := range s.cluster.GetShardNodes(s.shard) {
			if !slices.Contains(faultyNodes, node) {
				s.recordExpectation(history.Expectations, s.workload.checkReadOnlyAnswer(node, start) == nil, "node %d answers a READONLY read within %v of the fault", node.ID, duration)
			}
		}
	}
}
