package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// defaultOptions match the default settings of a cluster.
var defaultOptions = Options{UsesService: true, UsesSequencing: true}

// rareFault is a fault that few random seeds with defaultOptions inject into a healthy shard.
type rareFault struct {
	firstSeed uint64
	inject    func(*faultGenerator)
}

// rareFaults is indexed by the planted defect that the fault must expose.
var rareFaults = map[string]rareFault{
	"dropped-state-used":   {1, (*faultGenerator).dropStateBesideLongerLogs},
	"initial-slots-kept":   {1, (*faultGenerator).recoverInitialSlotTable},
	"named-log-released":   {1, (*faultGenerator).crashAfterServiceRestart},
	"permit-never-expires": {1, (*faultGenerator).stepClocksOfPausedLeader},
	"permit-reading-stale": {1, (*faultGenerator).pauseLeaderAfterClockReadings},
	"preview-omits-log":    {1, (*faultGenerator).rollBackBesideWaitingHolders},
	"promise-forgotten":    {1, (*faultGenerator).restartFollowersOfCutLeader},
	"short-promise-stored": {FirstAdaptiveSeed, func(i *faultGenerator) {
		i.findLeader().endProcess(exitKill, 0)
		i.checkConvergence()
		i.runFor(time.Second)
		if i.lengthenPromise(i.findLeader()) {
			i.restartFollowersOfCutLeader()
		}
	}},
}

// dropStateBesideLongerLogs lets only the leader compact its log, so that its successor sends entries to a node that has dropped its state.
func (i *faultGenerator) dropStateBesideLongerLogs() {
	i.settings.SnapshotChunkSize, i.settings.RetainedLogSize = 1, 1
	i.settings.SegmentSize, i.settings.SnapshotLogSize, i.settings.MinStoredLogSize = 2*vfs.BlockSize, 1<<30, 0
	for _, n := range i.nodes {
		n.endProcess(exitKill, 0)
	}
	i.checkConvergence()
	i.leaveMemoryForOneCopy(i.listOtherNodes(i.findLeader())[0], i.scaleTimeout(2))
	i.checkConvergence()
}

// rollBackBesideWaitingHolders restarts all nodes after a write that only a majority holds. One of those loses it in a
// rollback, and the others wait for their turns to load until after the first election.
func (i *faultGenerator) rollBackBesideWaitingHolders() {
	leader := i.findLeader()
	followers, holderCount := i.listOtherNodes(leader), len(i.nodes)/2
	if holderCount == 0 {
		return
	}
	rolledBack, image := followers[0], followers[0].captureMachineImage()
	i.partitionSide(followers[holderCount:], never)
	isAnswered := false
	i.sendWrite(&writeAttempt{write: i.registerWrite(newSetCommand("x", []byte("held"))), node: leader, onReply: func(outcome, error) { isAnswered = true }})
	i.runUntil(i.settings.RequestTimeout, func() bool { return isAnswered })
	i.settings.SnapshotChunkSize = 1
	for _, n := range i.nodes {
		n.endProcess(exitPowerLoss, 0)
	}
	rolledBack.isDamaged = true
	rolledBack.rollBackMachine(image)
	i.healLinks()
	i.occupyHosts(append(followers[1:holderCount:holderCount], leader), i.scaleTimeout(1.4), func() {})
	i.checkConvergence()
}

// crashAfterServiceRestart offers each node a new shared log, and ends it before its own log has the entries of the previous one.
func (i *faultGenerator) crashAfterServiceRestart() {
	i.openGrants()
	span := i.computeCommitTime()
	for _, n := range i.nodes {
		n.stallDiskFor(2 * span)
		n.getService().killProcess(0)
	}
	i.runFor(span)
	for _, n := range i.nodes {
		n.endProcess(exitPowerLoss, 0)
	}
	i.checkConvergence()
}

// stepClocksOfPausedLeader lets the service see a step of both clocks before its leader can revoke the permit.
func (i *faultGenerator) stepClocksOfPausedLeader() {
	i.runFor(2 * i.settings.Timing.HeartbeatInterval)
	for range 6 {
		i.startSteadyWrites(2, i.computeCommitTime())
		i.runFor(i.computeCommitTime())
	}
	i.runFor(2 * i.computeCommitTime())
	leader := i.findLeader()
	if !leader.isolateClockFault() {
		return
	}
	leader.pauseFor(2 * i.computeCommitTime())
	leader.clock.raw.stepForward(time.Hour)
	leader.clock.boot.stepForward(time.Hour)
	leader.recordClockGain(&leader.clock.raw)
	i.scheduleStreams(4, 0)
	i.runFor(i.scaleTimeout(2))
}

// pauseLeaderAfterClockReadings lets the service append writes during and after pauses of its leader inside Replica.Process.
func (i *faultGenerator) pauseLeaderAfterClockReadings() {
	const pauseCount, writeCount = 10, 8
	i.startSteadyWrites(10, 2*i.settings.Timing.HeartbeatInterval)
	i.runFor(2 * i.settings.Timing.HeartbeatInterval)
	for range pauseCount {
		duration := i.random.drawUniform(0, min(i.scaleTimeout(0.1), 100*time.Millisecond))
		if leader := i.findLeader(); leader != nil {
			leader.postTask(func() {
				leader.process.pausedReading = new(leader.clock.Now())
				leader.pauseFor(duration)
			})
		}
		for range writeCount {
			i.scheduleRequest(i.random.drawUniform(duration/2, 2*duration), func() { i.startStream(1, 0) })
		}
		i.runFor(2*duration + i.computeCommitTime())
	}
}

// restartFollowersOfCutLeader drops only the leader's appends, so that it answers the checks of restarted followers.
func (i *faultGenerator) restartFollowersOfCutLeader() {
	leader := i.findLeader()
	i.interceptMessage = func(message *raft.Message, _ []byte) bool {
		return message.From == leader.id && message.Type == raft.MessageAppend
	}
	i.runFor(i.scaleTimeout(0.07)) // The appends in flight arrive first.
	for _, follower := range i.listOtherNodes(leader) {
		follower.endProcess(exitKill, 0)
	}
	i.readFromFormerLeader(leader)
}

// listViolations returns the violations of all seeds.
func (f rareFault) listViolations() (violations []*Violation) {
	const seedCount = 40
	for seed := f.firstSeed; seed < f.firstSeed+seedCount; seed++ {
		c := newCluster(seed, drawSettings(seed), defaultOptions)
		if violation := c.catchViolation(func() {
			c.initializeShard()
			c.checkConvergence()
			f.inject(newFaultGenerator(c))
		}); violation != nil {
			violations = append(violations, violation)
		}
		c.closeNodes()
	}
	return violations
}

func TestRareFaultsViolateNoCheck(t *testing.T) {
	t.Parallel()
	for name, fault := range rareFaults {
		t.Run(name, func(t *testing.T) { require.Empty(t, fault.listViolations()) })
	}
}
