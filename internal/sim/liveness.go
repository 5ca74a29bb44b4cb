package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
)

// endFaults ends every fault now, except for clock drift and the damage to disks.
func (c *cluster) endFaults() {
	c.writeTrace("FAULTS END")
	c.healLinks()
	c.endDuplicates()
	for _, n := range c.nodes {
		n.setDiskFull(false)
		if n.hasDiskFault {
			// The fault would otherwise end the process later.
			n.endProcess(exitKill, 0)
		}
		n.startTime, n.laggingUntil = c.now, 0
		n.stallDiskFor(0)
		n.clock.freezeFor(0)
		if p := n.process; p != nil {
			p.wakeTime, p.busyUntil, p.pausedUntil = 0, 0, 0
		}
	}
}

// disturbMinority keeps a minority, which includes the damaged nodes, permanently faulty.
func (c *cluster) disturbMinority() {
	minority := c.listDamaged()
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
	if c.random.drawBool(0.15) {
		c.lagAllNodes(minority)
	}
}

// lagAllNodes keeps the lag of F1 on every node, for the elections and the replication of the log.
// It ends with a snapshot transfer to a node outside minority, which the majority may have to wait
// for: its round trips grow with the data and so have no bound.
func (c *cluster) lagAllNodes(minority []*node) {
	c.writeTrace("FAULT loop-lag remains on all nodes")
	for _, n := range c.nodes {
		n.loopLag, n.laggingUntil = c.scaleTimeout(0.03), never
	}
	c.interceptMessage = func(message *raft.Message, _ []byte) bool {
		if message.Type == raft.MessageSnapshot && !slices.Contains(minority, c.nodes[message.To-1]) {
			c.nodes[message.From-1].laggingUntil, c.nodes[message.To-1].laggingUntil = 0, 0
		}
		return false
	}
}

// checkReadsResume reconnects a majority, and verifies P5 without writes. A lease from before
// proves nothing, so a read must succeed between one and two election timeouts later. It returns
// when the last gap in reads ended, in election timeouts.
func (c *cluster) checkReadsResume() float64 {
	c.endFaults()
	c.disturbMinority()
	start := c.now
	var lastSuccess, resumeTime time.Duration
	onReply := func(_ modelState, err error) {
		if err != nil {
			return
		}
		if c.now-start > lastSuccess+c.scaleTimeout(0.2) {
			resumeTime = c.now - start
		}
		lastSuccess = c.now - start
	}
	for lastSuccess <= c.scaleTimeout(1) {
		remaining := start + c.scaleTimeout(2) - c.now
		if remaining == 0 {
			c.reportViolation(CheckLiveness, "reads have not resumed two election timeouts after a majority reconnected:%s", c.describeNodes())
		}
		for _, n := range c.nodes {
			if n.isLeader() {
				c.sendRead(&read{node: n, onReply: onReply})
			}
		}
		c.runFor(min(remaining, c.scaleTimeout(0.025)))
	}
	return float64(resumeTime) / float64(c.scaleTimeout(1))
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
			c.sendWrite(&writeAttempt{write: request, node: leader, isFollowedByRead: true, onReply: func(_ outcome, err error) { isAcknowledged = err == nil }})
		}
		return isAcknowledged
	}
	if !c.pollUntil(c.scaleTimeout(2), sendAttempt) {
		c.reportViolation(CheckLiveness, "a write has failed although no fault remains:%s", c.describeNodes())
	}
}

func (c *cluster) hasConverged() bool {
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
		return status.IsRecovering || status.AppliedIndex < leaderStatus.AppliedIndex
	}
	hasWaiters := func(n *node) bool {
		return n.process != nil && len(n.process.pendingWrites)+n.process.pendingReadCount > 0
	}
	return !slices.ContainsFunc(members, isBehind) && !slices.ContainsFunc(c.nodes, hasWaiters)
}
