package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// This file holds the scenarios that disturb the machine services and their shared logs.

func listServiceScenarios() []Scenario {
	scenarios := []Scenario{
		{Name: "service-killed", Description: "the service of a leader's machine, then every service, is killed and stays down; no election", clusterSteps: disturbServices(keepDown())},
		{Name: "service-paused", Description: "likewise, paused", clusterSteps: disturbServices(pauseProcess())},
		{Name: "service-cut", Description: "likewise, cut off from the other services", clusterSteps: disturbServices(cutPeersAndClients())},
		{Name: "service-without-leader", Description: "a leader is paused until it is deposed, while its service runs", clusterSteps: pauseBesideService(false)},
		{Name: "service-clock-stop", Description: "likewise, while the clocks of that service stand still", clusterSteps: pauseBesideService(true)},
		{Name: "p6-shared-wipe", Description: "a machine that holds writes loses power and its shared log, while the other holders are cut off", clusterSteps: loseSharedLog("wiped", wipeDirectory)},
		{Name: "p6-shared-cp-over", Description: "likewise, with an old copy written over that log by cp -a", clusterSteps: loseSharedLog("restored by cp -a", restoreOver)},
		{Name: "p6-shared-bit-flip", Description: "likewise, with a flipped bit in that log", clusterSteps: loseSharedLog("bit flipped", flipSharedBits)},
	}
	for index := range scenarios {
		scenarios[index].needsService = true
	}
	return scenarios
}

// disturbServices applies only the service's part of kind, for longer than an election timeout.
func disturbServices(kind faultKind) func(*script) {
	return func(s *script) {
		terms := s.listTerms()
		for _, machineNames := range [][]string{{s.leader.Machine}, s.cluster.GetMachineNames()} {
			s.waitForGrants(s.cluster.GetMachineNames())
			// The fault lists no node, so that it excuses no gap.
			fault := s.beginFaultWithServices(faultKind{description: fmt.Sprint("services of ", machineNames, " ", kind.description), changeService: kind.changeService}, nil, machineNames)
			s.sleepTimeouts(1.2)
			s.endFault(fault)
		}
		laterTerms := s.listTerms()
		s.recordExpectation(history.Expectations, slices.Equal(terms, laterTerms), "the shards keep the terms %v; they have %v", terms, laterTerms)
	}
}

// pauseBesideService leaves a published lease that its node cannot withdraw, so that only the service's own checks end it.
func pauseBesideService(stopsClock bool) func(*script) {
	return func(s *script) {
		const maxAttemptCount = 8
		isReadable := false
		for attempt := 0; attempt < maxAttemptCount && !isReadable && s.err == nil; attempt++ {
			isReadable = s.pauseReadableLeader()
		}
		s.recordExpectation(history.Expectations, isReadable, "the service reads the memory of its paused leader in one of %d attempts", maxAttemptCount)
		if stopsClock {
			changeService := func(faults *faultapi.GatewayFaults, isActive bool) { faults.IsClockStopped = isActive }
			s.beginFaultWithServices(faultKind{description: "clocks of the service stopped", changeService: changeService}, nil, []string{s.leader.Machine})
		}
		s.waitForDeposal(s.leader)
		s.workload.areWritesPaused.Store(false)
		s.sleepTimeouts(0.5)
	}
}

// pauseReadableLeader resumes the leader, and returns false, if its service answers no read during the pause. The leader may have
// stopped while it was changing its table, and the lease would then decide nothing.
func (s *script) pauseReadableLeader() bool {
	s.workload.areWritesPaused.Store(false)
	s.findRoles()
	s.waitForCounters(s.leader.Machine, "shared_reads", "service_sequenced_writes")
	// An entry that the paused leader has not applied would keep the service from reading its keys, whatever the lease says.
	s.workload.areWritesPaused.Store(true)
	s.sleepTimeouts(0.3)
	fault := s.beginFaultWithServices(pauseProcess(), []topology.Node{s.leader}, nil)
	var readCounts [2]uint64
	for index := range readCounts {
		s.sleepTimeouts(0.1)
		readCounts[index] = s.local.getServiceCounters(s.ctx, s.leader.Machine)["shared_reads"]
	}
	if readCounts[0] > 0 && readCounts[1] > readCounts[0] {
		return true
	}
	s.endFault(fault)
	return false
}

func (s *script) listTerms() (terms []raft.Term) {
	for s.shard = range s.cluster.ShardCount {
		s.findRoles()
		terms = append(terms, s.term)
	}
	return terms
}

// flipSharedBits damages the first batch of each file, and so that of the current cycle.
func flipSharedBits(_ context.Context, directory, _ string) error {
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "*")) // the pattern is valid
	const offset = vfs.BlockSize + vfs.SectorSize/2
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if len(data) > offset {
			err = os.WriteFile(path, flipBit(data, offset), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loseSharedLog is loseWrites for the shared log of a machine. A node whose grant was closed at the power loss
// needs no recovery, so the steps are repeated until one does.
func loseSharedLog(description string, change diskChange) func(*script) {
	const maxAttemptCount = 5
	return func(s *script) {
		hasRecovered := false
		for attempt := 0; attempt < maxAttemptCount && !hasRecovered; attempt++ {
			hasRecovered = s.damageSharedLog(description, change)
		}
		s.recordExpectation(history.P6, hasRecovered, "a node recovers after its shared log was %s", description)
	}
}

func (s *script) listMachineNodes(names ...string) []topology.Node {
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node topology.Node) bool { return !slices.Contains(names, node.Machine) })
}

// damageSharedLog reports whether a node has begun a recovery.
func (s *script) damageSharedLog(description string, change diskChange) (hasRecovered bool) {
	names := s.cluster.GetMachineNames()
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	majority := names[:len(names)/2+1]
	targets, holders, laggingNodes := s.listMachineNodes(names[0]), s.listMachineNodes(majority[1:]...), s.listMachineNodes(names[len(majority):]...)
	directory, backup := s.local.Directory.GetServiceDirectory(names[0]), filepath.Join(s.local.rootDirectory, "backup-service")
	s.retryStep("copy the shared log", func(ctx context.Context) error {
		return errors.Join(os.RemoveAll(backup), runProgram(ctx, "cp", "-a", directory, backup))
	})

	partition := s.beginFault(cutLinks(faultapi.DirectionBoth, slices.Concat(targets, holders)...), laggingNodes...)
	s.sleepTimeouts(2)
	s.waitForGrants(majority)
	down := s.cutPower(targets)
	cut := s.beginFault(markOutage(isolateNodes()), holders...)
	s.runStep("change the shared log", func(ctx context.Context) error { return change(ctx, directory, backup) })
	s.holdFault(0, faultKind{description: "shared log " + description, replacesDisk: true}, targets...)
	s.endFault(partition)
	s.endFault(down)
	s.sleepTimeouts(0.5)
	var excluded []topology.Node
	for _, target := range targets {
		if s.getStatus(target).Replica.IsRecovering {
			others := slices.DeleteFunc(slices.Clone(laggingNodes), func(node topology.Node) bool { return node.Shard != target.Shard })
			excluded = append(append(excluded, target), others...)
		}
	}
	s.forbidAnswers(history.P6, 2.5, excluded...)
	s.endFault(cut)
	for shard := range s.cluster.ShardCount {
		s.waitUntilHealthy(shard)
	}
	return len(excluded) > 0
}
