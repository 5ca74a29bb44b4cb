package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
)

// FeedResult describes the records that the consumer of Options.FollowsFeed received after the warm-up.
type FeedResult struct {
	RecordCount int64 `json:"records"`
	// Lag runs from the leader's proposal, by its wall clock, to the delivery. It includes the commit.
	Lag Percentiles `json:"lag"`
}

// followFeed consumes the change feed until it has every record of the load. Without that, an unserved backlog would go unmeasured.
func (l *Load) followFeed(ctx context.Context) (*FeedResult, error) {
	store := l.cluster.client
	checkpoint, err := store.NewFeedCheckpoint(ctx, client.FeedEnd)
	if err != nil {
		return nil, err
	}
	var lags Histogram
	result, completeShards := &FeedResult{}, map[int]bool{}
	for batch, err := range store.FollowFeed(ctx, checkpoint) {
		if err != nil {
			return nil, err
		}
		checkpoint[batch.Shard] = batch.Cursor
		now := time.Now()
		for _, entry := range batch.Entries {
			proposalTime, err := parseRecordTime(entry)
			if err != nil {
				return nil, err
			}
			if proposalTime.Sub(l.startTime) >= l.options.WarmUp {
				lags.Record(max(now.Sub(proposalTime), 0))
				result.RecordCount++
			}
		}
		if batch.CompleteTime.Sub(l.startTime) >= l.getEndTime() {
			if completeShards[batch.Shard] = true; len(completeShards) == len(checkpoint) {
				break
			}
		}
	}
	result.Lag = lags.GetPercentiles()
	return result, nil
}

// startFeedConsumer returns the function that waits for the consumer's result after the load.
func (l *Load) startFeedConsumer(ctx context.Context) (finish func() (*FeedResult, error)) {
	ctx, cancel := context.WithCancelCause(ctx)
	var result *FeedResult
	errs := make(chan error, 1)
	go func() {
		var err error
		if l.options.FollowsFeed {
			result, err = l.followFeed(ctx)
		}
		errs <- err
	}()
	return func() (*FeedResult, error) {
		defer cancel(nil)
		defer time.AfterFunc(l.options.ReadTimeout, func() { cancel(errors.New("the feed's consumer did not reach the end within read-timeout")) }).Stop()
		err := <-errs
		return result, err
	}
}

// parseRecordTime reads only the first member, because decoding every record would take CPU time from the generator.
func parseRecordTime(entry client.FeedEntry) (time.Time, error) {
	text, _, _ := bytes.Cut(bytes.TrimPrefix(entry.Data, []byte(`{"time_ms":`)), []byte(","))
	milliseconds, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("time_ms of feed record %s: %w", entry.ID, err)
	}
	return time.UnixMilli(milliseconds), nil
}
