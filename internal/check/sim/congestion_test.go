package sim

import (
	"testing"
	"time"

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
