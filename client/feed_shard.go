package client

import (
	"context"
	"iter"
)

// FollowRawShardFeed is FollowFeed for one shard, with the records in the internal format of leasekv's archives.
// From FeedEnd, the first batch has the cursor of the end and no entries.
func (c *Client) FollowRawShardFeed(ctx context.Context, shard int, cursor string) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		reader := feedReader{client: c, shardNumber: shard, format: "RAW"}
		if err := reader.sendBatches(ctx, cursor, func(batch FeedBatch) bool { return yield(batch, nil) }); err != nil {
			yield(FeedBatch{}, err)
		}
	}
}
