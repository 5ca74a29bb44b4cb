package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	healthyMajorityCheckProbability = 0.15
	// slowLeaderDelayCount covers a round trip that a leader needs for its decision, and its release.
	slowLeaderDelayCount = 4
)

// minorityFault is a fault of one node that lasts until endFaults. delay is the size of a slow one.
type minorityFault struct {
	name           string
	delaysMessages bool
	inject         func(n *node, delay time.Duration)
}

var minorityFaults = []minorityFault{
	{"power-loss", false, func(n *node, _ time.Duration) { n.endProcess(exitPowerLoss, never) }},
	{"disk-stall", false, func(n *node, _ time.Duration) { n.stallDiskFor(never) }},
	{"slow-disk", false, func(n *node, delay time.Duration) { n.diskDelay, n.slowUntil = delay, never }},
	{"stalled-snapshot-install", false, func(n *node, _ time.Duration) { n.postTask(func() { n.process.slowInstallUntil = never }) }},
	{"loop-lag", true, func(n *node, delay time.Duration) { n.loopLag, n.laggingUntil = delay, never }},
	{"stopped-clocks", false, func(n *node, _ time.Duration) { n.postTask(func() { n.clock.freezeObservablyFor(time.Hour) }) }},
	{"partial-cut", false, func(n *node, _ time.Duration) {
		n.degradeLinks(func(route *link) { route.filteredUntil, route.isDropped = never, isAnyMessage })
	}},
	{"slow-links", true, func(n *node, delay time.Duration) {
		n.degradeLinks(func(route *link) { route.delay, route.delayedUntil = delay, never })
	}},
	{"narrow-links", true, func(n *node, delay time.Duration) {
		n.degradeLinks(func(route *link) { route.byteDuration, route.maxQueueDelay = delay/1000, delay })
	}},
}

func isAnyMessage(*raft.Message) bool { return true }

// degradeLinks calls degrade for all links of n, for those with some of its peers, or for single directions.
func (n *node) degradeLinks(degrade func(*link)) {
	c := n.cluster
	probability, isSymmetric := drawElement(c.random, 0.5, 0.5, 1), c.random.drawBool(0.7)
	for _, peer := range c.nodes {
		isDegraded := c.random.drawBool(probability)
		for _, ends := range [...][2]*node{{n, peer}, {peer, n}} {
			if isDegraded && peer != n {
				c.writeTrace("FAULT affects the link from %v to %v", ends[0], ends[1])
				degrade(&c.links[ends[0].id][ends[1].id])
			}
			if !isSymmetric {
				isDegraded = c.random.drawBool(probability)
			}
		}
	}
}

// restoreTimeSource repairs the links of a node with stopped clocks and a lagging event loop. Without
// responses it would have no measure of time at all, and so could not know when to release.
func (n *node) restoreTimeSource() {
	if c := n.cluster; !n.clock.isRunning() && c.now < n.laggingUntil {
		c.forEachLink(func(from, to *node, route *link) {
			if from == n || to == n {
				*route = link{}
			}
		})
	}
}

// checkHealthyMajority gives each node of a minority of a converged shard several lasting faults, and
// sometimes interrupts the other nodes too. Once those are connected, lease reads and writes must resume.
func (c *cluster) checkHealthyMajority() {
	// A leader that turns slow directly after a slow predecessor attributes that to the load, and stays.
	c.runFor(maxSlowLeaderDuration)
	leader := c.findLeader()
	if leader == nil {
		return
	}
	members, _ := leader.process.replica.GetMembership()
	voters := slices.DeleteFunc(drawPermutation(c.random, c.nodes), func(n *node) bool { return !members.IsVoter(n.id) })
	if index := slices.Index(voters, leader); index > 0 && c.random.drawBool(0.5) {
		voters[0], voters[index] = leader, voters[0]
	}
	minoritySize := len(voters) - members.CountQuorum()
	minority, majority := voters[:minoritySize], voters[minoritySize:]
	writer := c.startIncrements(c.scaleTimeout(drawElement(c.random, 0.05, 10)))
	delays := map[*node]time.Duration{}
	for _, n := range minority {
		for range 1 + c.random.IntN(3) {
			fault, delay := drawElement(c.random, minorityFaults...), c.random.drawLogUniform(c.scaleTimeout(0.02), c.scaleTimeout(1))
			c.writeTrace("FAULT %s (%v) remains on %v", fault.name, delay, n)
			if fault.inject(n, delay); fault.delaysMessages {
				delays[n] += delay
			}
		}
	}
	for _, n := range minority {
		n.postTask(n.restoreTimeSource)
	}
	if c.random.drawBool(0.5) {
		duration := c.random.drawUniform(0, c.scaleTimeout(2))
		c.writeTrace("FAULT interruption of the majority for %v", duration)
		for _, n := range majority[:1+c.random.IntN(len(majority))] {
			c.cutLinks(duration, func(from, to *node) bool { return (from == n || to == n) && c.random.drawBool(0.8) })
		}
		c.runFor(duration)
	}
	writer.isStopped = true
	c.checkServiceResumes(delays)
	// A slow disk job that has begun outlasts its fault.
	c.endFaults()
	c.runFor(c.scaleTimeout(1))
	c.checkConvergence()
}

// checkServiceResumes requires a lease, and the acknowledgement of a write, between one and two election timeouts
// from now. delays holds the delay of each node's messages.
func (c *cluster) checkServiceResumes(delays map[*node]time.Duration) {
	timeout, isExtended := c.scaleTimeout(2), false
	startTime, hasLease, hasWritten := c.now, false, false
	for !hasLease || !hasWritten {
		elapsed := c.now - startTime
		// Only a slow leader itself can end the promises that it renews. It needs its slow round trips, and a
		// period that does not scale with the election timeout, to tell its own fault from that of all nodes.
		if leader := c.findLeader(); !isExtended && leader != nil && delays[leader]+leader.getDiskDelay() > 0 {
			// A node with longer round trips must not win an election.
			if isExtended = elapsed == 0 || delays[leader] <= c.scaleTimeout(0.1); isExtended {
				timeout = max(timeout, elapsed+maxSlowLeaderDuration) + slowLeaderDelayCount*delays[leader]
			}
		}
		if elapsed > timeout {
			c.reportViolation(CheckLiveness, "a healthy majority has been connected for %v, with lease=%t and write=%t:%s", elapsed, hasLease, hasWritten, c.describeNodes())
		}
		if leader, isCounted := c.findLeader(), elapsed > c.scaleTimeout(1); leader != nil {
			hasLease = hasLease || isCounted && leader.process.replica.GetStatus().LeaseRemaining > 0
			request := c.registerWrite(newSetCommand("x", fmt.Appendf(nil, "resumed-%d", len(c.writes))))
			c.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(_ outcome, err error) { hasWritten = hasWritten || isCounted && err == nil }})
		}
		c.runFor(c.scaleTimeout(0.05))
	}
}
