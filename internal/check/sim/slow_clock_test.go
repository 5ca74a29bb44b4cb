package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeadershipDoesNotReturnToSlowClock(t *testing.T) {
	forEachFastShard(t, func(c *cluster, preferred *node) {
		c.settings.RebalanceDelay = c.scaleTimeout(0.1)
		for _, n := range c.listOtherNodes(preferred) {
			n.endProcess(exitKill, 0)
			c.runFor(c.scaleTimeout(0.2))
		}
		c.setRanking(preferred.id)
		term := c.newestTerm
		preferred.setClockRate(0.95)
		c.runFor(c.scaleTimeout(6))
		require.Equal(t, term+1, c.newestTerm, "seed %d", c.seed)

		preferred.setClockRate(1)
		require.True(t, c.runUntil(c.scaleTimeout(4), preferred.isLeader), "seed %d", c.seed)
	})
}
