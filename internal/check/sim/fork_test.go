package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/copycheck"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const forkSeedCount = 30

// fork is a rollback outside the fault model of the random runs: the holders of a write cannot be reached, and the
// other nodes elect a leader without it. The checks apply from the contact between the two sides.
type fork struct {
	*divergence
	// pausesServices stalls the services of the holders after the erased write.
	pausesServices bool
	// killsServices ends those services with their nodes. Otherwise they store the commit after service.CommitRecordDelay.
	killsServices   bool
	holders, forked []*node
	erasedIndex     raft.Index
	// earlierWriteCount is the number of further writes that eraseLastWrite erases.
	earlierWriteCount int
}

type forkScenario struct {
	nodeCount int
	run       func(*fork)
	// defects names the planted defects that the scenario must detect.
	defects []string
}

var forkScenarios = map[string]forkScenario{
	"minority of an earlier membership": {3, (*fork).meetIntactMajority, []string{"conflict-adopts-term", "fork-keeps-serving"}},
	"contact with one follower":         {5, (*fork).meetThroughOneFollower, []string{"conflict-not-relayed"}},
	"batch report of a lagging peer":    {3, (*fork).reportErasedBatch, []string{"batch-report-ignored", "report-omits-shared-log"}},
	"rollback of all other voters":      {5, (*fork).meetRolledBackMajority, []string{"fork-keeps-serving"}},
	"fork from an uncommitted entry":    {3, (*fork).meetForkOfLongerLog, []string{"uncommitted-tail-trusted"}},
	"holders killed":                    {5, func(f *fork) { f.meetRestartedHolders(exitKill, 0) }, []string{"restart-forgets-commit"}},
	"holders and their services killed": {5, func(f *fork) { f.killsServices = true; f.meetRestartedHolders(exitKill, 0) }, []string{"service-commit-unrecorded"}},
	"power loss of idle holders":        {5, func(f *fork) { f.meetRestartedHolders(exitPowerLoss, 400*time.Millisecond) }, []string{"idle-commit-unstored", "service-commit-unstored"}},
	"power loss after the commit delay": {5, (*fork).meetHoldersAfterCommitDelay, []string{"service-commit-unstored"}},
	"immediate power loss of holders":   {5, (*fork).meetUncertainHolders, []string{"truncation-unsaved"}},
	"power loss after an earlier write": {5, func(f *fork) { f.earlierWriteCount = 1; f.meetUncertainHolders() }, nil},
	"batch reports under steady writes": {3, (*fork).reportBatchesUnderLoad, []string{"report-omits-shared-log"}},
}

// serviceModes holds the options of a run without machine services, with them, and with sequencing.
var serviceModes = []Options{{}, {UsesService: true}, {UsesService: true, UsesSequencing: true}}

// findViolation returns the first violation of the scenario's seeds in serviceModes, or nil.
func (s forkScenario) findViolation() *Violation { return s.findViolationWith(serviceModes...) }

func (s forkScenario) findViolationWith(modes ...Options) *Violation {
	for _, options := range modes {
		for seed := range uint64(forkSeedCount) {
			if violation := s.runSeed(seed, options); violation != nil {
				violation.Detail += fmt.Sprintf("\n%+v", options)
				return violation
			}
		}
	}
	return nil
}

func (s forkScenario) runSeed(seed uint64, options Options) *Violation {
	settings := drawSettings(seed)
	settings.NodeCount, settings.RebalanceDelay = s.nodeCount, 0
	c := newCluster(seed, settings, options)
	defer c.closeNodes()
	return c.catchViolation(func() {
		c.initializeShard()
		c.checkConvergence()
		f := &fork{divergence: newDivergence(c)}
		if options.UsesService {
			// These writes open the grants and the routes.
			f.earlierWriteCount = 3
		}
		s.run(f)
	})
}

func TestForkStopsAfterContact(t *testing.T) {
	t.Parallel()
	for name, scenario := range forkScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Nil(t, scenario.findViolation())
		})
	}
}

