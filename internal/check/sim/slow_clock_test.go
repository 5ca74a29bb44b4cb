package sim

import (
	"testing"
	"time"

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

func TestLeaderWithStoppedClocksHandsOverDespiteAShortElectionTimeout(t *testing.T) {
	forEachFastShard(t, func(c *cluster, _ *node) {
		c.settings.Timing.ElectionTimeout, c.settings.Timing.MaxClockPause, c.settings.Timing.HeartbeatInterval = time.Second, 0, 25*time.Millisecond
		for _, n := range c.nodes {
			n.timing = c.settings.Timing
			n.endProcess(exitKill, 0)
		}
		c.runFor(maxSlowLeaderDuration)
		leader := c.findLeader()
		c.startIncrements(50 * time.Millisecond)
		leader.slowDownFor(slowdown{linkDelay: 130 * time.Millisecond}, never)
		// A bare majority answers in half the time that a commit needs.
		for _, n := range c.listOtherNodes(leader)[:len(c.nodes)/2] {
			c.links[n.id][leader.id].delay = 0
		}
		leader.stallDiskFor(never)
		leader.clock.freezeObservablyFor(time.Hour)
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}
