package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxConcurrentShardCount bounds the requests in flight, and the buffered pages, of one call on all shards.
const maxConcurrentShardCount = 32

var errUnservedSlots = fmt.Errorf("%w: the shards do not serve the slots of the slot map", ErrRetryTimeout)

// visitShards calls visit with the index of each shard concurrently. The first error cancels the other calls.
func (l *layout) visitShards(ctx context.Context, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShardCount)
	for index := range l.shards {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
}

// waitForSlotMap precedes another pass over the shards. It fails if none has made progress since progressTime.
func (c *Client) waitForSlotMap(ctx context.Context, progressTime time.Time) error {
	if time.Since(progressTime) >= c.options.RetryTimeout {
		return notExecutedError{errUnservedSlots}
	}
	clock.SleepUntilDone(ctx, routing.MonitorInterval)
	return nil
}

// CountKeys returns the number of keys (DBSIZE). The shards are read at different times. Each slot counts once, also while it moves.
func (c *Client) CountKeys(ctx context.Context) (keyCount int64, err error) {
	for startTime := time.Now(); err == nil; err = c.waitForSlotMap(ctx, startTime) {
		l := c.layout.Load()
		replies := make([]Reply, len(l.shards))
		err := l.visitShards(ctx, func(ctx context.Context, index int) (err error) {
			replies[index], err = readShard(ctx, l.shards[index], routing.Read, "DBSIZE")
			return err
		})
		if errors.Is(err, routing.ErrSlotMoved) {
			continue
		} else if err != nil {
			return 0, err
		}
		if keyCount, isComplete := l.table.SumKeyCounts(replies, c.tracker.RequestSlotMap); isComplete {
			return keyCount, nil
		}
	}
	return 0, err
}

// ScanKeys iterates over the keys that match a glob pattern (SCAN), in no particular order.
// It yields every key that exists throughout, also while slots move. A key may appear more than once. An error ends the iteration.
func (c *Client) ScanKeys(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan []string)
		var err error // valid once pages is closed
		go func() {
			defer close(pages)
			err = c.scanSlots(ctx, pattern, pages)
		}()
		for keys := range pages {
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
		}
		if err != nil {
			yield("", err)
		}
	}
}

// scanSlots makes passes over the shards until each slot has been served by one of them for a whole scan.
func (c *Client) scanSlots(ctx context.Context, pattern string, pages chan<- []string) error {
	remaining, progressTime := slot.NewFullSet(), time.Now()
	for {
		l := c.layout.Load()
		scanned := make([]slot.Set, len(l.shards))
		err := l.visitShards(ctx, func(ctx context.Context, index int) (err error) {
			slots := remaining.ComputeIntersection(l.table.Shards[index].Slots)
			if scanned[index], err = scanShard(ctx, l.shards[index], slots, pattern, pages); err == nil && !scanned[index].ContainsAll(slots) {
				l.table.Shards[index].RequestSlotMaps(c.tracker.RequestSlotMap)
			}
			return err
		})
		for _, slots := range scanned {
			if len(slots) > 0 {
				remaining, progressTime = remaining.ComputeDifference(slots), time.Now()
			}
		}
		if err != nil || len(remaining) == 0 {
			return err
		}
		if err := c.waitForSlotMap(ctx, progressTime); err != nil {
			return err
		}
	}
}

// scanShard sends the keys of slots in each SCAN reply to pages, and returns those of slots that every reply has covered.
// It decodes the keys, since one goroutine consumes all shards.
func scanShard(ctx context.Context, shard *shard, slots slot.Set, pattern string, pages chan<- []string) (slot.Set, error) {
	for cursor, isDone := "0", false; !isDone && len(slots) > 0; isDone = cursor == "0" {
		report, err := readShard(ctx, shard, routing.Scan, "SCAN", cursor, "MATCH", pattern, "COUNT", "1000")
		if errors.Is(err, routing.ErrSlotMoved) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		reply, served := routing.SplitSlotReport(report, slots)
		slots, cursor = slots.ComputeIntersection(served), string(reply.PopElement().Bytes)
		elements, hasOnlySlots := reply.PopElement(), slots.ContainsAll(served)
		keys := make([]string, 0, elements.Count)
		for elements.Count > 0 {
			if key := elements.PopElement().Bytes; hasOnlySlots || slots.Contains(slot.ComputeSlot(key)) {
				keys = append(keys, string(key))
			}
		}
		select {
		case pages <- keys:
		case <-ctx.Done():
			return nil, notExecutedError{ctx.Err()}
		}
	}
	return slots, nil
}
