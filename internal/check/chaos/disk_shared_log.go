package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// This file holds the scenarios that disturb the log that the nodes of a machine share.

func listSharedLogScenarios() []Scenario {
	return []Scenario{
		{Name: "log-writer", Description: "the writers of all shared logs are paused, kept down and killed; commits continue without an election", clusterSteps: disturbLogWriters},
		{Name: "log-power-loss", Description: "all nodes and the writers of their shared logs lose power; no node needs a recovery", clusterSteps: cutPowerOfSharedLogs},
		{Name: "log-wipe", Description: "a machine crashes and returns without its shared log; its nodes recover", clusterSteps: loseSharedLog(wipeDirectory)},
		{Name: "log-cp-over", Description: "likewise, with an old copy written over the log", clusterSteps: loseSharedLog(restoreOver)},
		{Name: "log-bit-flip", Description: "likewise, with a flipped bit in its last batch", clusterSteps: loseSharedLog(damageLog(flipLastBit))},
	}
}

func flipLastBit(data []byte, _ int) []byte {
	return flipBit(data, max(len(bytes.TrimRight(data, "\x00"))-1, 0))
}

func getLogWriter(machine string) service.Instance {
	return service.Instance{Machine: machine, Kind: service.Log}
}

// actOnLogWriters retries, because a writer may be restarting.
func (s *script) actOnLogWriters(description string, act func(context.Context, service.Instance) error, machines ...string) {
	for _, machine := range machines {
		s.retryStep(description+" the log writer of "+machine, func(ctx context.Context) error { return act(ctx, getLogWriter(machine)) })
	}
}

func (s *script) healLogWriters(machines ...string) {
	for _, machine := range machines {
		s.err = errors.Join(s.err, s.local.Faults.HealService(getLogWriter(machine)))
	}
}

// waitForSharedWrites waits until each of nodes has completed further writes in its shared log.
func (s *script) waitForSharedWrites(nodes ...topology.Node) {
	const recordCount = 3
	for _, node := range nodes {
		expected := s.getStatus(node).Metrics.SharedLogRecords + recordCount
		s.retryStep("wait for writes to the shared log", func(context.Context) error {
			if actual := s.getStatus(node).Metrics.SharedLogRecords; s.err == nil && actual < expected {
				return fmt.Errorf("node %d has written %d records, expected %d", node.ID, actual, expected)
			}
			return nil
		})
	}
}

func (s *script) waitForCommits() {
	const entryCount = 5
	for s.shard = range s.cluster.ShardCount {
		s.findRoles()
		expected := s.getStatus(s.leader).Replica.CommitIndex + entryCount
		s.retryStep("wait for commits", func(context.Context) error {
			if actual := s.getStatus(s.leader).Replica.CommitIndex; s.err == nil && actual < expected {
				return fmt.Errorf("shard %d has commit index %d, expected %d", s.shard, actual, expected)
			}
			return nil
		})
	}
}

func disturbLogWriters(s *script) {
	machines, faults := s.cluster.GetMachineNames(), s.local.Faults
	expectedTerm := s.findHighestTerm(s.cluster.Nodes)
	pauseService := func(_ context.Context, instance service.Instance) error { return faults.PauseService(instance) }
	for _, act := range []func(context.Context, service.Instance) error{pauseService, faults.KillAndHoldService, faults.KillService} {
		s.waitForSharedWrites(s.pickMachine()...)
		// The fault names no node, because it excuses no failure of one.
		fault := s.beginFault(faultKind{description: "log writers paused or killed"})
		s.actOnLogWriters("disturb", act, machines...)
		s.waitForCommits()
		s.healLogWriters(machines...)
		s.endFault(fault)
	}
	s.waitForSharedWrites(s.pickMachine()...)
	actualTerm := s.findHighestTerm(s.cluster.Nodes)
	s.recordExpectation(history.Expectations, actualTerm == expectedTerm, "the highest term stays %d; it is %d", expectedTerm, actualTerm)
}

func (s *script) expectRecovery(isExpected bool, nodes []topology.Node) {
	s.runStep("wait for the nodes to load", func(ctx context.Context) error {
		statuses, err := s.local.Admin.WaitForNodes(ctx, nodes)
		for index := 0; err == nil && index < len(nodes); index++ {
			s.shard = nodes[index].Shard
			actual := statuses[index].Metrics.Events[raft.EventRecoveryStarted] > 0
			s.recordExpectation(history.P6, actual == isExpected, "node %d has started a recovery: expected %t, actual %t", nodes[index].ID, isExpected, actual)
		}
		return err
	})
}

// cutPowerOfSharedLogs pauses the nodes first, so that none writes a checkpoint when its writer ends.
func cutPowerOfSharedLogs(s *script) {
	machines := s.cluster.GetMachineNames()
	s.beginFault(dropUnsyncedWrites(), s.cluster.Nodes...)
	s.waitForSharedWrites(s.pickMachine()...)
	pauseAndKill(s, s.cluster.Nodes, func() { s.actOnLogWriters("kill", s.local.Faults.KillAndHoldService, machines...) })
	s.expectRecovery(false, s.cluster.Nodes)
	s.healLogWriters(machines...)
}

func loseSharedLog(change diskChange) func(*script) {
	return func(s *script) {
		machine := s.pickMachine()[0].Machine
		nodes := s.cluster.GetMachineNodes(machine)
		directory := service.Machine{Name: machine, Directory: string(s.local.Directory)}.GetDirectory(service.Log)
		backup := filepath.Join(s.local.rootDirectory, "backup-log")
		s.waitForSharedWrites(nodes...)
		s.actOnLogWriters("kill", s.local.Faults.KillAndHoldService, machine)
		s.runStep("copy the shared log", func(ctx context.Context) error { return runProgram(ctx, "cp", "-a", directory, backup) })
		s.healLogWriters(machine)
		s.waitForSharedWrites(nodes...)

		// The nodes rely on the log now. One that outlived its writer would write a checkpoint and need no recovery.
		pause, down := pauseProcess(), keepDown()
		pause.end, pause.beginOnService, down.replacesDisk = nil, nil, true
		paused := s.beginFault(pause, nodes...)
		downFault := s.beginFault(down, nodes...)
		s.endFault(paused)
		s.runStep("change the shared log", func(ctx context.Context) error {
			return errors.Join(change(ctx, directory, backup), os.RemoveAll(backup))
		})
		s.healLogWriters(machine)
		s.endFault(downFault)
		s.expectRecovery(true, nodes)
	}
}
