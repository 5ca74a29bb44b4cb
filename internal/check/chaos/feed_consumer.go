package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
)

const (
	// A consumer loses everything except its checkpoint after at most maxConsumerLifetime.
	maxConsumerLifetime        = 4 * time.Second
	consumerCheckpointInterval = 500 * time.Millisecond
)

// feedConsumer records the feed's deliveries for the sampled keys.
type feedConsumer struct {
	*workload
	checkpoint client.FeedCheckpoint
	// finalTime follows the final reads. completeShards have delivered every write before it.
	finalTime      atomic.Pointer[time.Time]
	completeShards map[int]bool
	isComplete     bool
}

// startFeedConsumer precedes the first write. finish follows the final reads.
func (w *workload) startFeedConsumer(ctx context.Context) (finish func(), err error) {
	s, c := w.session, &feedConsumer{workload: w, completeShards: map[int]bool{}}
	if !s.run.HasFeedConsumer {
		return func() {}, nil
	}
	if c.checkpoint, err = w.client.NewFeedCheckpoint(ctx, client.FeedEnd); err != nil {
		return nil, fmt.Errorf("find the end of the feed: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() {
		random := rand.New(rand.NewPCG(s.options.Seed, 1<<32))
		for ctx.Err() == nil && !c.isComplete {
			if err := c.consumeRecords(ctx, time.Duration(random.Int64N(int64(maxConsumerLifetime)))); err != nil && !errors.Is(err, context.DeadlineExceeded) {
				s.recordError(fmt.Errorf("follow the feed: %w", err))
				return
			}
		}
	})
	return func() {
		defer cancel()
		defer time.AfterFunc(cmp.Or(s.options.finalReadTimeout, defaultFinalReadTimeout), cancel).Stop()
		c.finalTime.Store(new(time.Now()))
		done.Wait()
		s.updateRun(func(run *history.Run) {
			for shard := range run.Shards {
				run.Shards[shard].IsFeedComplete = c.isComplete || c.completeShards[shard] && !s.movesSlots
			}
		})
	}, nil
}

func (c *feedConsumer) consumeRecords(ctx context.Context, lifetime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	position, saveTime := maps.Clone(c.checkpoint), time.Now()
	var resolved int64
	for batch, err := range c.client.FollowFeed(ctx, position) {
		if err == nil {
			err, resolved = errors.Join(checkTimestamps(&batch, resolved), c.recordBatch(&batch)), batch.ResolvedTimestamp
		}
		if finalTime := c.finalTime.Load(); err == nil && finalTime != nil && batch.CompleteTime.After(*finalTime) {
			var feedCount int
			c.completeShards[batch.Shard] = true
			feedCount, err = c.client.CountFeeds(ctx)
			c.isComplete = len(c.completeShards) == feedCount
		}
		if err != nil || c.isComplete {
			return err
		}
		if position[batch.Shard] = batch.Cursor; time.Since(saveTime) >= consumerCheckpointInterval {
			c.checkpoint, saveTime = maps.Clone(position), time.Now()
		}
	}
	return nil
}

// checkTimestamps requires that the resolved timestamp of the previous batch covers no record of batch (P10). Those of a batch do not decrease.
func checkTimestamps(batch *client.FeedBatch, resolved int64) error {
	if len(batch.Entries) == 0 || resolved == 0 {
		return nil
	}
	first, err := batch.Entries[0].DecodeRecord()
	if err == nil && first.Timestamp <= resolved {
		return fmt.Errorf("record %s has timestamp %d, but follows the resolved timestamp %d", batch.Entries[0].ID, first.Timestamp, resolved)
	}
	return err
}

// findSampledShard returns the shard whose keyPrefix occurs in record, or -1. A key stays in the history of its first shard
// when its slot moves. A record of the background load costs one search, because the consumer must outpace all shards together.
func (w *workload) findSampledShard(record []byte) int {
	start := bytes.Index(record, []byte(w.commonPrefix))
	if start < 0 {
		return -1
	}
	return slices.IndexFunc(w.shards, func(shard *shardWorkload) bool { return bytes.Contains(record[start:], []byte(shard.keyPrefix)) })
}

func (c *feedConsumer) recordBatch(batch *client.FeedBatch) error {
	for _, entry := range batch.Entries {
		shard := c.findSampledShard(entry.Data)
		if shard < 0 {
			continue
		}
		record, err := entry.DecodeRecord()
		if err != nil {
			return err
		}
		// The history lacks the write of acceptsPayments.
		if record.Key != c.shards[shard].keyPrefix+"payments" {
			now := c.session.readClock()
			c.recorder.Record(shard, history.Operation{
				Span: history.Span{Start: now, End: now}, Command: history.Consume, Outcome: history.Answered, RecordID: entry.ID, Record: &record,
			})
		}
	}
	return nil
}
