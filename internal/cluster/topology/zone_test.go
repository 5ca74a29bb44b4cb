package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedLayoutCarriesZones(t *testing.T) {
	cluster := generateCluster(t, Plan{ShardCount: 2, ReplicaCount: 3})
	next := cluster.GetLayout(0).GetNextRevision()
	require.EqualValues(t, 1, next.GetMembership()[0].Location[0], "0.3.0 must be able to decode a layout without zones")
	next.Nodes[0].Zone = "east"
	decoded, err := DecodeLayout(0, next.GetMembership())
	require.NoError(t, err)
	require.Equal(t, next, decoded)

	// The layout of shard 1 has no zones, and must not erase that of m1.
	merged := cluster.MergeLayouts(decoded).MergeLayouts(cluster.GetLayout(1).GetNextRevision())
	require.Equal(t, "east", merged.GetShardNodes(1)[0].Zone)
	parsed, err := ParseCluster(merged.Format())
	require.NoError(t, err)
	require.Equal(t, merged, parsed)
}
