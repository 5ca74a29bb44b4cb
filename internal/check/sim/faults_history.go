package sim

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// originProbability is the share of the clusters that have an origin. The others are identified by their
// init records, as after an upgrade from a release without histories.
const originProbability = 0.8

func (c *cluster) drawHistoryID() raft.HistoryID { return raft.HistoryID(c.random.Uint64() | 1) }

// assignOrigin performs the first step of leasekv init.
func (c *cluster) assignOrigin() {
	// A generator of its own leaves the timing of the scripts independent of this step.
	random := newGenerator(c.seed, 7)
	if !random.drawBool(originProbability) {
		return
	}
	request := replica.OriginRequest{Origin: raft.HistoryID(random.Uint64() | 1)}
	c.runOnAllNodes("assign the origin", func(p *process, done func(error)) { p.replica.AssignOrigin(request, done) })
}

// buildForeignCluster runs another init of the same cluster file. That cluster receives other writes, and
// often reaches a higher term or, through a restore or a recover, a higher epoch.
func (c *cluster) buildForeignCluster() *cluster {
	foreign := newCluster(c.random.Uint64(), c.settings, Options{})
	defer foreign.closeNodes()
	if violation := foreign.catchViolation(func() {
		foreign.initializeShard()
		driver := &faultGenerator{workload: workload{cluster: foreign}, images: map[*node]vfs.Image{}}
		for range 1 + foreign.random.IntN(4) {
			driver.scheduleWrites(5, foreign.scaleTimeout(0.05))
			foreign.runFor(foreign.scaleTimeout(0.1))
			driver.transferLeadership(driver.pickTarget(), 0)
		}
		foreign.runFor(foreign.scaleTimeout(0.2))
		foreign.checkConvergence()
		if foreign.random.drawBool(0.3) {
			driver.replaceEpoch()
			foreign.checkConvergence()
		}
		for _, n := range foreign.nodes {
			n.endProcess(drawElement(foreign.random, exitKill, exitReboot), never)
		}
	}); violation != nil {
		c.reportViolation(violation.Check, "in the foreign cluster: %s", violation.Detail)
	}
	return foreign
}

// startOnForeignDirectory runs target on its directory of another init for duration, while other nodes
// restart, some of them empty. No node may take anything from it, and it must keep its own data.
func (i *faultGenerator) startOnForeignDirectory(target *node, duration time.Duration) bool {
	// Without an origin, only a node with an init record, or its leader's, is protected.
	for _, n := range i.nodes {
		if !n.isLoaded() || n.hasDiskFault || n.isDiskFull {
			return false
		}
		if history := n.process.replica.GetHistory(); history.Origin == 0 && history.InitRecordHash == 0 {
			return false
		}
	}
	if int(target.id) > i.settings.NodeCount || target.isDamaged || i.settings.NodeCount == 1 {
		return false
	}
	foreignDisk, ownDisk := i.buildForeignCluster().nodes[target.id-1].disk, target.disk
	defer func(term raft.Term, index raft.Index) { target.maxSentTerm, target.maxSentIndex = term, index }(target.maxSentTerm, target.maxSentIndex)
	target.endProcess(exitReboot, 0)
	target.disk, target.isForeign = foreignDisk, true
	if i.runUntil(i.scaleTimeout(1), target.isLoaded) {
		expected := target.process.replica.GetStatus()
		if other := i.pickTarget(); other != target {
			drawElement(i.random, (*faultGenerator).wipeDisk, (*faultGenerator).killProcess, (*faultGenerator).transferLeadership)(i, other, duration/2)
		}
		i.scheduleWrites(3, duration)
		i.runFor(duration)
		i.checkForeignNode(target, expected)
	}
	target.endProcess(exitReboot, 0)
	target.disk, target.isForeign = ownDisk, false
	return true
}

// checkForeignNode verifies that the term and the log of target are those of its start.
func (c *cluster) checkForeignNode(target *node, start replica.Status) {
	describe := func(status replica.Status) string {
		return fmt.Sprintf("term %d, last index %d, commit index %d, state hash %x", status.Term, status.LastIndex, status.CommitIndex, status.StateHash)
	}
	if expected, actual := describe(start), describe(target.process.replica.GetStatus()); actual != expected {
		c.reportViolation(CheckDurability, "%v has changed its foreign directory from %s to %s", target, expected, actual)
	}
	for _, n := range c.nodes {
		if n != target && n.process != nil && n.process.replica.GetHistory() == start.GetHistory() {
			c.reportViolation(CheckDurability, "%v has adopted the foreign history of %v", n, target)
		}
	}
}
