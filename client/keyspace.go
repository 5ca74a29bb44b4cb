package client

import (
	"context"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// maxConcurrentShardCount bounds the requests in flight, and the buffered pages, of one call on all shards.
const maxConcurrentShardCount = 32

// visitShards calls visit for each shard concurrently. The first error cancels the other calls.
func (c *Client) visitShards(ctx context.Context, visit func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShardCount)
	for _, shard := range c.layout.Load().shards {
		group.Go(func() error { return visit(ctx, shard) })
	}
	return group.Wait()
}

// CountKeys returns the number of keys (DBSIZE). The shards are read at different times.
func (c *Client) CountKeys(ctx context.Context) (keyCount int64, err error) {
	var total atomic.Int64
	err = c.visitShards(ctx, func(ctx context.Context, shard *shard) error {
		count, err := getInteger(readShard(ctx, shard, routing.Read, "DBSIZE"))
		total.Add(count)
		return err
	})
	if err != nil {
		return 0, err
	}
	return total.Load(), nil
}

// ScanKeys iterates over the keys that match a glob pattern (SCAN), in no particular order.
// A key may appear more than once. An error ends the iteration.
func (c *Client) ScanKeys(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan []string)
		var err error // valid once pages is closed
		go func() {
			defer close(pages)
			err = c.visitShards(ctx, func(ctx context.Context, shard *shard) error { return scanShard(ctx, shard, pattern, pages) })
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

// scanShard sends the keys of each SCAN reply to pages. It decodes them, since one goroutine consumes all shards.
func scanShard(ctx context.Context, shard *shard, pattern string, pages chan<- []string) error {
	for cursor, isDone := "0", false; !isDone; isDone = cursor == "0" {
		reply, err := readShard(ctx, shard, routing.Scan, "SCAN", cursor, "MATCH", pattern, "COUNT", "1000")
		if err != nil {
			return err
		}
		cursor = string(reply.PopElement().Bytes)
		elements := reply.PopElement()
		keys := make([]string, elements.Count)
		for index := range keys {
			keys[index] = string(elements.PopElement().Bytes)
		}
		select {
		case pages <- keys:
		case <-ctx.Done():
			return notExecutedError{ctx.Err()}
		}
	}
	return nil
}
