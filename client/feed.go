package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The cursors that are valid in every shard's feed.
const (
	// FeedBeginning precedes the first record. It fails with ErrFeedTrimmed once that is no longer retained.
	FeedBeginning = "0-1"
	// FeedOldest precedes the oldest retained record. After a slot move, FollowFeed waits for all shards, and omits
	// the records of a moved slot that precede trimmed ones of that slot in another shard. See FeedBatch.SkippedCount.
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

// errFeedAtGateway is permanent, because the slot map of a gateway has a single shard.
var errFeedAtGateway = fmt.Errorf("%w: Options.Addresses names a gateway, but the feed needs the addresses of nodes", ErrInvalidArgument)

// FeedCheckpoint maps the number of each shard to the cursor after its last processed record. A missing shard
// is read from FeedBeginning, which is right for one that was added later.
type FeedCheckpoint map[int]string

// CountShards returns 1 plus the highest shard of c.
func (c FeedCheckpoint) CountShards() int {
	return 1 + slices.Max(slices.AppendSeq([]int{-1}, maps.Keys(c)))
}

// FeedBatch holds consecutive records of one shard.
type FeedBatch struct {
	Shard   int
	Entries []FeedEntry
	// Cursor belongs in the checkpoint once Entries are processed. It also names the records that remain to be skipped.
	Cursor string
	// SkippedCount is the number of records that Entries omits, because their slot has moved and its next records precede the start.
	SkippedCount int
	// CompleteTime, unless zero, is a local time: every write of the shard that was acknowledged before it precedes Cursor.
	CompleteTime time.Time
	// ResolvedTimestamp is at least that of the previous batch. This batch and the earlier ones hold every record of the cluster up to it, by
	// FeedRecord.Timestamp, and those records form a cut. It is 0 until every slot has been read to its end, and before feature version 6.
	ResolvedTimestamp int64
	// Raw is set only by FollowRawShardFeed.
	Raw RawFeedStatus

	status shardStatus
}

// shardStatus describes a shard after the last record of its feed.
type shardStatus struct {
	timestamp changereader.Timestamp
	slotStatus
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
	feedCount, err := c.CountFeeds(ctx)
	if err != nil {
		return nil, err
	}
	checkpoint := FeedCheckpoint{}
	for number := range feedCount {
		checkpoint[number] = start
	}
	if start == FeedEnd {
		starts, err := resolveFeedStarts(ctx, c.readFeedBatch, nil, checkpoint, len(checkpoint))
		if err != nil {
			return nil, err
		}
		for _, end := range starts {
			checkpoint[end.shard] = end.filter.formatCursor(end.cursor)
		}
	}
	return checkpoint, nil
}

// CountFeeds returns the number of values of FeedBatch.Shard, which includes shards without slots and retired ones. It waits until a node answers.
func (c *Client) CountFeeds(ctx context.Context) (int, error) {
	for {
		reply, err := c.executeFeedCommand(ctx, routing.AnyShard, "FEEDS")
		if err == nil {
			return countStreams(reply)
		} else if c.isFeedErrorPermanent(ctx, err) {
			return 0, err
		}
		if !clock.SleepUntilDone(ctx, feedReportInterval) {
			return 0, errors.Join(context.Cause(ctx), err)
		}
	}
}

// countStreams takes a reply to FEEDS.
func countStreams(reply Reply) (feedCount int, err error) {
	for reply.Count > 0 {
		key := reply.PopElement().Bytes
		_, number, isValid := feedstream.ParseKey(key)
		if !isValid || number >= slot.Count {
			return 0, fmt.Errorf("%w: FEEDS has returned %.100q, which is no stream key", resp.ErrProtocol, key)
		}
		feedCount = max(feedCount, number+1)
	}
	return feedCount, nil
}

func (c *Client) executeFeedCommand(ctx context.Context, shardNumber int, arguments ...string) (Reply, error) {
	if c.ctx.Err() != nil {
		return Reply{}, ErrClosed
	}
	reply, err := c.tracker.ExecuteFeedCommand(ctx, c.layout.Load().table, shardNumber, arguments...)
	if reply.Kind == resp.KindError {
		return Reply{}, &ServerError{Message: string(reply.Bytes)}
	}
	return reply, err
}

// FollowFeed iterates over the changes of the whole cluster after checkpoint, which it copies. The records of a shard arrive in order
// and without gaps, as do those of a key that moves between shards. An idle shard yields an empty batch twice a second. It waits
// for unavailable shards. The iteration ends with an error, such as that of ctx, ErrFeedTrimmed, ErrFeedHistory or ErrAuthentication.
func (c *Client) FollowFeed(ctx context.Context, checkpoint FeedCheckpoint) iter.Seq2[FeedBatch, error] {
	return c.followFeed(ctx, maps.Clone(checkpoint))
}

func (c *Client) followFeed(ctx context.Context, checkpoint FeedCheckpoint) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		var readers sync.WaitGroup
		ctx, cancel := context.WithCancelCause(ctx)
		defer readers.Wait()
		defer cancel(nil)
		merger := newFeedMerger()
		sendStart := func(batch FeedBatch) bool { return merger.sendUnordered(ctx, batch) }
		starter := &feedStarter{checkpoint: checkpoint, read: c.readFeedBatch, readSlots: c.readSlotStatus, countShards: c.CountFeeds, send: sendStart}
		followShard := func(number int) {
			readers.Go(func() {
				start, err := starter.selectStart(ctx, number)
				if err == nil {
					reader := feedReader{client: c, shardNumber: number, format: "JSON", firstPage: start.page}
					err = reader.sendBatches(ctx, start.cursor, func(batch FeedBatch) bool { return merger.sendPage(ctx, batch, start.filter) })
				}
				cancel(err)
			})
		}
		readers.Go(func() { cancel(c.discoverFeeds(ctx, checkpoint.CountShards(), merger, followShard)) })
		if !merger.visitBatches(ctx, func(batch FeedBatch) bool { return yield(batch, nil) }) {
			yield(FeedBatch{}, context.Cause(ctx))
		}
	}
}

