package topology

import "github.com/bellhaven-pay/leasekv/internal/protocol/slot"

// BuildSlotMap returns the cluster's assignment of slots to shards. It visits every slot, so callers keep the result.
func (c *Cluster) BuildSlotMap() *slot.Map {
	return slot.NewClaimedMap(c.ShardCount, c.ListSlotClaims())
}

// ListSlotClaims returns a new slice whose claims cover every slot once.
func (c *Cluster) ListSlotClaims() []slot.Claim {
	if c.Slots == nil {
		return slot.NewEvenMap(min(c.ShardCount, c.GetInitialShardCount())).ListClaims()
	}
	claims := make([]slot.Claim, len(c.Slots))
	for shard, slots := range c.Slots {
		claims[shard] = slot.Claim{Shard: shard, Slots: slots}
	}
	for shard, version := range c.SlotVersions {
		claims[shard].Version = version
	}
	return claims
}
