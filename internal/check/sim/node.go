package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/copycheck"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	dataDirectory = "data"
	// maxInboxLength bounds the messages that wait for a paused process.
	maxInboxLength = 256
)

// node is one machine: its clock, its disk, and at most one process.
type node struct {
	cluster *cluster
	id      raft.NodeID
	// members and timing are the node's configuration, which a process reads at its start.
	members raft.Membership
	timing  raft.Timing
	clock   nodeClock
	disk    *vfs.Memory
	host    *schedule.Host
	// services holds the running processes of the machine service, oldest first.
	services      []*serviceProcess
	retainedLogs  []*retainedLog
	offeredGrants map[raft.GrantID]offeredGrant
	echoedReport  echoedReport

	// process is nil until startTime.
	process    *process
	startTime  time.Duration
	startCount uint64
	// restartDelay follows an exit that a disk fault causes.
	restartDelay  time.Duration
	hasOlderBuild bool
	// forcesRecovery gives the next start a new recoveryID, which later starts repeat if keepsRecoverFlag is true.
	forcesRecovery, keepsRecoverFlag bool
	recoveryID                       string
	// isUnmounted is true while the directory is an empty mount point.
	isUnmounted bool

	// Until laggingUntil, each iteration of the event loop takes loopLag.
	loopLag, laggingUntil time.Duration
	diskStalledUntil      time.Duration
	// Until slowUntil, each disk job takes diskDelay longer.
	diskDelay, slowUntil time.Duration
	// hasDiskFault is true while an injected error or damage may still end the process.
	hasDiskFault bool
	isDiskFull   bool
	// isDamaged is true from the damage to a disk until its node is durably a voter again.
	isDamaged bool
	// needsBootRecord is true from a rollback that only the boot record exposes until a process has loaded. A reboot
	// in that time would make it the block-level rollback of faults_rollback.go, which has weaker promises.
	needsBootRecord bool
	// mayBeSuperseded is true while a recovery of another directory with this ID may still take effect.
	mayBeSuperseded bool
	// lastGenerations holds, by node ID, the generations in the log of the last process that had loaded it.
	lastGenerations [maxNodeCount + 1]raft.Generation
	// isForeign is true while disk is that of another cluster, whose entries the checker does not know.
	isForeign bool
	// identityFile is that of the machine. It is nil except in checkIdentityFiles.
	identityFile *identity.Machine
	// logEnds is beside identityFile. Without that file it is dropped at each damage, so that the other defenses stay tested.
	logEnds   map[storage.DirectoryID]storage.LogEnd
	grantEnds map[storage.DirectoryID]storage.GrantEnd
	// isIdentityUnwritable keeps logEnds and grantEnds from changing.
	isIdentityUnwritable bool
	// maxSentTerm and maxSentIndex bound the votes and acknowledgements that a rollback can erase.
	maxSentTerm  raft.Term
	maxSentIndex raft.Index
}

// process is one start of a node.
type process struct {
	node         *node
	replica      *replica.Replica
	store        *storage.Store
	service      *serviceProcess
	claims       serviceClaims
	copyDetector *copycheck.Detector
	inbox        []input
	decoded      raft.Message
	decoder      raft.MessageDecoder
	// wakeTime ends the sleep of the event loop. Nothing runs before busyUntil and pausedUntil.
	wakeTime, busyUntil, pausedUntil time.Duration
	// pausedReading, unless nil, is the first clock reading of the Process that continues at pausedUntil.
	pausedReading *clock.Reading
	// failure is the argument of OnFatal.
	failure error
	diskJobs
	sessions
	sequencing sequencing

	hasLoaded bool
	// hasReleasedLogs is true once the process needs no shared log but that of service.
	hasReleasedLogs bool
	// isLastToRecover is true once a recovery has begun after the end of all other processes with this ID.
	isLastToRecover bool
	// wonTerm is the last term that this process won.
	wonTerm raft.Term
	// wasServing is the result of the last lease check.
	wasServing bool
	unaffected unaffectedKeys
}

// exitKind says how a process ends.
type exitKind int

const (
	// exitKill keeps the kernel, and so its boot ID, its clocks and the unsynced data.
	exitKill exitKind = iota
	exitReboot
	exitPowerLoss
)

func (c *cluster) addNode(members raft.Membership) *node {
	n := c.newNode(raft.NodeID(len(c.nodes)+1), members)
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) newNode(id raft.NodeID, members raft.Membership) *node {
	n := &node{
		cluster: c, id: id, members: members, timing: c.settings.Timing,
		clock: nodeClock{now: &c.now}, disk: vfs.NewMemory(uint64(c.random.Uint32())), restartDelay: never,
		logEnds: map[storage.DirectoryID]storage.LogEnd{}, grantEnds: map[storage.DirectoryID]storage.GrantEnd{},
	}
	n.clock.resetOrigin(c.random)
	n.clock.setRate(1)
	return n
}

