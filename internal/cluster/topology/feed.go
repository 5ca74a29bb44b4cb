package topology

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// defaultFeedDivisor keeps the default feed small beside a small memory limit.
const defaultFeedDivisor = 32

// ComputeFeedCapacity returns the size of the feed records that each shard retains, in bytes.
func (c *Cluster) ComputeFeedCapacity() int64 {
	return cmp.Or(c.FeedSize, min(kv.DefaultFeedCapacity, c.MemoryLimit/defaultFeedDivisor))
}

// CountFeeds includes the streams of retired shards.
func (c *Cluster) CountFeeds() int { return max(c.ShardCount, len(c.FeedEnds)) }