func (f *fork) requireCondition(isTrue bool, description string) {
	if !isTrue {
		f.reportViolation(CheckDurability, "expected that %s:%s", description, f.describeNodes())
	}
}

func (f *fork) writeErasedKey() { f.writeUncheckedKey("erased") }

// writeUncheckedKey commits a write on the leader. The checker, which knows one history, ignores the nodes from then on.
func (f *fork) writeUncheckedKey(key string) {
	f.hasForked = true
	for _, n := range f.nodes {
		n.isForeign = true
	}
	command, waiter := newSetCommand(key, []byte("1")), &uncheckedWrite{}
	f.leader.postTask(func() {
		f.requireCondition(f.leader.process.replica.ProposeCommand(kv.AppendCommand(nil, &command), waiter) == nil, "the leader accepts a write")
	})
	f.requireCondition(f.runUntil(f.scaleTimeout(1), func() bool { return waiter.isAcknowledged }), "the write is acknowledged")
	f.erasedIndex = f.leader.process.replica.GetStatus().AppliedIndex
}

func (f *fork) waitForForkedLeader() {
	f.requireCondition(f.pollUntil(f.scaleTimeout(4), func() bool {
		return slices.ContainsFunc(f.forked, func(n *node) bool { return n.isLeader() && n.process.replica.GetStatus().ServingRemaining > 0 })
	}), "the rolled-back side serves")
	f.runFor(f.random.drawLogUniform(time.Millisecond, f.scaleTimeout(1)))
}

// requireForkStopped also restarts the stopped nodes where they cannot reach the holders.
func (f *fork) requireForkStopped() {
	isLeading := func() bool { return slices.ContainsFunc(f.forked, (*node).isLeader) }
	f.requireCondition(!f.pollUntil(f.scaleTimeout(2), isLeading), "the rolled-back side has no leader")
	f.requireCondition(slices.ContainsFunc(f.holders, func(n *node) bool { return n.process.replica.GetStatus().HasConflict }), "a holder reports the conflict")
	f.partitionSide(f.forked, never)
	for _, n := range f.forked {
		n.endProcess(exitPowerLoss, 0)
	}
	f.requireCondition(!f.pollUntil(f.scaleTimeout(3), isLeading), "the rolled-back side has no leader after a restart")
}

// meetIntactMajority grows three voters to five, and rolls one of them back to the membership of three.
func (f *fork) meetIntactMajority() {
	target, lagging := f.followers[0], f.followers[1]
	f.forked = []*node{target, lagging}
	lagging.endProcess(exitKill, never)
	image := target.captureMachineImage()
	f.holders = []*node{f.leader, f.addVoter(), f.addVoter()}
	target.endProcess(exitPowerLoss, never)
	f.writeErasedKey()
	f.partitionSide(f.forked, never)
	target.rollBackMachine(image)
	target.startTime, lagging.startTime = f.now, f.now
	f.waitForForkedLeader()

	term, first := f.leader.process.replica.GetStatus().Term, drawElement(f.random, f.forked, f.holders)
	f.healLinks()
	f.cutLinks(f.scaleTimeout(0.3), func(from, to *node) bool { return !slices.Contains(first, from) && slices.Contains(first, to) })
	f.runFor(f.scaleTimeout(0.6))
	f.requireForkStopped()
	status := f.leader.process.replica.GetStatus()
	f.requireCondition(status.Term == term && status.ServingRemaining > 0, "the intact leader serves in its term")
	f.writeErasedKey()
}

func (f *fork) addVoter() *node {
	members, _ := f.leader.process.replica.GetMembership()
	var added *node
	for _, isLearner := range []bool{true, false} {
		next := append(slices.Clone(members), raft.Member{ID: raft.NodeID(len(members) + 1), IsLearner: isLearner})
		if isLearner {
			added = f.addNode(next)
		}
		f.changeMembers(next)
	}
	return added
}

