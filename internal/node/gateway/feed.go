package gateway

import (
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
)

// announceUser precedes each write. The users of a gateway are either all empty or all named.
func (c *nodeConnection) announceUser(user string) {
	if user != c.user && !c.isOutdated {
		c.user = user
		c.SendCommand(server.UserCommand, user)
	}
}

// ListFeedKeys implements server.Backend.
func (b *backend) ListFeedKeys() []string {
	if b.table == nil || b.tracker.GetIncarnation() == "" {
		return nil
	}
	return feedstream.ListKeys(b.tracker.GetIncarnation(), func(slot int) int { return b.table.Shards[b.table.FindShardBySlot(slot)].Number })
}
