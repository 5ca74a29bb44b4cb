package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The version follows from the last generation, which a merged shard must keep.
func TestBackupAndItsMergedShardNeedTheVersionOfTheirNewestRecords(t *testing.T) {
	for version, expected := range map[raft.FeatureVersion]raft.FeatureVersion{
		raft.FeatureVersionPayments: raft.FeatureVersionBase, raft.FeatureVersionCorrections: raft.FeatureVersionCorrections,
	} {
		backup := &Backup{Directory: t.TempDir(), Manifest: &Manifest{Shards: make([]ShardSummary, 2)}, slotMap: slot.NewEvenMap(2)}
		writeFile := func(shard int, state *kv.State) error {
			var content bytes.Buffer
			require.NoError(t, writeState(&content, state, shardfile.Header{}))
			return os.WriteFile(getShardPath(backup.Directory, shard), content.Bytes(), 0o600)
		}
		for shard, shardVersion := range []raft.FeatureVersion{raft.FeatureVersionPayments, version} {
			state := kv.NewState()
			state.TrackChanges(raft.Position{Term: 1, Index: 1}, shardVersion)
			require.NoError(t, writeFile(shard, state))
		}
		actual, err := backup.findRequiredVersion()
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		require.NoError(t, backup.mergeSlots(t.Context(), slot.NewFullSet(), func(state *kv.State, _ raft.LogTime) error { return writeFile(0, state) }))
		actual, err = backup.readRequiredVersion(0)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
