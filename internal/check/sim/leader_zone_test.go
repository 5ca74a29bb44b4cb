package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// formLeaderZone puts leader, as the preferred one, and the returned follower into leader_zone.
func (c *cluster) formLeaderZone(leader *node) (local *node) {
	followers := drawPermutation(c.random, c.listOtherNodes(leader))
	var remote []raft.NodeID
	for _, n := range followers[1:] {
		remote = append(remote, n.id)
	}
	c.setRanking(leader.id)
	for _, n := range c.nodes {
		n.postTask(func() { n.process.replica.SetRemoteNodes(remote) })
	}
	c.runFor(time.Second)
	return followers[0]
}

func TestSuccessorIsInTheLeaderZone(t *testing.T) {
	for name, inject := range map[string]func(*cluster, *node){
		"power loss": losePower,
		"lag":        func(_ *cluster, leader *node) { leader.slowDownFor(slowdown{loopLag: reportedLoopLag}, never) },
	} {
		forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
			local := c.formLeaderZone(leader)
			inject(c, leader)
			require.True(t, c.runUntil(1500*time.Millisecond, local.isLeader), "%s, seed %d", name, c.seed)
		})
	}
}

func TestLeadershipReturnsToTheLeaderZoneWithoutThePreferredLeader(t *testing.T) {
	forEachShardWithTiming(t, newAdaptiveTiming(), func(c *cluster, leader *node) {
		local := c.formLeaderZone(leader)
		c.cutPair(leader, local)
		c.startIncrements(100 * time.Millisecond)
		c.runFor(500 * time.Millisecond)
		losePower(c, leader)
		require.False(t, c.runUntil(5*time.Second, local.isLeader), "seed %d: a node with an older log has won", c.seed)
		require.True(t, c.runUntil(c.settings.RebalanceDelay, local.isLeader), "seed %d", c.seed)
	})
}
