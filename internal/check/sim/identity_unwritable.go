package sim

import "slices"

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