// discoverFeeds calls followShard once for each present and future feed. It fails if the nodes keep listing fewer than knownCount.
func (c *Client) discoverFeeds(ctx context.Context, knownCount int, merger *feedMerger, followShard func(number int)) error {
	for followedCount, omissionCount := 0, 0; ctx.Err() == nil; clock.SleepUntilDone(ctx, feedReportInterval) {
		startTime := time.Now()
		feedCount, err := c.CountFeeds(ctx)
		if err != nil {
			return fmt.Errorf("list the feeds: %w", err)
		}
		if omissionCount++; feedCount >= knownCount {
			omissionCount, knownCount = 0, feedCount
		} else if time.Duration(omissionCount)*feedReportInterval > c.options.RetryTimeout {
			return fmt.Errorf("%w: the cluster has no feed of shard %d, which release 0.4.0 has retired or a restore has omitted: "+
				"reconcile its last records, and remove it from the checkpoint", ErrFeedTrimmed, knownCount-1)
		}
		if !merger.setShardCount(ctx, startTime, feedCount) {
			break
		}
		for ; followedCount < feedCount; followedCount++ {
			followShard(followedCount)
		}
	}
	return ctx.Err()
}

// feedReader reads the feed of one shard.
type feedReader struct {
	client      *Client
	shardNumber int
	format      string
	// firstPage, unless nil, replaces the next read.
	firstPage *FeedBatch
}

