package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestLeaderReleasesAlthoughEachReconnectionConfirmsARound(t *testing.T) {
	// In each period a link of the leader delivers two heartbeats and one entry.
	const reconnectionPeriod = 4 * time.Second
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.startIncrements(5 * time.Millisecond)
		blockedUntil, startTime := map[raft.NodeID]time.Duration{}, c.now
		c.interceptMessage = func(message *raft.Message, _ []byte) bool {
			switch {
			case message.From != leader.id:
				return false
			case c.now < blockedUntil[message.To]:
				return true
			case len(message.Entries) == 0:
				return false
			case message.Position.Index != message.Match || (c.now-startTime)%reconnectionPeriod < 2*c.settings.Timing.HeartbeatInterval:
				return true
			}
			truncated, peer, remaining := *message, message.To, reconnectionPeriod-(c.now-startTime)%reconnectionPeriod
			truncated.Entries, blockedUntil[peer] = message.Entries[:1], c.now+remaining
			c.transmitMessage(&c.links[leader.id][peer], c.nodes[peer-1], raft.AppendMessage(nil, &truncated, raft.NewestProtocolVersion))
			c.scheduleTask(remaining, func() { leader.postTask(func() { leader.process.replica.ReportConnected(peer) }) })
			return true
		}
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}

func TestLeaderReleasesIfItsOnlyLinkIsTooNarrowForALease(t *testing.T) {
	forEachFastShard(t, func(c *cluster, leader *node) {
		c.settings.RequestTimeout = c.scaleTimeout(1)
		leader.endProcess(exitKill, 0)
		c.setRanking(leader.id)
		c.runFor(3 * c.settings.RebalanceDelay)
		require.True(t, leader.isLeader(), "seed %d", c.seed)
		followers := c.listOtherNodes(leader)
		for _, n := range followers[len(followers)/2:] {
			c.cutPair(leader, n)
		}
		// The full queue delays the responses beyond the lease, and drops the answers to checks.
		for _, n := range followers {
			route := &c.links[n.id][leader.id]
			route.delay, route.delayedUntil, route.filteredUntil = 4*time.Second, never, never
			route.isDropped = func(message *raft.Message) bool { return message.Type == raft.MessagePingResponse }
		}
		c.requireSuccessor(t, leader, c.scaleTimeout(2))
	})
}
