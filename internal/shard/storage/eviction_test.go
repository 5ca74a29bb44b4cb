package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// completeContents returns contents with the data of its evicted entries.
func completeContents(store *Store, contents Contents) (Contents, error) {
	entries := slices.Clone(contents.Entries)
	err := store.VisitCommitted(&contents, func(entry *raft.Entry) error {
		entries[entry.Index-contents.Snapshot.Index-1] = *entry
		return nil
	})
	contents.Entries, contents.evictedBatches = entries, nil
	return contents, err
}

func TestLoadKeepsAtMostMaxReplaySize(t *testing.T) {
	evictionCount := 0
	for seed := range uint64(60) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(30))
		node.stopNode()
		node.options.MaxReplaySize = []int64{1, 600, 20_000}[seed%3]
		// A plain start, a repair, and a start on the repaired log.
		for _, recoveryID := range []string{"", "first", "first"} {
			node.options.RecoveryID, node.acknowledged.State.IsRecovering = recoveryID, recoveryID != ""
			store, err := Open(node.options)
			require.NoError(t, err)
			contents, err := store.LoadContents(func([][]byte) error { return nil })
			require.NoError(t, err)
			require.LessOrEqual(t, measureData(contents.Entries[:contents.Commit-contents.Snapshot.Index]), node.options.MaxReplaySize)
			evictionCount += len(contents.evictedBatches)
			contents, err = completeContents(store, contents)
			require.NoError(t, err)
			require.True(t, isEqual(node.acknowledged, contents), "seed %d: expected %s, actual %s", seed, describeContents(node.acknowledged), describeContents(contents))
			require.NoError(t, store.Close())
		}
	}
	require.NotZero(t, evictionCount)
}

func TestInvalidatedEntriesMayBeEvicted(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	require.NoError(t, node.restartIntact())
	expected := node.acknowledged.Entries[:3]
	require.NoError(t, node.store.InvalidateFrom(expected[2].Index+1, "wrong entry"))
	node.stopNode()
	node.options.MaxReplaySize = 1
	require.Equal(t, expected, node.restartRecovering("wrong entry").Entries)
}
