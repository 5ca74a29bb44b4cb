package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// checkRestartsWithoutRecords cuts the power of machines with unwritable identity directories. One stays down while the
// others restart again. The shard must then converge without an operator.
func (c *cluster) checkRestartsWithoutRecords() {
	nodes := drawPermutation(c.random, c.nodes)
	for _, n := range nodes {
		n.isIdentityUnwritable = c.random.drawBool(0.8)
	}
	c.checkConvergence()
	for _, n := range nodes {
		n.endProcess(exitPowerLoss, 0)
	}
	nodes[0].startTime = never
	for range c.random.IntN(4) {
		c.runFor(c.random.drawLogUniform(c.settings.DiskLatency/2, c.scaleTimeout(2)))
		for _, n := range nodes[1:] {
			n.isIdentityUnwritable = n.isIdentityUnwritable && c.random.drawBool(0.8)
			n.endProcess(drawElement(c.random, exitKill, exitReboot, exitPowerLoss), 0)
		}
	}
	c.checkConvergence()
}

// checkRebootsBesideALeader reboots followers with unwritable identity directories while another is down. If the other nodes are a
// majority, those followers must become voters again. In any case the shard must converge once the missing follower has returned.
func (c *cluster) checkRebootsBesideALeader() {
	leader := c.findLeader()
	if len(c.nodes) < 3 || leader == nil {
		return
	}
	followers := slices.DeleteFunc(drawPermutation(c.random, c.nodes), func(n *node) bool { return n == leader })
	followers[0].endProcess(exitPowerLoss, never)
	rebooted := followers[1:][:1+c.random.IntN(len(followers)-1)]
	for _, n := range rebooted {
		n.isIdentityUnwritable = true
		n.endProcess(exitPowerLoss, 0)
	}
	hasQuorum := len(followers)-len(rebooted) >= raft.ComputeQuorum(len(c.nodes))
	if !hasQuorum { // A leader that steps down releases its followers, but one that loses power does not.
		c.runFor(c.scaleTimeout(0.3))
		leader.endProcess(exitPowerLoss, 0)
	}
	isWaiting := func(n *node) bool { return !n.isLoaded() || !n.process.isDurableVoter() }
	hasWaitEnded := c.pollUntil(c.scaleTimeout(4), func() bool { return !slices.ContainsFunc(rebooted, isWaiting) })
	if !hasWaitEnded && hasQuorum {
		c.reportViolation(CheckLiveness, "%v have not all recovered through the leader:%s", rebooted, c.describeNodes())
	}
	c.checkConvergence()
}

// checkRollbackWithoutRecords rolls back a machine whose identity directory has missed a write of the smallest majority.
// It must not elect a leader with the nodes that lack that write, also after another restart.
func (c *cluster) checkRollbackWithoutRecords() {
	leader := c.findLeader()
	if len(c.nodes) < 3 || leader == nil {
		return
	}
	followers := slices.DeleteFunc(drawPermutation(c.random, c.nodes), func(n *node) bool { return n == leader })
	target, lagging := followers[0], followers[len(c.nodes)/2:]
	for _, n := range lagging {
		n.endProcess(exitKill, never)
	}
	image := target.captureMachineImage()
	target.isIdentityUnwritable = true
	index := leader.process.replica.GetStatus().LastIndex + 1
	c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("unrecorded"))), node: leader})
	if !c.pollUntil(c.scaleTimeout(3), func() bool { return c.hasCaughtUp(target, index) }) {
		c.reportViolation(CheckLiveness, "%v has not applied index %d:%s", target, index, c.describeNodes())
	}
	for _, n := range c.nodes {
		n.endProcess(exitPowerLoss, never)
	}
	target.rollBackMachine(image)
	target.isDamaged = true
	for range 2 {
		for _, n := range append([]*node{target}, lagging...) {
			n.endProcess(drawElement(c.random, exitKill, exitPowerLoss), 0)
		}
		c.requireNoLeader("a volume that lacks an unrecorded write, or by the vote of its node")
		target.isIdentityUnwritable = c.random.drawBool(0.5)
	}
	c.checkConvergence()
}