func (n *node) String() string { return fmt.Sprintf("n%d", n.id) }

func (n *node) isLoaded() bool {
	if p := n.process; p != nil && !p.hasLoaded {
		p.hasLoaded = p.replica.GetStatus().Role != raft.RoleLoading
	}
	return n.process != nil && n.process.hasLoaded
}

func (n *node) isLeader() bool {
	p := n.process
	return p != nil && p.wonTerm != 0 && p.replica.GetStatus().Role == raft.RoleLeader
}

// getRunTime returns when the node next starts or runs its event loop. It may be in the past.
func (n *node) getRunTime() time.Duration {
	if p := n.process; p != nil {
		return max(p.wakeTime, p.busyUntil, p.pausedUntil)
	}
	return n.startTime
}

// postInput queues next for the event loop. It is lost if no process runs.
func (n *node) postInput(next input) {
	if p := n.process; p != nil && (next.run != nil || len(p.inbox) < maxInboxLength) {
		p.inbox, p.wakeTime = append(p.inbox, next), 0
	}
}

func (n *node) postTask(run func()) { n.postInput(input{run: run}) }

func (n *node) pauseFor(duration time.Duration) {
	if n.process != nil {
		n.process.pausedUntil = n.cluster.now + duration
	}
}

// suspendFor stops the process and the raw clock, while the boot clock runs.
func (n *node) suspendFor(duration time.Duration) {
	n.clock.raw.stopUntil(n.cluster.now, n.cluster.now+duration)
	n.pauseFor(duration)
}

// setClockRate also wakes the event loop, whose sleep was computed from the previous rate.
func (n *node) setClockRate(rate float64) {
	n.clock.setRate(rate)
	n.postTask(func() {})
}

func (n *node) startProcess() {
	c := n.cluster
	c.writeTrace("%v starts", n)
	p := &process{node: n}
	n.hasDiskFault = n.hasDiskFault || n.isDiskFull || len(n.listDamagedIDFiles()) > 0
	if n.forcesRecovery {
		n.recoveryID = fmt.Sprint(c.now, n.disk.CountOperations())
	} else if !n.keepsRecoverFlag || n.isForeign {
		n.recoveryID = ""
	}
	if n.isDamaged {
		n.dropLogEnds()
	}
	store, err := storage.Open(p.addServiceOptions(storage.Options{
		FS: n.disk, Executor: p, Directory: dataDirectory, Identity: storage.Identity{ClusterID: "simulated", Node: n.id},
		CheckDirectory: n.checkDirectory, LoadLogEnd: n.loadLogEnd, IsLogEndKept: n.isLogEndKept, RecoveryID: n.recoveryID, AllowsEmptyRecovery: !n.isUnmounted,
		Random: c.random, SegmentSize: c.settings.SegmentSize, Logger: slog.New(storageLogHandler{n}),
		FeatureVersion: new(n.getBuildVersion()), MaxReplaySize: 2 * int64(c.settings.RetainedLogSize),
		MinStoredLogSize: c.settings.MinStoredLogSize,
	}))
	if errors.Is(err, storage.ErrNothingToRecover) {
		n.endProcess(exitKill, c.scaleTimeout(0.2))
		return
	}
	if err != nil {
		c.countPath(pathExitDuringOpen)
		n.exitOnDiskFault(err)
		return
	}
	n.process, n.forcesRecovery, p.store = p, false, store
	n.startCount++
	p.copyDetector = copycheck.NewDetector(n.id, store, n.startCount)
	p.replica = replica.New(p.addSequencingOptions(replica.Options{
		ID: n.id, Members: n.members, PreferredLeader: c.settings.PreferredLeader, Timing: n.timing,
		IsQuorumRead: c.settings.IsQuorumRead, RequestTimeout: c.settings.RequestTimeout, RebalanceDelay: c.settings.RebalanceDelay,
		Clock: &n.clock, IsClockRunning: n.clock.isRunning, Network: n, Store: store, Executor: p, Seed: c.random.Uint64(),
		SnapshotLogSize: c.settings.SnapshotLogSize, RetainedLogSize: c.settings.RetainedLogSize, SnapshotChunkSize: c.settings.SnapshotChunkSize,
		OnFatal: func(err error) { p.failure = err },
		OnApply: func(entry *raft.Entry) { c.checkApplied(n, entry) },
		OnEvent: func(event raft.Event) { c.checkEvent(n, event) },

		Host:              n.getHost(),
		CheckJoin:         n.checkJoin,
		SharedReads:       p.newSharedReadHost(),
		OnRouteChange:     p.handleRouteChange,
		FileCheckInterval: c.settings.FileCheckInterval,
		FeedCapacity:      c.settings.FeedCapacity,
		GetWallTime:       c.readWallTime,
		GetSealCost:       c.getSealCost,
	}))
	p.startSessions()
	n.connectToService()
	c.reportConnections(n)
}