func (f *fork) changeMembers(next raft.Membership) {
	f.requireCondition(f.pollUntil(f.scaleTimeout(3), func() bool {
		f.leader.postTask(func() {})
		return f.leader.process.replica.ChangeMembership(next) == nil
	}), fmt.Sprint("the membership changes to ", next))
}

// eraseLastWrite lets three of five nodes commit a write, calls afterWrite, and continues with a rollback of one of them and the other two.
func (f *fork) eraseLastWrite(afterWrite func()) {
	writers := drawPermutation(f.random, []*node{f.leader, f.followers[0], f.followers[1]})
	target := writers[0]
	f.holders, f.forked = writers[1:], append([]*node{target}, f.followers[2:]...)
	f.requireCondition(f.runUntil(3*time.Second, func() bool { return !target.process.store.NamesGrant() }), "an idle node closes its grant")
	image := target.captureMachineImage()
	for range f.earlierWriteCount {
		f.writeUncheckedKey("earlier")
		f.runFor(f.settings.Timing.HeartbeatInterval + 150*time.Millisecond)
	}
	f.partitionSide(writers, never)
	f.writeErasedKey()
	target.endProcess(exitPowerLoss, never)
	target.rollBackMachine(image)
	afterWrite()
	f.healLinks()
	f.partitionSide(f.holders, never)
	// The messages in flight arrive before the start.
	target.startTime = f.now + time.Millisecond
	f.waitForForkedLeader()
}

func (f *fork) restartHoldersIntoFork(kind exitKind, delay time.Duration) {
	f.eraseLastWrite(func() {
		// Without messages, no follower learns of the confirmation, and no later entry stores the commit.
		f.cutLinks(never, func(_, _ *node) bool { return true })
		for _, holder := range f.holders {
			if s := holder.getService(); s != nil && f.pausesServices {
				s.pausedUntil = never
			}
		}
		f.runFor(delay)
		for _, holder := range f.holders {
			holder.endProcess(kind, never)
			if s := holder.getService(); s != nil && f.killsServices {
				s.killProcess(time.Millisecond)
			}
		}
	})
	f.healLinks()
	for _, holder := range f.holders {
		holder.startTime = f.now
	}
	f.runFor(f.scaleTimeout(1.5))
}

func (f *fork) keepsErasedKey(holder *node) bool {
	status := holder.process.replica.GetStatus()
	return status.HasConflict && status.CommitIndex >= f.erasedIndex
}

func (f *fork) meetRestartedHolders(kind exitKind, delay time.Duration) {
	f.restartHoldersIntoFork(kind, delay)
	f.requireCondition(f.keepsErasedKey(f.holders[0]) && f.keepsErasedKey(f.holders[1]), "both holders keep the write")
	f.requireForkStopped()
}

// meetHoldersAfterCommitDelay allows the documented 200 ms, the write in flight and that of the commit.
func (f *fork) meetHoldersAfterCommitDelay() {
	f.meetRestartedHolders(exitPowerLoss, 200*time.Millisecond+scaleDuration(f.settings.DiskLatency, 2*(1+f.settings.Jitter)))
}

func (f *fork) meetUncertainHolders() {
	f.restartHoldersIntoFork(exitPowerLoss, 0)
	for _, holder := range f.holders {
		holder.endProcess(exitPowerLoss, 0)
	}
	f.runFor(f.scaleTimeout(0.5))
	uncertainHolders := slices.DeleteFunc(slices.Clone(f.holders), func(holder *node) bool {
		return f.keepsErasedKey(holder) || slices.ContainsFunc(holder.process.replica.GetStatus().TruncatedFiles, func(name string) bool {
			return bytes.Contains(holder.disk.GetContents(dataDirectory, name), []byte(`operation=SET keys=["erased"] values=["1"]`))
		})
	})
	if len(uncertainHolders) == 0 {
		return
	}
	// The stored commit of an earlier write stops the fork before it replaces the last write, which stays in the log as uncommitted.
	f.requireCondition(f.earlierWriteCount > 0, "each holder keeps or saves the write")
	f.requireForkStopped()
	f.cutLinks(never, func(_, _ *node) bool { return true })
	for _, holder := range uncertainHolders {
		f.requireCondition(f.recoversErasedKey(holder), "a recovery from each holder yields the write")
	}
}

