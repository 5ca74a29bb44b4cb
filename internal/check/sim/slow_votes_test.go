package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// varyDiskDelay gives each disk job of n a delay of up to maxDelay, as on a saturated host, until endFaults.
func (n *node) varyDiskDelay(maxDelay time.Duration) {
	c := n.cluster
	n.slowUntil, n.diskDelay = never, c.random.drawUniform(0, maxDelay)
	c.scheduleTask(maxDelay/30, func() {
		if n.slowUntil == never {
			n.varyDiskDelay(maxDelay)
		}
	})
}

// The first candidate keeps a fast disk, because its voters cannot tell a slow one from a stalled one.
func TestSlowVoteSyncsCauseNoSecondCampaign(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		for range 5 {
			successor, term := c.nodes[int(leader.id)%len(c.nodes)], c.newestTerm
			c.setRanking(successor.id)
			for _, n := range c.nodes {
				if n != successor {
					n.varyDiskDelay(c.scaleTimeout(0.3))
				}
			}
			leader.endProcess(exitPowerLoss, never)
			isServing := c.runUntil(c.scaleTimeout(2), func() bool { return successor.process.replica.GetStatus().LeaseRemaining > 0 })
			require.Equal(t, term+1, c.newestTerm, "seed %d", c.seed)
			require.True(t, isServing, "seed %d", c.seed)
			c.checkConvergence()
			leader = c.prepareFastShard()
		}
	})
}

func TestSlowDiskOfFirstCandidateDoesNotPreventElection(t *testing.T) {
	for _, diskDelay := range []float64{0.15, 0.19, 0.2, 0.25, 0.4} {
		forEachFastShard(t, func(c *cluster, leader *node) {
			slow := c.nodes[int(leader.id)%len(c.nodes)]
			c.setRanking(slow.id)
			slow.slowDownFor(slowdown{diskDelay: c.scaleTimeout(diskDelay)}, never)
			leader.endProcess(exitPowerLoss, never)
			hasLease := func() bool {
				successor := c.findLeader()
				return successor != nil && successor.process.replica.GetStatus().LeaseRemaining > 0
			}
			require.True(t, c.pollUntil(c.scaleTimeout(2+4*diskDelay), hasLease), "seed %d, disk delay %v E", c.seed, diskDelay)
		})
	}
}

func TestCandidateOnSlowLinksDelaysNoElection(t *testing.T) {
	forEachFastShard(t, func(c *cluster, slow *node) {
		c.cutLinks(c.scaleTimeout(1.2), func(_, _ *node) bool { return true })
		c.cutLinks(c.scaleTimeout(2.5), func(from, to *node) bool { return from != slow && to != slow })
		c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("x", []byte("uncommitted"))), node: slow})
		slow.slowDownFor(slowdown{linkDelay: c.scaleTimeout(0.4)}, never)
		c.runFor(c.scaleTimeout(2.5))
		c.requireSuccessor(t, slow, c.scaleTimeout(0.5))
	})
}
