package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsDependOnNoShard(t *testing.T) {
	for _, shardCount := range []int{2, 3, 8} {
		cluster, err := GenerateCluster(Plan{ShardCount: shardCount, ReplicaCount: 3})
		require.NoError(t, err)
		allShards := map[int]bool{}
		for rotation := range shardCount {
			seeds, shards := cluster.ListSeedAddresses(rotation), map[int]bool{}
			require.Len(t, seeds, len(cluster.Machines))
			for _, node := range cluster.Nodes {
				if slices.Contains(seeds, node.GetClientAddress()) {
					shards[node.Shard], allShards[node.Shard] = true, true
				}
			}
			require.Len(t, shards, min(shardCount, len(seeds)))
		}
		require.Len(t, allShards, shardCount)
	}
}
