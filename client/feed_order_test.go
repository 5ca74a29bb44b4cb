package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// deliverFeeds reads each feed to its end again and again, beginning shard*delay after the start. It returns the delivered
// values. A record is the value of a key, or an event with its move ID, such as "slots-in:2".
func deliverFeeds(t *testing.T, feeds []string, delay time.Duration) (values []string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	merger := newFeedMerger()
	merger.reader.SetShardCount(clock.Instant(time.Hour), len(feeds))
	var readers sync.WaitGroup
	recordValues := func(batch FeedBatch) bool {
		for _, entry := range batch.Entries {
			if !strings.Contains(entry.ID, ":") {
				values = append(values, entry.ID)
			}
		}
		return true
	}
	for shard, feed := range feeds {
		batch := FeedBatch{Shard: shard}
		for record := range strings.FieldsSeq(feed) {
			command, moveID, _ := strings.Cut(record, ":")
			amount, _ := strconv.Atoi(moveID)
			batch.Entries = append(batch.Entries, FeedEntry{ID: record, Data: fmt.Appendf(nil, `{"command":%q,"amount":%d}`, command, amount)})
		}
		readers.Go(func() {
			for time.Sleep(time.Duration(shard) * delay); ctx.Err() == nil; time.Sleep(time.Second) {
				batch.CompleteTime = time.Now()
				merger.sendPage(ctx, batch, nil)
				batch.Entries = nil
			}
		})
	}
	merger.visitBatches(ctx, recordValues)
	readers.Wait()
	return values
}

func TestFeedKeepsTheOrderOfAKeyOnEveryPathBetweenShards(t *testing.T) {
	for name, feeds := range map[string][]string{
		"move":                         {"a b slots-out:1", "slots-in:1 c"},
		"move and return":              {"a slots-out:1 slots-in:2 c", "slots-in:1 b slots-out:2"},
		"restored source":              {"slots-reset:2", "slots-in:1 a b c"},
		"restored target":              {"a b slots-out:1", "slots-reset:2 c"},
		"recovered target":             {"a slots-out:1", "slots-in:1 b slots-reset:2 c"},
		"source without its slots-out": {"a b", "slots-reset:2 c"},
		"two restored shards":          {"a b slots-out:1", "slots-reset:2 c", "slots-reset:2"},
		"both shards reset":            {"a b slots-out:1 slots-reset:2", "slots-reset:2 slots-reset:2 c"},
		"move after the restore":       {"a slots-out:1 slots-in:3 c", "slots-reset:2 b slots-out:3"},
		"two restores":                 {"a slots-out:1", "slots-reset:2 b slots-out:3", "slots-reset:4 c"},
	} {
		for range 2 {
			slices.Reverse(feeds)
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					require.Equal(t, []string{"a", "b", "c"}, deliverFeeds(t, feeds, 3*time.Second), "%q", feeds)
				})
			})
		}
	}
}
