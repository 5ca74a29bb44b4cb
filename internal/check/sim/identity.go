package sim

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

const identityCheckProbability = 0.03

func (n *node) getMachine() identity.Machine {
	if n.identityFile == nil {
		return identity.Machine{}
	}
	return *n.identityFile
}

func (n *node) checkDirectory(id storage.DirectoryID, state raft.HardState) error {
	return n.getMachine().CheckDirectory(n.id, id, state)
}

func (n *node) checkJoin(offered, assigned raft.HistoryID) error {
	return n.getMachine().CheckJoin(n.id, offered, assigned, 0)
}

func (n *node) loadLogEnd(id storage.DirectoryID) (storage.LogEnd, storage.GrantEnd) {
	return n.logEnds[id], n.grantEnds[id]
}

func (n *node) isLogEndKept(storage.DirectoryID) bool { return !n.isIdentityUnwritable }

// recordLogEnd has no lag, so every run proves that no record makes an intact node recover.
func (n *node) recordLogEnd() {
	if n.isLoaded() && !n.isIdentityUnwritable {
		n.logEnds[n.process.store.GetDirectoryID()] = n.process.store.GetLogEnd()
	}
}

// recordStalledGrants follows each output of the service, for the same proof.
func (s *serviceProcess) recordStalledGrants() {
	for _, stalled := range s.service.ListStalledGrants() {
		if !s.node.isIdentityUnwritable {
			s.node.grantEnds[stalled.DirectoryID] = stalled.End
		}
	}
}

func (n *node) dropLogEnds() {
	if n.identityFile == nil {
		clear(n.logEnds)
		clear(n.grantEnds)
	}
}

// applyIdentityFile suspends a node that its machine contradicts, and otherwise records its directory.
func (n *node) applyIdentityFile() {
	if n.identityFile == nil {
		return
	}
	own, hasLeader := n.process.replica.DescribeIdentity()
	cause := n.identityFile.CheckHistory(n.id, own.History)
	if n.process.replica.SetForeignOrigin(cause); cause == nil && hasLeader {
		*n.identityFile = n.identityFile.RecordNode(n.id, own)
	}
}

// identityScenarios exceed the faults that a shard tolerates without identity files.
var identityScenarios = []func(*cluster){
	(*cluster).checkForeignDirectories, (*cluster).checkReplacedDirectories, (*cluster).checkForeignLeader, (*cluster).checkRolledBackMachines,
	(*cluster).checkRestartsWithoutRecords, (*cluster).checkRebootsBesideALeader, (*cluster).checkRollbackWithoutRecords,
}

// checkIdentityFiles runs scenario on a new cluster whose machines have identity files. It must first converge after a power loss.
func (c *cluster) checkIdentityFiles(scenario func(*cluster)) {
	bound := newCluster(c.random.Uint64(), c.settings, Options{UsesService: c.options.UsesService, UsesSequencing: c.options.UsesSequencing})
	defer bound.closeNodes()
	if violation := bound.catchViolation(func() {
		for _, n := range bound.nodes {
			n.identityFile = &identity.Machine{}
		}
		bound.initializeShard()
		bound.checkConvergence()
		for _, n := range bound.nodes {
			n.endProcess(exitPowerLoss, 0)
		}
		bound.checkConvergence()
		scenario(bound)
	}); violation != nil {
		c.reportViolation(violation.Check, "with identity files: %s", violation.Detail)
	}
}

// requireNoLeader runs for longer than an election after a restart takes.
func (c *cluster) requireNoLeader(description string) {
	c.onEvent = func(n *node, event raft.Event) {
		if event.Kind == raft.EventElectionWon {
			c.reportViolation(CheckDurability, "%v leads on %s", n, description)
		}
	}
	c.runFor(c.scaleTimeout(3))
	c.onEvent = nil
}

// checkForeignDirectories starts all nodes on the directories of another init, and then on their own again.
func (c *cluster) checkForeignDirectories() {
	foreign := c.buildForeignCluster()
	swapDisks := func() {
		for index, n := range c.nodes {
			n.endProcess(exitReboot, 0)
			n.disk, foreign.nodes[index].disk, n.isForeign = foreign.nodes[index].disk, n.disk, !n.isForeign
		}
	}
	swapDisks()
	c.requireNoLeader("the directory of another init")
	swapDisks()
	c.checkConvergence()
}

// checkReplacedDirectories replaces the directories one at a time, and then returns all nodes to the earlier ones.
func (c *cluster) checkReplacedDirectories() {
	if len(c.nodes) < 3 {
		return
	}
	// A later state of a shared log would reveal the rollback too.
	var images []machineImage
	for _, n := range c.nodes {
		n.endProcess(exitKill, 0)
		images = append(images, n.captureMachineImage())
	}
	c.checkConvergence()
	for _, n := range c.nodes {
		n.endProcess(exitKill, 0)
		n.isDamaged = true
		n.disk.Wipe(dataDirectory)
		c.checkConvergence()
		if !c.pollUntil(c.scaleTimeout(3), func() bool { return n.identityFile.Nodes[n.id].DirectoryID == n.process.store.GetDirectoryID() }) {
			c.reportViolation(CheckLiveness, "the identity file of %v does not list its new directory", n)
		}
	}
	for index, n := range c.nodes {
		n.endProcess(exitPowerLoss, 0)
		n.rollBackMachine(images[index])
		// The list of directories must suffice, because release 0.4.0 has recorded no log ends.
		clear(n.logEnds)
		clear(n.grantEnds)
		n.isDamaged, n.mayBeSuperseded = true, true
	}
	c.requireNoLeader("a directory that it has replaced since")
}

// checkRolledBackMachines rolls every machine back by one write, at block level and across a reboot. It then restores the same images again.
func (c *cluster) checkRolledBackMachines() {
	commitWrite := func() {
		leader := c.findLeader()
		if leader == nil {
			c.reportViolation(CheckLiveness, "no node leads:%s", c.describeNodes())
		}
		index := leader.process.replica.GetStatus().LastIndex + 1
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", fmt.Append(nil, index))), node: leader})
		for _, n := range c.nodes {
			if !c.pollUntil(c.scaleTimeout(3), func() bool { return c.hasCaughtUp(n, index) }) {
				c.reportViolation(CheckLiveness, "%v has not applied index %d:%s", n, index, c.describeNodes())
			}
		}
	}
	// These writes open the grants, so that only the shared logs may hold the erased one.
	for range 3 {
		commitWrite()
	}
	var images []machineImage
	for _, n := range c.nodes {
		images = append(images, n.captureMachineImage())
	}
	commitWrite()
	for range 2 {
		for index, n := range c.nodes {
			n.endProcess(exitPowerLoss, 0)
			n.rollBackMachine(images[index])
			n.isDamaged = true
		}
		c.requireNoLeader("a volume that lacks a recorded write")
	}
}

// checkForeignLeader empties a node whose machine belongs to another incarnation than the others.
func (c *cluster) checkForeignLeader() {
	target := drawElement(c.random, c.nodes...)
	target.endProcess(exitKill, 0)
	target.disk.Wipe(dataDirectory)
	target.isDamaged, *target.identityFile = true, identity.Machine{}.BeginIncarnation(target.id, c.drawHistoryID(), storage.DirectoryID{}, true)
	if c.pollUntil(c.scaleTimeout(3), func() bool { return target.isLoaded() && target.process.replica.GetRoute().Term > 0 }) {
		c.reportViolation(CheckDurability, "%v has joined another incarnation than its machine's", target)
	}
}
