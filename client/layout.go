package client

import (
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// layout is a slot map and the state of each of its shards.
type layout struct {
	table  *routing.Table
	shards []*shard
	// retired holds the shards that have lost all slots. Each closes itself after its last request.
	retired []*shard
}

func (l *layout) listAllShards() []*shard { return slices.Concat(l.shards, l.retired) }

// newLayout keeps the shards of previous, with their connections and requests.
func (c *Client) newLayout(table *routing.Table, previous *layout) *layout {
	l := &layout{table: table, shards: make([]*shard, len(table.Shards)), retired: slices.DeleteFunc(slices.Clone(previous.retired), (*shard).isClosed)}
	for _, shard := range previous.shards {
		if index, isListed := table.FindShardByNumber(shard.number); isListed {
			l.shards[index] = shard
		} else {
			l.retired = append(l.retired, shard)
		}
	}
	for index, description := range table.Shards {
		if l.shards[index] == nil {
			l.shards[index] = newShard(c, description)
		}
	}
	return l
}

// layoutObserver implements discovery.Observer.
type layoutObserver struct{ *Client }

func (c layoutObserver) GetLeader(shardIndex int) string {
	return c.layout.Load().shards[shardIndex].getLeader()
}

func (c layoutObserver) CloseConnections(cause error) {
	for _, shard := range c.layout.Load().listAllShards() {
		shard.runLocked(func() { shard.router.CloseConnections(cause) })
	}
}

// AdoptTable publishes the layout first, so that the requests which the routers return find their new shards.
func (c layoutObserver) AdoptTable(table *routing.Table) {
	previous := c.layout.Load()
	c.layout.Store(c.newLayout(table, previous))
	for _, shard := range previous.shards {
		shard.runLocked(func() { shard.router.AdoptTable(table) })
	}
}

func (c *Client) selectShardBySlot(number uint16) *shard {
	layout := c.layout.Load()
	return layout.shards[layout.table.FindShardBySlot(int(number))]
}

// routeRequest submits a request with a key to the shard of its slot.
func (c *Client) routeRequest(routed routedRequest) error {
	for {
		if err := c.selectShardBySlot(routed.Slot).submitRequest(routed); err == nil || !errors.Is(err, routing.ErrSlotMoved) {
			return err
		}
	}
}
