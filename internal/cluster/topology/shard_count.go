package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const initialShardCountTemplate = `# Written by leasekv shard resize. Data directories and peers compare this value instead of shard_count.
initial_shard_count = %d

`

// GetInitialShardCount returns the number of shards with which the incarnation began.
func (c *Cluster) GetInitialShardCount() int { return cmp.Or(c.InitialShardCount, c.ShardCount) }

// WithShardCount returns the cluster with shardCount shards, or c itself if it has them. getLayout supplies those
// that c lacks. The result has no Slots unless it is c.
func (c *Cluster) WithShardCount(shardCount int, getLayout func(shard int) Layout) *Cluster {
	if shardCount == c.ShardCount {
		return c
	}
	resized := *c
	resized.ShardCount, resized.InitialShardCount, resized.Slots, resized.SlotVersions = shardCount, c.GetInitialShardCount(), nil, nil
	if resized.InitialShardCount == shardCount {
		resized.InitialShardCount = 0
	}
	resized.Nodes, resized.Unconfirmed = slices.Clip(c.Nodes[:c.FindShardOffset(shardCount)]), maps.Clone(c.Unconfirmed)
	maps.DeleteFunc(resized.Unconfirmed, func(shard int, _ raft.HistoryID) bool { return shard >= shardCount })
	resized.Revisions, resized.PreferredLeaders = make([]Revision, shardCount), make([]raft.NodeID, shardCount)
	copy(resized.Revisions, c.Revisions)
	copy(resized.PreferredLeaders, c.PreferredLeaders)
	added := map[int]Layout{}
	for shard := c.ShardCount; shard < shardCount; shard++ {
		added[shard] = getLayout(shard)
	}
	return resized.ReplaceLayouts(added)
}

// IsShardStarting reports whether a plan has added shard, and has not yet seen it serve. No client depends on such a shard.
func (c *Cluster) IsShardStarting(shard int) bool {
	return shard < len(c.SlotVersions) && c.SlotVersions[shard] == 0 && len(c.Slots[shard]) == 0
}

// CheckNotResized returns an error if c must not begin an incarnation: machines whose files lack the resize would accept it, and divide the slots differently.
func (c *Cluster) CheckNotResized() error {
	if c.GetInitialShardCount() != c.ShardCount {
		return fmt.Errorf("the cluster file is that of a cluster that was resized from %d to %d shards: delete its key initial_shard_count, "+
			"and start every machine with that file on an empty data directory", c.InitialShardCount, c.ShardCount)
	}
	return nil
}
