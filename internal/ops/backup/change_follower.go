package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// A feed is read again after feedPollInterval while the shards are copied, and after resolvePollInterval once the cut is chosen.
	feedPollInterval, resolvePollInterval = 50 * time.Millisecond, 5 * time.Millisecond
	// shardListInterval separates the reads of the configuration, which only moves and failures cause.
	shardListInterval = 250 * time.Millisecond
)

// changeFollower drives a changereader.Reader through the leaders' admin ports, and stores its output. It runs
// while the shards are copied, because their feeds may retain less than is written in that time.
type changeFollower struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	startTime  time.Time
	// listRequests has an element if the list of shards or their members may be outdated.
	listRequests chan struct{}
	// isCutChosen is closed once cut is set.
	isCutChosen chan struct{}

	mutex  sync.Mutex
	client *adminclient.Client
	reader changereader.Reader[encodedRecord]
	log    changeLog
	shards []followedShard
	cut    kv.Timestamp
}

type followedShard struct {
	// hasStarted is true after the first reply. timestamp and logStartTime, the wall time of log time 0, are from the last.
	hasStarted   bool
	timestamp    kv.Timestamp
	logStartTime time.Time
	// pendingTimestamp is that of an undelivered page that has reached the end of the feed, or 0.
	pendingTimestamp kv.Timestamp
	lastError        error
}

// startChangeFollower begins at the end of each feed. Its temporary file is in directory. The caller must call stopReading, and close that file.
func startChangeFollower(ctx context.Context, client *adminclient.Client, directory string) (*changeFollower, error) {
	file, err := vfs.CreateUnlinkedFile(directory)
	if err != nil {
		return nil, err
	}
	f := &changeFollower{
		startTime: time.Now(), listRequests: make(chan struct{}, 1), isCutChosen: make(chan struct{}),
		log: changeLog{file: file, timestamps: map[int]kv.Timestamp{}},
	}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	f.adoptClient(client, 0, adminapi.FeedRequest{IsFromEnd: true})
	f.goroutines.Go(f.followShardList)
	return f, nil
}

func (f *changeFollower) stopReading() {
	f.cancel(nil)
	f.goroutines.Wait()
}

func (f *changeFollower) getTime() clock.Instant { return clock.Instant(time.Since(f.startTime)) }

func (f *changeFollower) runLocked(task func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	task()
}

func (f *changeFollower) getClient() (client *adminclient.Client) {
	f.runLocked(func() { client = f.client })
	return client
}

// adoptClient follows the further shards of client from start. Its document was read after requestTime.
func (f *changeFollower) adoptClient(client *adminclient.Client, requestTime clock.Instant, start adminapi.FeedRequest) {
	f.runLocked(func() {
		f.client = client
		f.reader.SetShardCount(requestTime, client.GetCluster().ShardCount)
		for shard := len(f.shards); shard < f.reader.CountShards(); shard++ {
			f.shards = append(f.shards, followedShard{})
			f.goroutines.Go(func() { f.cancel(f.followShard(shard, start)) })
		}
		f.storeBatches()
	})
}

func (f *changeFollower) requestShardList() {
	select {
	case f.listRequests <- struct{}{}:
	default:
	}
}

// followShardList needs no confirmed document, because changeLog.followSlots notices a missing shard.
func (f *changeFollower) followShardList() {
	for {
		select {
		case <-f.listRequests:
		case <-f.ctx.Done():
			return
		}
		requestTime := f.getTime()
		f.adoptClient(FindNewestDocument(f.ctx, f.getClient()), requestTime, adminapi.FeedRequest{Cursor: kv.FeedOldest})
		clock.SleepUntilDone(f.ctx, shardListInterval)
	}
}

// storeBatches needs the mutex.
func (f *changeFollower) storeBatches() {
	for batch, found := f.reader.TakeBatch(); found; batch, found = f.reader.TakeBatch() {
		if err := f.log.addBatch(batch); err != nil {
			f.cancel(err)
		} else if batch.EndsPage {
			f.log.timestamps[batch.Shard] = max(f.log.timestamps[batch.Shard], f.shards[batch.Shard].pendingTimestamp)
		}
	}
}

// followShard outlasts the failures of the shard. The callers of waitUntil decide for how long they need it.
func (f *changeFollower) followShard(shard int, request adminapi.FeedRequest) error {
	var leader topology.Node
	for f.ctx.Err() == nil {
		var needsPage bool
		f.runLocked(func() { needsPage, request.MinTimestamp = f.reader.NeedsPage(shard), f.cut })
		if !needsPage {
			f.requestShardList()
			clock.SleepUntilDone(f.ctx, resolvePollInterval)
			continue
		}
		requestTime := f.getTime()
		reply, err := f.readFeed(shard, &leader, request)
		if err != nil {
			f.recordFailure(shard, requestTime, err)
			clock.SleepUntilDone(f.ctx, feedPollInterval)
			continue
		}
		if err := f.addReply(shard, requestTime, &reply); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		if request = (adminapi.FeedRequest{Cursor: reply.Cursor}); reply.IsAtEnd {
			f.waitForNextRead()
		}
	}
	return nil
}

func (f *changeFollower) waitForNextRead() {
	select {
	case <-time.After(feedPollInterval):
	case <-f.isCutChosen:
		clock.SleepUntilDone(f.ctx, resolvePollInterval)
	case <-f.ctx.Done():
	}
}

