package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/client"
)

// This file has two consumers of the change feed: the Go client, and XREAD at the gateways.

// consumerRestartInterval is the time after which the Go client's consumer starts again from its checkpoint.
const consumerRestartInterval = 3 * time.Second

// feedConsumers follow the feed from start until end.
type feedConsumers struct {
	start   instant
	end     atomic.Pointer[time.Time]
	group   errgroup.Group
	cancel  context.CancelFunc
	records []*feedRecord
}

func (a *audit) startFeedConsumers(ctx context.Context) error {
	checkpoint, err := a.clientSet.store.NewFeedCheckpoint(ctx, client.FeedEnd)
	if err != nil {
		return err
	}
	f := &feedConsumers{start: getInstant(), records: []*feedRecord{a.newFeedRecord(goClientPath), a.newFeedRecord(gatewayPath)}}
	ctx, f.cancel = context.WithCancel(ctx)
	cursors, random := maps.Clone(checkpoint), a.forkRandom()
	for i, follow := range []func() error{
		func() error { return a.followFeed(ctx, f, f.records[0], checkpoint) },
		func() error { return a.readStreams(ctx, f, f.records[1], cursors, random) },
	} {
		f.group.Go(func() error {
			err := follow()
			if f.records[i].isComplete = err == nil; err != nil && ctx.Err() == nil {
				a.report.addViolation(promiseFeed, "at %v: the consumer with %s failed: %v", getInstant(), f.records[i].path, err)
			}
			return err
		})
	}
	a.feed = f
	return nil
}

// stopConsumers returns once the consumers have all changes that were acknowledged before the call.
func (f *feedConsumers) stopConsumers() error {
	f.end.Store(new(time.Now()))
	defer time.AfterFunc(settleTimeout, f.cancel).Stop()
	if err := f.group.Wait(); err != nil {
		return fmt.Errorf("reading the feed to its end: %w", err)
	}
	return nil
}

func (a *audit) followFeed(ctx context.Context, f *feedConsumers, record *feedRecord, checkpoint client.FeedCheckpoint) error {
	for isComplete := map[int]bool{}; ; {
		restartTime := getInstant() + consumerRestartInterval
		for batch, err := range a.clientSet.store.FollowFeed(ctx, checkpoint) {
			if err != nil {
				return err
			}
			for _, entry := range batch.Entries {
				var c change
				if err := json.Unmarshal(entry.Data, &c); err != nil {
					return fmt.Errorf("record %s: %w", entry.ID, err)
				}
				record.acceptChange(batch.Shard, entry.ID, c, a.report)
			}
			checkpoint[batch.Shard] = batch.Cursor
			if end := f.end.Load(); end != nil && batch.CompleteTime.After(*end) && !isComplete[batch.Shard] {
				isComplete[batch.Shard] = true
				if feedCount, err := a.clientSet.store.CountFeeds(ctx); err != nil || len(isComplete) >= feedCount {
					return err
				}
			}
			if getInstant() > restartTime {
				break
			}
		}
	}
}

func (a *audit) readStreams(ctx context.Context, f *feedConsumers, record *feedRecord, cursors map[int]string, random *rand.Rand) error {
	for gatewayIndex := 0; ctx.Err() == nil; {
		isLast := f.end.Load() != nil
		entryCount, err := a.readStreamsOnce(ctx, a.clientSet.getGatewayClient(gatewayIndex, false), record, cursors)
		if err == nil && entryCount == 0 && isLast {
			return nil
		}
		if err != nil {
			// NOFEED is the reply of a gateway that has yet to learn of a new shard.
			if class, isRetryable := classifyError(err, false); !isRetryable && class != "NOFEED" {
				return err
			}
		}
		if err != nil || random.IntN(20) == 0 {
			gatewayIndex++
		}
		if err != nil || entryCount < len(cursors)*100 {
			sleepFor(ctx, batchInterval)
		}
	}
	return ctx.Err()
}

func (a *audit) readStreamsOnce(ctx context.Context, gatewayClient *redis.Client, record *feedRecord, cursors map[int]string) (entryCount int, err error) {
	names, err := gatewayClient.Do(ctx, "FEEDS").StringSlice()
	if err != nil {
		return 0, err
	}
	shards, arguments := map[string]int{}, names
	for _, name := range names {
		shard, err := strconv.Atoi(strings.Split(name+"::", ":")[2])
		if err != nil {
			return 0, errorReply("ERR FEEDS returned the malformed key " + name)
		}
		if cursors[shard] == "" {
			cursors[shard] = client.FeedBeginning
		}
		shards[name], arguments = shard, append(arguments, cursors[shard])
	}
	streams, err := gatewayClient.XRead(ctx, &redis.XReadArgs{Streams: arguments, Block: pollInterval}).Result()
	if errors.Is(err, redis.Nil) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for _, stream := range streams {
		for _, message := range stream.Messages {
			getField := func(name string) string { text, _ := message.Values[name].(string); return text }
			available, _ := strconv.ParseInt(getField("available"), 10, 64)
			c := change{Command: getField("command"), Key: getField("key"), RequestID: getField("request_id"), TargetID: getField("target_id"), Available: available}
			record.acceptChange(shards[stream.Stream], message.ID, c, a.report)
			cursors[shards[stream.Stream]] = message.ID
		}
		entryCount += len(stream.Messages)
	}
	return entryCount, nil
}
