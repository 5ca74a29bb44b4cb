package feed_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestFeedFromOldestSkipsOnlyTheSlotsOfAMoveWhoseSlotsInIsTrimmed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1, Arguments: []string{"--feed-size-mib", "1"}})
	f.executeCommands("SET {e}card 7", "SET {a}card 100") // Slot 15495 is in shard 1, as is that of {e}.
	testcluster.RequireSuccess(t, "shard", "move", "--slots=15495", "--to=0", "--data-dir", string(f.Directory))
	large := "SET {b}other " + strings.Repeat("v", 600<<10)
	f.executeCommands("SET {a}card 90", large, large, "SET {a}card 30", "SET {e}card 5")
	checkpoint, err := f.store.NewFeedCheckpoint(testcluster.NewContext(t), client.FeedOldest)
	require.NoError(t, err)
	var values []string
	completeShards, skippedCount := map[int]bool{}, 0
	for batch, err := range f.store.FollowFeed(testcluster.NewContext(t), checkpoint) {
		require.NoError(t, err)
		skippedCount += batch.SkippedCount
		for _, entry := range batch.Entries {
			record, err := entry.DecodeRecord()
			require.NoError(t, err)
			if strings.HasSuffix(record.Key, "card") {
				values = append(values, record.Effects[0].Value)
			}
			require.NotContains(t, []string{checkpoint[0], checkpoint[1]}, client.FeedOldest, "the checkpoint before record %s", entry.ID)
		}
		if checkpoint[batch.Shard] = batch.Cursor; !batch.CompleteTime.IsZero() {
			completeShards[batch.Shard] = true
		}
		if len(completeShards) == 2 {
			break
		}
	}
	require.ElementsMatch(t, []string{"30", "7", "5"}, values)
	require.Equal(t, 1, skippedCount)
}
