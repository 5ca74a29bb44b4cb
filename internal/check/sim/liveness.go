package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// endFaults ends every fault now, except for clock drift and the damage to disks.
func (c *cluster) endFaults() {
	c.writeTrace("FAULTS END")
	c.healLinks()
	c.endDuplicates()
	c.setRanking(c.settings.PreferredLeader)
	for _, n := range c.nodes {
		n.setDiskFull(false)
		n.upgradeBuild()
		if n.hasDiskFault {
			// The fault would otherwise end the process later.
			n.endProcess(exitKill, 0)
		}
		n.exposeIDFileDamage()
		n.startTime, n.laggingUntil, n.slowUntil = c.now, 0, 0
		n.stallDiskFor(0)
		n.clock.freezeFor(0)
		if p := n.process; p != nil {
			p.wakeTime, p.busyUntil, p.pausedUntil, p.slowInstallUntil = 0, 0, 0, 0
		}
	}
}

// disturbMinority keeps a minority, which includes the damaged nodes, permanently faulty.
func (c *cluster) disturbMinority() (minority []*node) {
	minority = c.listDamaged()
	for _, n := range drawPermutation(c.random, c.nodes) {
		if len(minority) < c.countTolerated() && !n.isDamaged && c.random.drawBool(0.6) {
			minority = append(minority, n)
		}
	}
	minority = minority[:min(len(minority), c.countTolerated())]
	for _, n := range minority {
		choice := c.random.IntN(6)
		c.writeTrace("FAULT %s remains on %v", [...]string{"power-loss", "pause", "disk-stall", "isolation", "partial-cut", "partial-cut"}[choice], n)
		switch choice {
		case 0:
			n.endProcess(exitPowerLoss, never)
		case 1:
			n.pauseFor(never)
		case 2:
			n.stallDiskFor(never)
		default:
			c.cutLinks(never, func(from, to *node) bool { return (from == n || to == n) && (choice == 3 || c.random.drawBool(0.5)) })
		}
	}
	if c.random.drawBool(0.3) {
		c.lagAllNodes(c.scaleTimeout(0.03))
	}
	return minority
}

// appendUncommittedTail makes the leader append entries that only some followers, or none, receive.
func (c *cluster) appendUncommittedTail() {
	leader := c.findLeader()
	if leader == nil {
		return
	}
	c.writeTrace("FAULT uncommitted entries on %v", leader)
	for range 3 {
		c.cutLinks(never, func(from, _ *node) bool { return from == leader && c.random.drawBool(0.5) })
		request := c.registerWrite(newSetCommand("x", fmt.Appendf(nil, "tail-%d", len(c.writes))))
		c.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(outcome, error) {}})
		c.runFor(c.scaleTimeout(0.03))
	}
}

// restartNodes restarts most nodes now, so that their promises and restart checks begin as late as P5 allows.
func (c *cluster) restartNodes() {
	for _, n := range c.nodes {
		if c.random.drawBool(0.7) {
			n.endProcess(drawElement(c.random, exitKill, exitPowerLoss), 0)
		}
	}
}

// checkReadsResume reconnects a majority, and verifies P5 without writes. A lease from before
// proves nothing, so a lease holder must answer a read between one and two election timeouts later. It returns
// when the last gap in reads ended, in election timeouts.
func (c *cluster) checkReadsResume() float64 {
	if c.random.drawBool(0.3) {
		c.appendUncommittedTail()
	}
	c.endFaults()
	if c.random.drawBool(0.3) {
		c.restartNodes()
	}
	minority := c.disturbMinority()
	start, copyDuration := c.now, c.measureCopyUnderLag(minority)
	var lastSuccess, resumeTime time.Duration
	onSuccess := func(n *node, replyTime time.Duration) {
		if replyTime-start > c.scaleTimeout(2)+*copyDuration || n.process.replica.GetStatus().LeaseRemaining == 0 {
			return
		}
		if replyTime-start > lastSuccess+c.scaleTimeout(0.2) {
			resumeTime = replyTime - start
		}
		lastSuccess = replyTime - start
	}
	for lastSuccess <= c.scaleTimeout(1) {
		remaining := start + c.scaleTimeout(2) + *copyDuration - c.now
		if remaining == 0 {
			c.reportViolation(CheckLiveness, "lease reads have not resumed two election timeouts after a majority reconnected:%s", c.describeNodes())
		}
		c.readFromLeaders(onSuccess)
		c.runFor(min(remaining, c.scaleTimeout(0.025)))
	}
	return float64(resumeTime) / float64(c.scaleTimeout(1))
}

// readFromLeaders sends a read to every leader. onSuccess receives the time at which a reply leaves its node.
func (c *cluster) readFromLeaders(onSuccess func(n *node, replyTime time.Duration)) {
	for _, n := range c.nodes {
		if n.isLeader() {
			c.sendRead(&read{node: n, onReply: func(_ modelState, err error) {
				if err == nil {
					onSuccess(n, max(c.now, n.process.busyUntil))
				}
			}})
		}
	}
}

// checkConvergence ends all faults. Without further writes, every member must reach the committed
// state and leave recovery (P1, P6), and every request must be answered. Then a write must succeed.
func (c *cluster) checkConvergence() {
	c.endFaults()
	if !c.pollUntil(c.scaleTimeout(3)+c.settings.RequestTimeout, c.hasConverged) {
		c.reportViolation(CheckLiveness, "the members have not converged on index %d:%s", c.getCommitIndex(), c.describeNodes())
	}
	isAcknowledged := false
	request := c.registerWrite(newSetCommand("x", fmt.Appendf(nil, "last-%d", len(c.writes))))
	sendAttempt := func() bool {
		if leader := c.findLeader(); leader != nil && !isAcknowledged && request.attemptCount == request.refusalCount {
			c.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(_ outcome, err error) { isAcknowledged = err == nil }})
		}
		return isAcknowledged
	}
	if !c.pollUntil(c.scaleTimeout(2), sendAttempt) {
		c.reportViolation(CheckLiveness, "a write has failed although no fault remains:%s", c.describeNodes())
	}
}

// hasConverged reports whether the members have converged, and every request is answered.
func (c *cluster) hasConverged() bool {
	hasWaiters := func(n *node) bool {
		return n.process != nil && len(n.process.connections)+n.process.countWaiters() > 0
	}
	return c.haveMembersConverged() && !slices.ContainsFunc(c.nodes, hasWaiters)
}

func (c *cluster) haveMembersConverged() bool {
	leader := c.findLeader()
	if leader == nil {
		return false
	}
	leaderStatus := leader.process.replica.GetStatus()
	if leaderStatus.LeaseRemaining == 0 || leaderStatus.AppliedIndex < leaderStatus.LastIndex || leaderStatus.Term < c.newestTerm {
		return false
	}
	if leaderStatus.LastIndex < c.getCommitIndex() {
		c.reportViolation(CheckDurability, "the log of the leader %v ends at index %d, but index %d was committed", leader, leaderStatus.LastIndex, c.getCommitIndex())
	}
	members, _ := leader.process.replica.GetMembership()
	isBehind := func(member raft.Member) bool {
		n := c.nodes[member.ID-1]
		if !n.isLoaded() {
			return true
		}
		c.checkState(n)
		status := n.process.replica.GetStatus()
		return status.IsRecovering || status.IsRollbackSuspected || status.AppliedIndex < leaderStatus.AppliedIndex
	}
	return !slices.ContainsFunc(members, isBehind)
}
