package gateway

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// adoptTable keeps all routers with their connections. They return the requests for the slots that have moved.
func (b *backend) adoptTable(table *routing.Table) {
	previousTable, previousShards := b.table, b.shards
	b.table, b.shards = table, make([]shardRoutes, len(table.Shards))
	for _, routes := range previousShards {
		if index, isListed := table.FindShardByNumber(routes.main.number); isListed {
			b.shards[index] = routes
		} else {
			b.retiredRouters = append(b.retiredRouters, routes.listRouters()...)
		}
	}
	for index, shard := range table.Shards {
		if b.shards[index].main == nil {
			b.shards[index] = b.newShardRoutes(shard)
		}
	}
	if previousTable == nil || !previousTable.HasSameRanges(table) {
		b.cursors = newCursorCodec(table)
		b.interruptMovedQueues(previousTable)
	}
	for _, routes := range previousShards {
		for _, router := range routes.listRouters() {
			router.AdoptTable(table)
		}
	}
	b.verifyLocalTables()
	b.repeatFanOuts()
	b.scheduleAwaitingSessions()
}

// interruptMovedQueues keeps the requests for a slot from its new shard until the former has returned all earlier ones.
func (b *backend) interruptMovedQueues(previous *routing.Table) {
	findOwner := func(table *routing.Table, number int) int { return table.Shards[table.FindShardBySlot(number)].Number }
	for _, q := range b.slotQueues {
		if number := q.head.slot; q.routedCount > 0 && (number >= slot.Count || findOwner(previous, number) != findOwner(b.table, number)) {
			q.isInterrupted = true
		}
	}
}

// checkRetiredRouters runs every routing.MonitorInterval. It closes the routers of shards without slots once they are idle.
func (b *backend) checkRetiredRouters() {
	b.retiredRouters = slices.DeleteFunc(b.retiredRouters, func(router *router) bool {
		if router.CheckTimeouts(); !router.IsObsolete() {
			return false
		}
		router.Close(routing.ErrSlotMoved)
		return true
	})
}
