package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// replaceRunningNode starts target's node ID on a new machine with an empty directory. The old
// process remains in c.duplicates for lifetime, and receives every message to that ID too.
func (i *faultGenerator) replaceRunningNode(target *node, lifetime time.Duration) (replacement *node) {
	if !target.isLoaded() || target.hasDiskFault || target.isDamaged || !i.beginDamage(target) {
		return nil
	}
	replacement = i.newNode(target.id, target.members)
	replacement.isDamaged, replacement.mayBeSuperseded = true, true
	i.nodes[target.id-1], i.duplicates = replacement, append(i.duplicates, target)
	i.images[replacement] = replacement.disk.CaptureImage(dataDirectory)
	i.scheduleTask(lifetime, func() { i.endDuplicate(target) })
	return replacement
}

// startDuplicateProcess leaves two live processes with one node ID.
func (i *faultGenerator) startDuplicateProcess(target *node, duration time.Duration) bool {
	return i.replaceRunningNode(target, 3*duration) != nil
}

// resumeReplacedProcess pauses target until its replacement has had time to recover.
func (i *faultGenerator) resumeReplacedProcess(target *node, duration time.Duration) bool {
	replacement := i.replaceRunningNode(target, i.scaleTimeout(10))
	if replacement == nil {
		return false
	}
	target.pauseFor(never)
	i.runReplacement(replacement, duration)
	if i.random.drawBool(0.5) {
		replacement.endProcess(exitKill, i.scaleTimeout(2))
	}
	target.pauseFor(0)
	i.runFor(i.scaleTimeout(drawElement(i.random, 0, 1.3)))
	return true
}

// returnToEarlierDirectory runs target on an empty directory, and then on its original one.
// The original may be a rolled-back volume, whose --recover is removed after the first start that succeeds.
func (i *faultGenerator) returnToEarlierDirectory(target *node, duration time.Duration) bool {
	if !i.stopForDamage(target, 0) {
		return false
	}
	original := target.disk.CaptureImage(dataDirectory)
	target.isUnmounted = true
	target.disk.Wipe(dataDirectory)
	i.runReplacement(target, duration)
	target.endProcess(exitPowerLoss, 0)
	target.disk.RollBack(dataDirectory, original)
	target.isUnmounted = false
	target.isDamaged, target.mayBeSuperseded = true, true
	i.runFor(i.scaleTimeout(drawElement(i.random, 0, 1.8)))
	return true
}

// runReplacement runs for a part of replacement's recovery, or for all of it. Then it commits writes
// that a majority with the earlier directory lacks, and cuts that majority off from the other nodes.
func (i *faultGenerator) runReplacement(replacement *node, duration time.Duration) {
	if i.random.drawBool(0.3) {
		i.runFor(duration)
		return
	}
	i.pollUntil(i.scaleTimeout(1.5), func() bool { return replacement.isLoaded() && replacement.process.isDurableVoter() })
	i.separateFromHolders(replacement)
}

// separateFromHolders commits writes that a minority lacks, and then leaves target with only that minority.
func (i *faultGenerator) separateFromHolders(target *node) {
	lagging := slices.DeleteFunc(drawPermutation(i.random, i.nodes), func(n *node) bool { return n == target || n.isLeader() })
	lagging = lagging[:min(len(lagging), i.settings.NodeCount/2)]
	span := i.scaleTimeout(0.05)
	i.partitionSide(lagging, span)
	i.scheduleWrites(3, span/2)
	i.runFor(span)
	i.partitionSide(append(lagging, target), i.scaleTimeout(2))
}

// listMachines returns the nodes and the duplicates.
func (c *cluster) listMachines() []*node { return append(slices.Clip(c.nodes), c.duplicates...) }

func (c *cluster) findDuplicate(id raft.NodeID) *node {
	if index := slices.IndexFunc(c.duplicates, func(n *node) bool { return n.id == id }); index >= 0 {
		return c.duplicates[index]
	}
	return nil
}

func (c *cluster) endDuplicate(duplicate *node) {
	if index := slices.Index(c.duplicates, duplicate); index >= 0 {
		duplicate.endProcess(exitKill, never)
		c.duplicates = slices.Delete(c.duplicates, index, index+1)
		c.restartIfRefused(c.nodes[duplicate.id-1])
	}
}

func (c *cluster) endDuplicates() {
	for len(c.duplicates) > 0 {
		c.endDuplicate(c.duplicates[0])
	}
}

// isSuperseded reports whether some log records a later directory of n, so that n has yet to recover.
func (c *cluster) isSuperseded(n *node) bool {
	return slices.ContainsFunc(c.nodes, func(peer *node) bool {
		return peer.id != n.id && n.process.replica.GetGeneration(n.id).IsBefore(peer.getRecordedGeneration(n.id))
	})
}

// getRecordedGeneration returns the generation of id in the log of n, even while n is down or loading.
func (n *node) getRecordedGeneration(id raft.NodeID) raft.Generation {
	switch {
	case n.isForeign:
		return raft.Generation{}
	case n.isLoaded():
		return n.process.replica.GetGeneration(id)
	}
	return n.lastGenerations[id]
}

// restartIfRefused follows the advice in the refusal of a directory whose successor has been stopped.
func (c *cluster) restartIfRefused(n *node) {
	if n.process != nil && n.process.replica.GetStatus().ExclusionCause != "" && c.findDuplicate(n.id) == nil {
		n.endProcess(exitKill, 0)
	}
}

// checkDirectoryEvent verifies that only a node with a second directory is ever refused.
func (c *cluster) checkDirectoryEvent(n *node, event raft.Event) {
	switch {
	case c.findDuplicate(n.id) != nil:
	case event.Kind == raft.EventRecoveryStarted || event.Kind == raft.EventDirectorySuperseded:
		n.process.isLastToRecover = true
	case event.Kind == raft.EventRecoveryFinished && n.process.isLastToRecover:
		n.mayBeSuperseded = false
	case event.Kind == raft.EventDirectoryRefused && !n.mayBeSuperseded:
		c.reportViolation(CheckLiveness, "the only directory of %v is refused as superseded", n)
	case event.Kind == raft.EventDirectoryRefused:
		c.scheduleTask(0, func() { c.restartIfRefused(n) })
	}
}