// endProcess ends the process, if any, and starts the next one after downtime.
func (n *node) endProcess(kind exitKind, downtime time.Duration) {
	c, p := n.cluster, n.process
	if n.needsBootRecord = n.needsBootRecord && !n.isLoaded(); n.needsBootRecord {
		kind = exitKill
	}
	c.writeTrace("%v exits: %s", n, [...]string{"kill", "reboot", "power loss"}[kind])
	for _, peer := range c.nodes {
		n.lastGenerations[peer.id] = n.getRecordedGeneration(peer.id)
	}
	n.host = nil
	n.process, n.startTime, n.hasDiskFault = nil, min(never, c.now+downtime), false
	if p != nil {
		p.interruptWrite()
		p.closeReplica()
		for _, k := range p.connections {
			k.failRequests(replica.ErrUncertain)
		}
	}
	switch kind {
	case exitKill:
		n.disk.Kill()
		c.reportDisconnections(n)
		return
	case exitReboot:
		n.endServices()
		n.disk.Reboot()
	case exitPowerLoss:
		n.endServices()
		n.disk.Crash()
	}
	n.clock.resetOrigin(c.random)
}

// exitOnDiskFault ends a process that has reached its crash point or has failed with err.
func (n *node) exitOnDiskFault(err error) {
	c := n.cluster
	if n.hasOlderBuild && errors.Is(err, raft.ErrFeatureVersion) {
		n.upgradeBuild()
		return
	}
	if errors.Is(err, replica.ErrStateDropped) {
		c.countPath(pathDroppedStateReloaded)
		n.endProcess(exitKill, 0)
		return
	}
	if !n.hasDiskFault {
		c.reportViolation(CheckProcessFailure, "%v failed without a disk fault: %v", n, err)
	}
	c.writeTrace("%v fails: %v", n, err)
	if n.disk.IsStopped() {
		c.countPath(pathCrashInsideDiskJob)
	} else {
		c.countPath(pathExitOnDiskError)
	}
	downtime := n.restartDelay
	if n.isDiskFull {
		// Every start fails too, so immediate restarts would be a busy loop.
		downtime = max(downtime, c.scaleTimeout(0.2))
	}
	n.endProcess(drawElement(c.random, exitKill, exitPowerLoss), downtime)
}

// runIteration starts the process, or runs one iteration of its event loop and then the checks.
func (n *node) runIteration() {
	c, p := n.cluster, n.process
	if p == nil {
		n.startProcess()
		return
	}
	n.applyIdentityFile()
	n.applyLoopLag()
	c.checkSharedReads(nil)
	if p.pausedReading == nil {
		p.handleInputs()
	}
	if c.now < p.pausedUntil {
		return
	}
	n.clock.staleReading = p.pausedReading
	if p.wakeTime = n.clock.computeWakeTime(p.replica.Process()); p.pausedReading != nil && len(p.inbox) > 0 {
		p.wakeTime = 0
	}
	p.pausedReading = nil
	c.checkLease(n)
	n.checkBatchReport()
	n.recordLogEnd()
	p.updateLogUsers()
	p.runSessions()
	if p.failure != nil {
		n.exitOnDiskFault(p.failure)
	} else if n.isDamaged && !n.mayBeSuperseded && !n.hasDiskFault && n.isLoaded() && p.isDurableVoter() && !c.isSuperseded(n) {
		n.isDamaged = false
	}
}

func (p *process) isDurableVoter() bool {
	status := p.replica.GetStatus()
	return p.store.GetRecoveryCause() == "" && !status.IsRecovering && !status.IsRollbackSuspected
}

// handleInputs handles the inbox in order, until it is empty or an input pauses the process.
func (p *process) handleInputs() {
	c := p.node.cluster
	for len(p.inbox) > 0 && c.now >= p.pausedUntil {
		next := p.inbox[0]
		p.inbox = slices.Delete(p.inbox, 0, 1)
		if next.run != nil {
			next.run()
			continue
		}
		message, err := p.decoder.DecodeMessage(next.message)
		if err != nil {
			c.reportViolation(CheckProcessFailure, "%v cannot decode a message: %v", p.node, err)
		}
		p.decoded = *message
		if c.options.Trace != nil {
			c.writeTrace("%v", &p.decoded)
		}
		c.nodes[p.decoded.From-1].clock.recordDelivery(&p.decoded)
		p.replica.ReceiveMessage(&p.decoded)
	}
}
