package topology

import "github.com/bellhaven-pay/leasekv/internal/protocol/slot"

// BuildSlotMap returns the cluster's assignment of slots to shards. It visits every slot, so callers keep the result.
func (c *Cluster) BuildSlotMap() *slot.Map { return slot.NewEvenMap(c.ShardCount) }
