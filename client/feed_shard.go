package client

import (
	"context"
	"iter"
	"time"
)

// RawFeedStatus describes the shard at the time of a read, for leasekv's archives.
type RawFeedStatus struct {
	// Incarnation is the client's after the read. It changes with a full restore.
	Incarnation string
	// The shard had reached LogTime at ReplyTime, which is a local time.
	LogTime   time.Duration
	ReplyTime time.Time
	// EpochKey changes with each restore and recover of the shard.
	EpochKey uint64
	// IsAbsent is true if the node knows the shard as starting or retired. Its knowledge may be outdated.
	IsAbsent bool
	// Timestamp is below that of every record after the end of the feed. It is 0 before feature version 6.
	Timestamp int64
}

// FollowRawShardFeed is FollowFeed for one shard, with the records in the internal format of leasekv's archives.
// From FeedEnd, the first batch has the cursor of the end and no entries.
func (c *Client) FollowRawShardFeed(ctx context.Context, shard int, cursor string) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		reader := feedReader{client: c, shardNumber: shard, format: "RAW"}
		err := reader.sendBatches(ctx, cursor, func(batch FeedBatch) bool {
			batch.Raw.Incarnation, batch.Raw.Timestamp = c.tracker.GetIncarnation(), int64(batch.status.timestamp)
			return yield(batch, nil)
		})
		if err != nil {
			yield(FeedBatch{}, err)
		}
	}
}
