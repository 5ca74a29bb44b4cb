package configuration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// FuzzDocument mutates the fields behind the compression and its checksum. A node must be able to use each valid document.
func FuzzDocument(f *testing.F) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 2, ReplicaCount: 3})
	require.NoError(f, err)
	cluster.Incarnation = 7
	sample, err := NewDocument(cluster, "")
	require.NoError(f, err)
	f.Add(documentFields.AppendFields(nil, sample))
	sample.AddPlan(Plan{
		Changes: []Change{{Shard: 1, Targets: []topology.Layout{sample.Shards[1].Layout}}},
		Moves:   []Move{{Plan: mover.Plan{TargetShard: 1, Slots: slot.Set{{Last: 9}}}}},
	})
	f.Add(documentFields.AppendFields(nil, sample))
	f.Fuzz(func(t *testing.T, fields []byte) {
		expected, err := readDocument(fields)
		if err != nil || expected.Validate() != nil {
			return
		}
		actual, err := DecodeDocument(EncodeDocument(expected))
		require.NoError(t, err)
		require.True(t, expected.IsEqual(actual))
		actual.ListPossibleNodes()
		if applied, err := actual.ApplyToCluster(cluster); err == nil {
			require.Len(t, applied.GetShardNodes(0), len(actual.Shards[0].Layout.Nodes))
			actual.BuildGroup(applied)
		}
	})
}