// recoversErasedKey performs the steps of leasekv recover on seed.
func (f *fork) recoversErasedKey(seed *node) (found bool) {
	recovery, epoch := majorityLoss{faultGenerator: newFaultGenerator(f.cluster)}, raft.Epoch(1)
	recovery.requireSuccess("fence", recovery.callNode(seed, func(target *replica.Replica, done func(error)) {
		target.FenceEpoch(replica.FenceRequest{Epoch: epoch, DirectoryID: target.GetStatus().DirectoryID}, done)
	}))
	recovery.requireSuccess("start the epoch", recovery.callNode(seed, func(target *replica.Replica, done func(error)) {
		members, _ := target.GetMembership()
		done(target.StartEpoch(epoch, members, []raft.NodeID{seed.id}, 0, nil))
		_, found = target.GetState().GetValue([]byte("erased"))
	}))
	return found
}

func (f *fork) deliverBatchReport(from, to *node) {
	report := from.process.copyDetector.EncodeReport(from.process.replica, to.id)
	to.postTask(func() {
		f.requireCondition(to.process.copyDetector.ReceiveReport(to.process.replica, from.id, report) == nil, "the report is valid")
	})
}

// reportErasedBatch prevents the fork: the peer that lacks the write knows the number of the batch that held it.
func (f *fork) reportErasedBatch() {
	target, lagging, isRolledBack := f.followers[0], f.followers[1], f.random.drawBool(0.7)
	image := target.captureMachineImage()
	f.partitionSide([]*node{lagging}, never)
	f.writeErasedKey()
	// A node sends reports from its event loop, which the machine service has not woken for the write.
	target.postTask(func() {})
	f.runFor(0)
	f.deliverBatchReport(target, lagging)
	f.leader.endProcess(exitPowerLoss, never)
	if target.endProcess(exitPowerLoss, time.Millisecond); isRolledBack {
		target.rollBackMachine(image)
	}
	f.healLinks()
	f.runUntil(f.scaleTimeout(1), func() bool { return target.process != nil })
	f.deliverBatchReport(lagging, target)
	isElected := f.pollUntil(f.scaleTimeout(4), func() bool { return target.isLeader() || lagging.isLeader() })
	f.requireCondition(isElected != isRolledBack, "a leader is elected only without a rollback")
}

// reportBatchesUnderLoad rolls a follower back by copycheck.ReportInterval and the time of a write. It schedules the
// reports as a real node does. A snapshot adds a batch between two checkpoints.
func (f *fork) reportBatchesUnderLoad() {
	target, lagging := f.followers[0], f.followers[1]
	f.partitionSide([]*node{lagging}, never)
	p, intervalEnd := target.process, never
	reportBatches := func() bool {
		if p.copyDetector.BeginReport(p.replica) {
			f.deliverBatchReport(target, lagging)
			intervalEnd = f.now + copycheck.ReportInterval
			f.scheduleTask(copycheck.ReportInterval, func() {
				if f.now == intervalEnd {
					target.postTask(p.copyDetector.EndInterval)
				}
			})
		}
		return false
	}
	runWrites := func(duration time.Duration) {
		for delay := time.Duration(0); delay < duration; delay += 100 * time.Millisecond {
			f.scheduleTask(delay, f.writeUnreadKey)
		}
		f.runUntil(duration, reportBatches)
	}
	runWrites(f.random.drawUniform(time.Second, 2*time.Second))
	target.postTask(func() { p.replica.RequestSnapshot(p.replica.GetStatus().AppliedIndex) })
	runWrites(f.random.drawUniform(0, time.Second))
	image := target.captureMachineImage()
	runWrites(copycheck.ReportInterval + f.computeCommitTime())

	f.leader.endProcess(exitPowerLoss, never)
	target.endProcess(exitPowerLoss, time.Millisecond)
	target.rollBackMachine(image)
	target.isDamaged = true
	f.runUntil(f.scaleTimeout(1), target.isLoaded)
	f.deliverBatchReport(lagging, target)
	f.runFor(f.scaleTimeout(0.01))
	f.requireCondition(target.process.replica.GetStatus().IsRecovering, "the report exposes the rollback")
}

