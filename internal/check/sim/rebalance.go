package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const rebalanceCheckProbability = 0.1

var leadershipPaths = []Path{getEventPath(leadership.EventLeaderDrained), getEventPath(leadership.EventLeaderSlow), getEventPath(leadership.EventReturnStarted)}

// setRanking gives every running node the same ranking, as a committed layout does.
func (c *cluster) setRanking(preferred raft.NodeID, drained ...raft.NodeID) {
	for _, n := range c.nodes {
		n.postTask(func() { n.process.replica.SetRanking(preferred, drained) })
	}
}

// checkRebalancing drains the leader of a converged shard. It must hand over within one election timeout,
// and the new preferred leader must lead after rebalance_delay and its longest backoff.
func (c *cluster) checkRebalancing() {
	const maxReturnBackoff = 16
	drained := c.findLeader()
	if drained == nil {
		return
	}
	members, _ := drained.process.replica.GetMembership()
	voters := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == drained || !members.IsVoter(n.id) })
	if len(voters) == 0 {
		return
	}
	preferred := drawElement(c.random, voters...)
	c.writeTrace("DRAIN %v, preferring %v", drained, preferred)
	c.setRanking(preferred.id, drained.id)
	if !c.pollUntil(c.scaleTimeout(1), func() bool { return c.findLeader() != nil && !drained.isLeader() }) {
		c.reportViolation(CheckLiveness, "%v is drained, and has no successor:%s", drained, c.describeNodes())
	}
	if delay := c.settings.RebalanceDelay; delay > 0 && !c.pollUntil((maxReturnBackoff+1)*delay+c.scaleTimeout(1), preferred.isLeader) {
		c.reportViolation(CheckLiveness, "leadership has not returned to the preferred leader %v:%s", preferred, c.describeNodes())
	}
	c.checkConvergence()
}
