package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// This file holds the scenarios that kill processes and disturb disks.

// killLeaders delays the leader's sends, so that it dies with commits that its followers do not
// know of, and the followers' sends, so that the successor's first entry commits late.
func killLeaders(s *script) {
	const killCount = 3
	for range killCount {
		s.beginFault(delayLinks(faultapi.DirectionOut, s.scaleTimeout(0.02)), s.cluster.GetShardNodes(s.shard)...)
		s.sleepTimeouts(0.1)
		s.holdFault(0.3, killProcess(), s.leader)
		s.endAllFaults()
		s.waitUntilHealthy(s.shard)
		s.findRoles()
	}
}

func killMinority(s *script) {
	supporters, _ := s.splitFollowers()
	minority := append([]topology.Node{s.leader}, supporters[1:]...)
	s.beginFault(dropUnsyncedWrites(), minority...)
	s.sleepTimeouts(0.1)
	s.holdFault(2.2, keepDown(), minority...)
}

// cutPower pauses the nodes first, so that none outlives the others to replicate what it holds.
func (s *script) cutPower(nodes []topology.Node) *activeFault {
	pause := markOutage(pauseProcess())
	pause.end = nil
	defer s.endFault(s.beginFault(pause, nodes...))
	return s.beginFault(markOutage(keepDown()), nodes...)
}

func killAll(s *script) {
	dropping := s.beginFault(dropUnsyncedWrites(), s.targetNodes...)
	s.sleepFor(200 * time.Millisecond)
	s.endFault(s.cutPower(s.targetNodes))
	s.endFault(dropping)
}

func killAllTwice(s *script) {
	killAll(s)
	for shard := range s.cluster.ShardCount {
		s.waitUntilHealthy(shard)
	}
	killAll(s)
}

func restartCluster(s *script) {
	// The fault itself is the supervisor's stop, which acts on all nodes at once.
	isStopped := false
	restart := s.beginFault(markOutage(faultKind{description: "stopped and started", begin: waitForProcess, end: waitForProcess, restartsNodes: true}), s.cluster.Nodes...)
	s.runStep("stop the cluster", func(context.Context) error {
		err := s.local.Process.Stop()
		isStopped = true
		return errors.Join(err, adminclient.ForEachNode(s.cluster.Nodes, func(node topology.Node) error {
			if id, err := s.local.Admin.FindProcessID(node); !errors.Is(err, adminclient.ErrNoProcess) {
				return errors.Join(fmt.Errorf("process %d still runs", id), err)
			}
			return nil
		}))
	})
	if isStopped && s.run.HasServingIntervals {
		s.err = errors.Join(s.err, s.collectServingIntervals())
	}
	if isStopped {
		s.err = errors.Join(s.err, s.local.StartSupervisor())
	}
	s.endFault(restart)
	s.runStep("wait for the supervisor", s.local.WaitUntilReady)
}

func returnWithHighTerm(s *script) {
	follower := s.followers[0]
	down := s.beginFault(keepDown(), follower)
	s.holdFault(0, raiseTerm(), follower)
	s.endFault(down)
	raisedTerm := s.term + termIncrease
	s.retryStep("wait for the raised term", func(context.Context) error {
		if term := s.getStatus(s.leader).Replica.Term; s.err == nil && term < raisedTerm {
			return fmt.Errorf("node %d is in term %d, expected at least %d", s.leader.ID, term, raisedTerm)
		}
		return nil
	})
	s.waitUntilHealthy(s.shard)
	s.sleepTimeouts(0.2)
	s.findRoles()
	s.recordExpectation(history.Expectations, s.term == raisedTerm+1, "one election follows term %d; the term is %d", raisedTerm, s.term)
}

func stallDisks(s *script) {
	s.holdFault(0.5, stallDisk(), s.followers[0])
	s.waitUntilHealthy(s.shard)
	s.holdFault(briefPauseFactor, stallDisk(), s.leader)
	s.expectNoElection()

	stalled := s.leader
	s.beginFault(stallDisk(), stalled)
	for deadline := s.readClock() + max(s.scaleTimeout(2), 10*time.Second); s.err == nil && s.leader == stalled && s.readClock() < deadline; s.findRoles() {
		s.sleepTimeouts(0.1)
	}
	s.recordExpectation(history.Expectations, s.leader != stalled, "node %d, whose disk is stalled, hands over its leadership", stalled.ID)
}

func failDisks(s *script) {
	supporters, others := s.splitFollowers()
	partition := s.beginFault(cutLinks(faultapi.DirectionBoth, s.leader), others...)
	s.holdFault(0.3, markOutage(failDisk()), supporters[0])
	s.endFault(partition)
	s.waitUntilHealthy(s.shard)
	s.findRoles()
	s.holdFault(0.3, failDisk(), s.leader)
}

func wipeNodes(s *script, nodes ...topology.Node) {
	down := s.beginFault(keepDown(), nodes...)
	s.holdFault(0, replaceDisk("wiped", wipeDirectory), nodes...)
	s.endFault(down)
}

func interruptCatchUp(s *script) {
	const killCount, maxUptime = 4, 150 * time.Millisecond
	follower := s.followers[0]
	dropping := s.beginFault(dropUnsyncedWrites(), follower)
	wipeNodes(s, follower)
	for range killCount {
		s.sleepFor(time.Duration(s.random.Int64N(int64(maxUptime))))
		s.holdFault(0, killProcess(), follower)
	}
	s.endFault(dropping)
	s.waitUntilHealthy(s.shard)
	s.holdFault(0.2, receiveLeadership(), follower)
}