// readFeed finds the leader if that is zero, and clears it after an error.
func (f *changeFollower) readFeed(shard int, leader *topology.Node, request adminapi.FeedRequest) (reply adminapi.FeedPage, err error) {
	client := f.getClient()
	if shard >= client.GetCluster().ShardCount {
		return reply, errors.New("it is retired")
	}
	if leader.ID == 0 {
		link := client.ConnectShard(f.ctx, shard)
		if _, err := link.ReadReport(); err != nil {
			return reply, err
		}
		_, *leader = link.GetLastReport()
	}
	if reply, err = client.ReadFeed(f.ctx, *leader, request); err != nil {
		*leader = topology.Node{}
	}
	return reply, err
}

// recordFailure lets the other shards proceed without one that has no slots.
func (f *changeFollower) recordFailure(shard int, requestTime clock.Instant, err error) {
	f.requestShardList()
	f.runLocked(func() {
		f.shards[shard].lastError = err
		if slotMap := f.client.GetCluster().BuildSlotMap(); shard >= slotMap.CountShards() || len(slotMap.GetSlots(shard)) == 0 {
			f.reader.AddPage(f.getTime(), changereader.Page[encodedRecord]{Shard: shard, RequestTime: requestTime, IsAtEnd: true})
			f.storeBatches()
		}
	})
}

func (f *changeFollower) addReply(shard int, requestTime clock.Instant, reply *adminapi.FeedPage) error {
	page, err := decodePage(reply)
	if page.Shard, page.RequestTime = shard, requestTime; err != nil {
		return err
	}
	if len(page.Events) > 0 { // The target may be new.
		f.requestShardList()
	}
	followed := followedShard{hasStarted: true, timestamp: reply.Timestamp, logStartTime: time.Now().Add(-time.Duration(reply.LogTime))}
	if reply.IsAtEnd {
		followed.pendingTimestamp = reply.Timestamp
	}
	f.runLocked(func() {
		f.shards[shard] = followed
		f.reader.AddPage(f.getTime(), page)
		f.storeBatches()
	})
	return nil
}

// decodePage refuses the records after a recover or a restore, which does not continue the copies.
func decodePage(reply *adminapi.FeedPage) (page changereader.Page[encodedRecord], err error) {
	if reply.Gap != "" {
		return page, fmt.Errorf("%w: %s", errFeedGap, reply.Gap)
	}
	page.IsAtEnd, page.Timestamp, page.ServedSlots = reply.IsAtEnd, reply.Timestamp, reply.ServedSlots
	var record kv.FeedRecord
	reader := wire.NewReader(reply.Records)
	for index := range reply.RecordCount {
		id := kv.FeedID{History: reply.Cursor.History, Number: reply.Cursor.Number + 1 - uint64(reply.RecordCount-index)}
		if err := record.DecodeRecord(id, reader.ReadBytes()); err != nil {
			return page, fmt.Errorf("feed record %v: %w", id, err)
		}
		page.Records = append(page.Records, encodedRecord{id, record.Encoded})
		switch event, isEvent, err := record.DecodeEvent(); {
		case err != nil:
			return page, err
		case event.Kind == changereader.SlotsReset || record.Changes[0].Op == kv.OpFeedStart:
			return page, fmt.Errorf("%w: record %v follows a recover or a restore", errFeedGap, id)
		case isEvent:
			event.Index = index
			page.Events = append(page.Events, event)
		}
	}
	return page, reader.Finish()
}

// waitUntil calls findPending under the mutex until that returns no shards.
func (f *changeFollower) waitUntil(ctx context.Context, findPending func() (shards []int)) error {
	var lastError error
	listTime := time.Now().Add(shardListInterval)
	isDone := clock.PollUntil(ctx, time.Millisecond, resolvePollInterval, func() (isDone bool) {
		f.runLocked(func() {
			shards := findPending()
			isDone, lastError = len(shards) == 0, nil
			for _, shard := range shards {
				if shard < len(f.shards) && f.shards[shard].lastError != nil {
					lastError = fmt.Errorf("read the feed of shard %d: %w", shard, f.shards[shard].lastError)
				}
			}
		})
		if !isDone && time.Now().After(listTime) {
			f.requestShardList()
		}
		return isDone || f.ctx.Err() != nil
	})
	if !isDone {
		return errors.Join(context.Cause(ctx), lastError)
	}
	return context.Cause(f.ctx)
}

// waitForStart returns once every later record of shard will be read.
func (f *changeFollower) waitForStart(ctx context.Context, shard int) error {
	return f.waitUntil(ctx, func() []int {
		if shard < len(f.shards) && f.shards[shard].hasStarted {
			return nil
		}
		return []int{shard}
	})
}

// resolveCut chooses a cut that is not before minTimestamp, and returns once every slot has resolved it.
func (f *changeFollower) resolveCut(ctx context.Context, minTimestamp kv.Timestamp) (cut kv.Timestamp, err error) {
	cut = minTimestamp.RoundUp()
	// A shard that resolved the cut within its millisecond would stamp a write after it, and another shard a later write before it.
	clock.SleepUntilDone(ctx, time.Millisecond)
	f.runLocked(func() { f.cut = cut })
	close(f.isCutChosen)
	var unresolved slot.Set
	err = f.waitUntil(ctx, func() (shards []int) {
		if unresolved = nil; f.reader.GetResolved() >= cut {
			return nil
		}
		unresolved = f.reader.ListUnresolved(cut)
		return slot.ListShards(len(f.shards))
	})
	if err != nil && !errors.Is(err, errFeedGap) && len(unresolved) > 0 {
		return 0, fmt.Errorf("no shard has resolved the cut for the slots %v: %w", unresolved, err)
	}
	return cut, err
}