// meetRolledBackMajority erases a term on four of five nodes. They must not use its number again.
func (f *fork) meetRolledBackMajority() {
	holder := f.followers[0]
	f.holders, f.forked = []*node{holder}, append([]*node{f.leader}, f.followers[1:]...)
	var images []machineImage
	for _, n := range f.forked {
		images = append(images, n.captureMachineImage())
	}
	f.cutLinks(never, func(from, to *node) bool { return from == f.leader || to == f.leader || from != holder && to != holder })
	f.requireCondition(f.pollUntil(f.scaleTimeout(4), func() bool { return holder.process.replica.GetStatus().ServingRemaining > 0 }), "the holder is elected")
	f.leader = holder
	f.writeErasedKey()
	f.healLinks()
	f.partitionSide(f.holders, never)
	for index, n := range f.forked {
		n.endProcess(exitPowerLoss, time.Millisecond)
		n.rollBackMachine(images[index])
	}
	f.waitForForkedLeader()
	f.healLinks()
	f.runFor(f.scaleTimeout(0.6))
	f.requireCondition(f.keepsErasedKey(holder), "the holder keeps the write")
	f.requireForkStopped()
}

// meetForkOfLongerLog gives both histories an unverified term. That of the holder is the earlier one, in time and in the log.
func (f *fork) meetForkOfLongerLog() {
	former, target, holder := f.leader, f.followers[0], f.followers[1]
	f.holders, f.forked = []*node{holder}, []*node{former, target}
	f.cutLinks(never, func(_, _ *node) bool { return true })
	command := newSetCommand("uncommitted", []byte("1"))
	former.postTask(func() {
		f.requireCondition(former.process.replica.ProposeCommand(kv.AppendCommand(nil, &command), &uncheckedWrite{}) == nil, "the leader accepts a write")
	})
	f.runFor(f.scaleTimeout(0.2))
	former.endProcess(exitPowerLoss, never)
	image := target.captureMachineImage()
	for _, n := range f.followers {
		n.endProcess(exitPowerLoss, time.Millisecond)
	}
	f.healLinks()
	f.requireCondition(f.pollUntil(f.scaleTimeout(4), func() bool {
		f.leader = f.findLeader()
		return f.leader != nil && f.leader.process.replica.GetStatus().ServingRemaining > 0
	}), "the restarted followers serve")
	f.writeErasedKey()
	holder.endProcess(exitKill, never)
	target.endProcess(exitPowerLoss, f.scaleTimeout(0.1))
	target.rollBackMachine(image)
	former.startTime = target.startTime
	f.waitForForkedLeader()
	holder.startTime = f.now
	f.runFor(f.scaleTimeout(1.5))
	f.requireCondition(f.keepsErasedKey(holder), "the holder keeps the write")
	f.requireForkStopped()
}

func (f *fork) meetThroughOneFollower() {
	f.eraseLastWrite(func() {})
	f.runFor(f.scaleTimeout(0.3))
	pair := []*node{f.holders[0], f.forked[slices.IndexFunc(f.forked, func(n *node) bool { return !n.isLeader() })]}
	f.links[pair[0].id][pair[1].id], f.links[pair[1].id][pair[0].id] = link{}, link{}
	f.runFor(f.scaleTimeout(0.3))
	f.requireForkStopped()
}
