package topology

import "github.com/bellhaven-pay/leasekv/internal/protocol/slot"

// BuildSlotMap returns the cluster's assignment of slots to shards. It visits every slot, so callers keep the result.
func (c *Cluster) BuildSlotMap() *slot.Map {
	if c.Slots == nil {
		return slot.NewEvenMap(c.ShardCount)
	}
	var owners [slot.Count]uint16
	for shard, slots := range c.Slots {
		for _, slotRange := range slots {
			for index := slotRange.First; index <= slotRange.Last; index++ {
				owners[index] = uint16(shard)
			}
		}
	}
	return slot.NewMap(c.ShardCount, func(index int) int { return int(owners[index]) })
}
