package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// The cursors that are valid in every shard's feed.
const (
	// FeedBeginning precedes the first record. It fails with ErrFeedTrimmed once that is no longer retained.
	FeedBeginning = "0-1"
	// FeedOldest precedes the oldest retained record.
	FeedOldest = "0"
	// FeedEnd follows the newest record.
	FeedEnd = "$"
)

const (
	// A feed is read again after minFeedInterval, which doubles while it has no records.
	minFeedInterval, maxFeedInterval = 20 * time.Millisecond, 80 * time.Millisecond
	// feedReportInterval separates the empty batches of an idle shard, the retries, and the searches for new shards.
	feedReportInterval = 500 * time.Millisecond
	// feedPageLimit exceeds what fits in a reply.
	feedPageLimit = "100000"
)

// FeedCheckpoint maps the number of each shard to the cursor after its last processed record. A missing shard
// is read from FeedBeginning, which is right for one that was added later.
type FeedCheckpoint map[int]string

// FeedBatch holds consecutive records of one shard.
type FeedBatch struct {
	Shard   int
	Entries []FeedEntry
	// Cursor belongs in the checkpoint once Entries are processed.
	Cursor string
	// CompleteTime, unless zero, is a local time: every write of the shard that was acknowledged before it precedes Cursor.
	CompleteTime time.Time
}

// FeedEntry is an encoded record.
type FeedEntry struct {
	// ID is unique in the cluster, and is the cursor after the record.
	ID string
	// Data is a JSON object, except from FollowRawShardFeed.
	Data []byte
}

// NewFeedCheckpoint returns a checkpoint with start, which is FeedBeginning, FeedOldest or FeedEnd, for every shard.
// It resolves FeedEnd, so that the checkpoint precedes every write that begins afterwards.
func (c *Client) NewFeedCheckpoint(ctx context.Context, start string) (FeedCheckpoint, error) {
	checkpoint := FeedCheckpoint{}
	for _, shard := range c.layout.Load().shards {
		if checkpoint[shard.number] = start; start == FeedEnd {
			batch, err := (&feedReader{client: c, shardNumber: shard.number, format: "RAW"}).readBatch(ctx, start)
			if err != nil {
				return nil, err
			}
			checkpoint[shard.number] = batch.Cursor
		}
	}
	return checkpoint, nil
}

// FollowFeed iterates over the changes of the whole cluster after checkpoint, which it copies. The records of a shard arrive
// in order and without gaps, and an idle shard yields an empty batch twice a second. It waits for unavailable
// shards. The iteration ends with an error, such as that of ctx, ErrFeedTrimmed or ErrFeedHistory.
func (c *Client) FollowFeed(ctx context.Context, checkpoint FeedCheckpoint) iter.Seq2[FeedBatch, error] {
	return c.followFeed(ctx, maps.Clone(checkpoint))
}

func (c *Client) followFeed(ctx context.Context, checkpoint FeedCheckpoint) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		var readers sync.WaitGroup
		ctx, cancel := context.WithCancelCause(ctx)
		defer readers.Wait()
		defer cancel(nil)
		batches, isFollowed := make(chan FeedBatch), map[int]bool{}
		followShard := func(number int) {
			if reader := (feedReader{client: c, shardNumber: number, format: "JSON"}); !isFollowed[number] {
				isFollowed[number] = true
				readers.Go(func() { cancel(reader.sendBatches(ctx, cmp.Or(checkpoint[number], FeedBeginning), batches)) })
			}
		}
		for followed, ticks := (*layout)(nil), time.Tick(feedReportInterval); ; {
			if current := c.layout.Load(); current != followed {
				followed = current
				for _, shard := range current.shards {
					followShard(shard.number)
				}
			}
			select {
			case <-ticks:
			case batch := <-batches:
				if !yield(batch, nil) {
					return
				}
			case <-ctx.Done():
				yield(FeedBatch{}, context.Cause(ctx))
				return
			}
		}
	}
}

// feedReader reads the feed of one shard.
type feedReader struct {
	client      *Client
	shardNumber int
	format      string
}

// sendBatches polls the feed until an error that no retry resolves.
func (r *feedReader) sendBatches(ctx context.Context, cursor string, batches chan<- FeedBatch) error {
	var sendTime time.Time
	for interval := minFeedInterval; ; {
		batch, err := r.readBatch(ctx, cursor)
		switch {
		case err != nil && !isFeedUnavailable(err):
			return fmt.Errorf("read the feed of shard %d: %w", r.shardNumber, err)
		case err != nil:
			interval = feedReportInterval
		case batch.CompleteTime.IsZero():
			interval = 0
		case len(batch.Entries) > 0:
			interval = minFeedInterval
		default:
			interval = min(max(2*interval, minFeedInterval), maxFeedInterval)
		}
		if err == nil && (len(batch.Entries) > 0 || time.Since(sendTime) >= feedReportInterval) {
			select {
			case batches <- batch:
				cursor, sendTime = batch.Cursor, time.Now()
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func isFeedUnavailable(err error) bool {
	if refusal, isReply := errors.AsType[*ServerError](err); isReply && !errors.Is(err, ErrRetryTimeout) {
		return strings.Contains(refusal.Message, "feature version")
	}
	return !errors.Is(err, ErrClosed)
}

func (r *feedReader) readBatch(ctx context.Context, cursor string) (FeedBatch, error) {
	current, startTime := r.client.layout.Load(), time.Now()
	for index, shard := range current.shards {
		if shard.number != r.shardNumber {
			continue
		}
		key := feedstream.FormatKey(r.client.tracker.GetIncarnation(), shard.number, current.table.Shards[index].ProbeKey)
		reply, err := readShard(ctx, shard, routing.Scan, "FEEDREAD", key, cursor, feedPageLimit, r.format)
		if err != nil {
			return FeedBatch{}, err
		}
		batch := FeedBatch{Shard: shard.number, Cursor: string(reply.PopElement().Bytes)}
		if batch.Cursor == string(reply.PopElement().Bytes) {
			batch.CompleteTime = startTime
		}
		for entries := reply.PopElement(); entries.Count > 0; {
			entry := entries.PopElement()
			batch.Entries = append(batch.Entries, FeedEntry{ID: string(entry.PopElement().Bytes), Data: entry.PopElement().Bytes})
		}
		return batch, nil
	}
	return FeedBatch{}, fmt.Errorf("shard %d owns no slot", r.shardNumber)
}
