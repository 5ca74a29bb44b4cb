package gateway

import "github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"

// ListFeedKeys implements server.Backend.
func (b *backend) ListFeedKeys() []string {
	if b.table == nil || b.tracker.GetIncarnation() == "" {
		return nil
	}
	return feedstream.ListKeys(b.tracker.GetIncarnation(), func(slot int) int { return b.table.Shards[b.table.FindShardBySlot(slot)].Number })
}
