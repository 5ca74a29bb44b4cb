package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// reportedLoopLag is the lag of F1. It does not scale with the election timeout.
const reportedLoopLag = 300 * time.Millisecond

// applyLoopLag begins an iteration of the event loop. As with leasekv fault lag, the lag follows the
// inputs and the clock reading, and precedes the sends. A round trip of two lagging nodes thus takes three lags.
func (n *node) applyLoopLag() {
	c, p := n.cluster, n.process
	if c.now >= n.laggingUntil {
		return
	}
	p.busyUntil = c.now + c.random.drawUniform(n.loopLag-n.loopLag/100, n.loopLag)
	for _, peer := range c.nodes {
		route := &c.links[n.id][peer.id]
		route.heldUntil = max(route.heldUntil, p.busyUntil)
	}
}

func (c *cluster) lagAllNodes(lag time.Duration) {
	c.writeTrace("FAULT loop-lag of %v remains on all nodes", lag)
	for _, n := range c.nodes {
		n.loopLag, n.laggingUntil = lag, never
	}
}

// endLagOnSnapshot ends the lag on both nodes of a snapshot transfer that the leader's quorum may have to
// wait for, because its round trips grow with the data and so have no bound. Only a leader that is
// itself in minority can depend on a node of minority.
func (c *cluster) endLagOnSnapshot(minority []*node) {
	c.interceptMessage = func(message *raft.Message, _ []byte) bool {
		sender, receiver := c.nodes[message.From-1], c.nodes[message.To-1]
		if message.Type == raft.MessageSnapshot && (slices.Contains(minority, sender) || !slices.Contains(minority, receiver)) {
			sender.laggingUntil, receiver.laggingUntil = 0, 0
		}
		return false
	}
}

// checkReadsUnderLag verifies that the lag of F1 on every node of a converged shard only delays reads,
// although with the fast profile a round trip then exceeds the lease.
func (c *cluster) checkReadsUnderLag() {
	// A round trip takes three lags, or four if a message just misses an iteration.
	const maxRoundTrip = 4 * reportedLoopLag
	if c.settings.RequestTimeout <= maxRoundTrip {
		return
	}
	// A return to the preferred leader could release just as the lag begins, and its election takes several round trips.
	c.setRanking(raft.None)
	c.runFor(c.scaleTimeout(0.3))
	c.lagAllNodes(reportedLoopLag)
	lastSuccess := c.now
	for endTime := c.now + 4*maxRoundTrip; c.now < endTime; c.runFor(reportedLoopLag) {
		if c.now-lastSuccess > 2*maxRoundTrip {
			c.reportViolation(CheckLiveness, "no read has succeeded for %v under a lag of %v:%s", c.now-lastSuccess, reportedLoopLag, c.describeNodes())
		}
		c.readFromLeaders(func(replyTime time.Duration) { lastSuccess = replyTime })
	}
	c.checkConvergence()
}
