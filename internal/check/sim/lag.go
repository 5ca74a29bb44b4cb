package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// reportedLoopLag is the lag of F1. It does not scale with the election timeout.
const reportedLoopLag = 300 * time.Millisecond

// A round trip takes three lags, or four if a message just misses an iteration.
const maxRoundTripLagCount = 4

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

// measureCopyUnderLag returns a running total of the time in which lagging nodes copy snapshots, which P5
// excludes. Only the first transmission of a chunk counts, and for at most one round trip, so a transfer
// that stalls or starts again earns no time. Only a leader that is itself in minority can depend on a node of minority.
func (c *cluster) measureCopyUnderLag(minority []*node) *time.Duration {
	// A transfer also needs the rejection of an append, the snapshot's creation, and the report of its installation.
	const setupRoundTripCount = 3
	var total, countedUntil time.Duration
	sentCounts := map[raft.NodeID]uint64{}
	c.interceptMessage = func(message *raft.Message, _ []byte) bool {
		sender, receiver := c.nodes[message.From-1], c.nodes[message.To-1]
		mayDelayQuorum := slices.Contains(minority, sender) || !slices.Contains(minority, receiver)
		if message.Type == raft.MessageSnapshot && mayDelayQuorum && c.now < sender.laggingUntil && message.Snapshot.Sequence >= sentCounts[message.To] {
			endTime := c.now + maxRoundTripLagCount*sender.loopLag
			if len(sentCounts) == 0 {
				total += setupRoundTripCount * maxRoundTripLagCount * sender.loopLag
			}
			total += endTime - max(c.now, countedUntil)
			sentCounts[message.To], countedUntil = message.Snapshot.Sequence+1, endTime
		}
		return false
	}
	return &total
}

// checkReadsUnderLag verifies that the lag of F1 on every node of a converged shard only delays reads,
// although with the fast profile a round trip then exceeds the lease.
func (c *cluster) checkReadsUnderLag() {
	const maxRoundTrip = maxRoundTripLagCount * reportedLoopLag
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
		c.readFromLeaders(func(_ *node, replyTime time.Duration) { lastSuccess = replyTime })
	}
	c.checkConvergence()
}
