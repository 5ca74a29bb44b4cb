package client

import (
	"context"
	"iter"
	"sync"
)

// FollowRawShardFeed is FollowFeed for one shard, with the records in the internal format of leasekv's archives.
// From FeedEnd, the first batch has the cursor of the end and no entries.
func (c *Client) FollowRawShardFeed(ctx context.Context, shard int, cursor string) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		var sender sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		defer sender.Wait()
		defer cancel()
		var err error
		batches := make(chan FeedBatch)
		sender.Go(func() {
			defer close(batches)
			err = (&feedReader{client: c, shardNumber: shard, format: "RAW"}).sendBatches(ctx, cursor, batches)
		})
		for batch := range batches {
			if !yield(batch, nil) {
				return
			}
		}
		yield(FeedBatch{}, err)
	}
}
