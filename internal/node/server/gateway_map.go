package server

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// A gateway looks like one Redis server. To a cluster client, it is the only node of a cluster.

var singleShardMap = slot.NewEvenMap(1)

func (c *connection) getServerMode() string {
	if c.node == nil {
		return "standalone"
	}
	return "cluster"
}

func (c *connection) getOwnEndpoint() *endpoint {
	if c.node != nil {
		return c.node.server.self
	}
	address := c.socket.GetLocalAddress()
	host, port := cmp.Or(c.server.settings.AnnouncedHost, address.Addr().Unmap().String()), int(address.Port())
	return &endpoint{host: host, clientPort: port, name: computeEndpointName(host, port)}
}

func (c *connection) encodeGatewayMap(format slotMapFormat) []byte {
	self := c.getOwnEndpoint()
	shards := []shardView{{slots: singleShardMap.GetSlots(0), nodes: []*endpoint{self}, onlineCount: 1}}
	return encodeSlotMap(slotMapKey{format, c.version}, singleShardMap, shards, self)
}
