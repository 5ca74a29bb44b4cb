package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaCountIsInferredFromInitialMembersWithCustomIDs(t *testing.T) {
	cluster, err := GenerateCluster(Plan{ShardCount: 1, ReplicaCount: 3})
	require.NoError(t, err)
	cluster.Nodes[0].ID, cluster.Nodes[1].ID, cluster.Nodes[2].ID = 300, 7, 41
	membersHash := cluster.GetFixedSettings(0).InitialMembersHash
	require.Equal(t, 3, cluster.InferReplicaCount(0, membersHash))

	layout := cluster.GetLayout(0).GetNextRevision()
	layout.Nodes = append(layout.Nodes, Node{ID: 301, Machine: "m4"})
	grown := cluster.MergeLayouts(layout)
	require.Len(t, grown.Nodes, 4)
	require.Equal(t, 3, grown.InferReplicaCount(0, membersHash))
	require.Zero(t, grown.InferReplicaCount(0, membersHash+1))
}