// sendBatches polls the feed until send returns false, or until an error that no retry resolves.
func (r *feedReader) sendBatches(ctx context.Context, cursor string, send func(FeedBatch) bool) error {
	var sendTime time.Time
	for interval := minFeedInterval; ; {
		batch, err := r.readBatch(ctx, cursor)
		switch {
		case err != nil && r.client.isFeedErrorPermanent(ctx, err):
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
			if !send(batch) {
				return nil
			}
			cursor, sendTime = batch.Cursor, time.Now()
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isFeedErrorPermanent asks all nodes after ErrAuthentication, which follows the retries of Options.RetryTimeout but may come from one node.
func (c *Client) isFeedErrorPermanent(ctx context.Context, err error) bool {
	return !isFeedUnavailable(err) || errors.Is(err, ErrAuthentication) && c.tracker.IsRefusedByMajority(ctx, c.layout.Load().table)
}

func isFeedUnavailable(err error) bool {
	if refusal, isReply := errors.AsType[*ServerError](err); isReply && !errors.Is(err, ErrRetryTimeout) {
		// The shard may be new, or the node may have yet to learn of it.
		return strings.Contains(refusal.Message, "feature version") || strings.HasPrefix(refusal.Message, feedstream.CodeStream)
	}
	// A reply above resp.MaxReplySize fails each retry. ErrRetryTimeout has its last failure only as text.
	return !errors.Is(err, ErrClosed) && !errors.Is(err, errFeedAtGateway) && !strings.Contains(err.Error(), resp.ErrProtocol.Error())
}

// readPage uses the shard's router if it has one.
func (r *feedReader) readPage(ctx context.Context, cursor string, options ...string) (Reply, error) {
	if !r.client.tracker.HasClusterID() {
		return Reply{}, errFeedAtGateway
	}
	listArguments := func(tag string) []string {
		return append([]string{"FEEDREAD", feedstream.FormatKey(r.client.tracker.GetIncarnation(), r.shardNumber, tag), cursor, feedPageLimit, r.format}, options...)
	}
	current := r.client.layout.Load()
	if index := slices.IndexFunc(current.shards, func(s *shard) bool { return s.number == r.shardNumber }); index >= 0 {
		return readShard(ctx, current.shards[index], routing.Scan, listArguments(current.table.Shards[index].ProbeKey)...)
	}
	return r.client.executeFeedCommand(ctx, r.shardNumber, listArguments("0")...)
}

func (r *feedReader) readBatch(ctx context.Context, cursor string) (FeedBatch, error) {
	if page := r.firstPage; page != nil {
		r.firstPage = nil
		return *page, nil
	}
	startTime := time.Now()
	reply, err := r.readPage(ctx, cursor, feedstream.StatusOption)
	if refusal, isReply := errors.AsType[*ServerError](err); isReply && strings.Contains(refusal.Message, "wrong number of arguments") { // The node runs release 0.5.0.
		reply, err = r.readPage(ctx, cursor)
	}
	if err != nil {
		return FeedBatch{}, err
	}
	batch := FeedBatch{Shard: r.shardNumber, Cursor: string(reply.PopElement().Bytes)}
	if batch.Cursor == string(reply.PopElement().Bytes) {
		batch.CompleteTime = startTime
	}
	for entries := reply.PopElement(); entries.Count > 0; {
		entry := entries.PopElement()
		batch.Entries = append(batch.Entries, FeedEntry{ID: string(entry.PopElement().Bytes), Data: entry.PopElement().Bytes})
	}
	if r.format == "RAW" {
		batch.Raw = RawFeedStatus{LogTime: time.Duration(reply.PopElement().Integer), EpochKey: uint64(reply.PopElement().Integer), ReplyTime: time.Now()}
		batch.Raw.IsAbsent = batch.Raw.EpochKey == 0
	}
	if reply.Count == 0 {
		batch.status.hasMoved = r.client.layout.Load().table.HasMovedSlots()
		return batch, nil
	}
	batch.status.timestamp = changereader.Timestamp(reply.PopElement().Integer)
	if batch.status.servedSlots, err = slot.ParseSet(string(reply.PopElement().Bytes)); err != nil {
		return FeedBatch{}, fmt.Errorf("%w: the slots in the reply to FEEDREAD: %w", resp.ErrProtocol, err)
	}
	batch.status.hasMoved = reply.PopElement().Integer != 0
	return batch, nil
}
