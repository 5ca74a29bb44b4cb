package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	maxBatchKeyCount = 1024
	maxBatchSize     = 128 << 10 // bytes of keys and values
	batchesPerShard  = 8         // pending at once, on average
	maxBatchCount    = 1024      // pending at once
	// batchTimeout is a retry timeout that the client accepts for every cluster.
	batchTimeout = time.Minute - time.Second
	// maxReusedVersion leaves space for 2^31 further writes to a key.
	maxReusedVersion = math.MaxUint32 / 2
)

// ErrForeignKey reports a key of the load that exists with a value which no load wrote.
var ErrForeignKey = errors.New("key is in use")

// batch holds keys of one slot, and reusable buffers.
type batch struct {
	keys   []keyID
	names  [][]byte
	values [][]byte
	buffer []byte
	// nameStorage holds the bytes of names. Its length is the most keys in a batch.
	nameStorage []keyName
}

// visitBatches calls visit concurrently for batches of the keys that isSelected accepts, and adds
// the number of keys passed, selected or not, to l.visitedKeyCount.
func (l *Load) visitBatches(ctx context.Context, isSelected func(keyID) bool, visit func(context.Context, *batch) error) error {
	fullKeyCount := min(maxBatchKeyCount, max(maxBatchSize/(keySize+l.options.ValueSize), 1))
	keyLimit := min(fullKeyCount, int(l.keys.rowCount))
	// With few keys a slot fills only part of a batch, and more batches run at once.
	batchCount := batchesPerShard * l.keys.shardCount * (fullKeyCount / keyLimit)
	var nextColumn atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(batchCount, maxBatchCount) {
		group.Go(func() error {
			current := batch{nameStorage: make([]keyName, keyLimit)}
			for column := int(nextColumn.Add(1) - 1); column < len(l.keys.columns); column = int(nextColumn.Add(1) - 1) {
				if err := l.visitColumn(ctx, column, &current, isSelected, visit); err != nil {
					return fmt.Errorf("shard %d: %w", l.keys.columns[column].shard, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// visitColumn is visitBatches for the keys of one slot. It reuses current for each batch.
func (l *Load) visitColumn(ctx context.Context, column int, current *batch, isSelected func(keyID) bool, visit func(context.Context, *batch) error) error {
	for row, rowCount := 0, l.keys.countRows(column); row < rowCount; {
		current.keys, current.names = current.keys[:0], current.names[:0]
		firstRow := row
		for ; row < rowCount && len(current.keys) < len(current.nameStorage); row++ {
			if key := l.keys.getKey(column, row); isSelected(key) {
				name := &current.nameStorage[len(current.keys)]
				l.keys.formatName(name, key)
				current.keys, current.names = append(current.keys, key), append(current.names, name[:])
			}
		}
		if len(current.keys) > 0 {
			if err := visit(ctx, current); err != nil {
				return err
			}
		}
		l.visitedKeyCount.Add(int64(row - firstRow))
	}
	return nil
}

// retryBatch repeats call, with a back-off, until it succeeds, is refused permanently or batchTimeout has passed.
func retryBatch(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	for failureCount := 1; ; failureCount++ {
		err := call(ctx)
		if err == nil || errors.Is(err, ErrNotExecuted) {
			return err
		}
		if !clock.SleepUntilDone(ctx, routing.ComputeRetryDelay(failureCount)) {
			return err
		}
	}
}

func (l *Load) readBatch(ctx context.Context, b *batch) (values [][]byte, err error) {
	err = retryBatch(ctx, func(ctx context.Context) (err error) {
		values, err = l.store.GetBatch(ctx, b.names)
		return err
	})
	if err == nil && len(values) != len(b.keys) {
		err = fmt.Errorf("a read of %d keys returned %d values", len(b.keys), len(values))
	}
	return values, err
}

// preloadKeys reads every key, adopts the values that an earlier load left, and writes the missing ones.
func (l *Load) preloadKeys(ctx context.Context) error {
	return l.visitBatches(ctx, func(keyID) bool { return true }, l.preloadBatch)
}

func (l *Load) preloadBatch(ctx context.Context, b *batch) error {
	values, err := l.readBatch(ctx, b)
	if err != nil {
		return err
	}
	valueSize := max(l.options.ValueSize, balanceSize)
	missingNames := b.names[:0]
	b.values, b.buffer = b.values[:0], b.buffer[:0]
	for index, key := range b.keys {
		found, isValid := l.keys.decodeValue(key, values[index])
		// Only the padding of an opaque value proves its origin, so a plain number is never replaced.
		canReplace := l.options.ValueSize > 0 && len(values[index]) >= MinValueSize
		isValid = isValid && found <= maxReusedVersion && (len(values[index]) == valueSize || canReplace)
		if !isValid && values[index] != nil {
			return fmt.Errorf("%w: %q holds a value that the bench cannot reuse; choose another key-prefix", ErrForeignKey, b.names[index])
		}
		if len(values[index]) != valueSize {
			found = 0
			b.buffer = l.keys.appendValue(b.buffer, key, found, valueSize)
			missingNames, b.values = append(missingNames, b.names[index]), append(b.values, b.buffer[len(b.buffer)-valueSize:])
		}
		l.checker.setInitialVersion(key, found)
	}
	if len(missingNames) == 0 {
		return nil
	}
	l.preloadedKeyCount.Add(int64(len(missingNames)))
	return retryBatch(ctx, func(ctx context.Context) error { return l.store.SetBatch(ctx, missingNames, b.values) })
}

// readBackKeys checks the final value of every key that the load wrote, and returns their number.
func (l *Load) readBackKeys(ctx context.Context) (int64, error) {
	var keyCount atomic.Int64
	err := l.visitBatches(ctx, l.checker.isWritten, func(ctx context.Context, b *batch) error {
		keyCount.Add(int64(len(b.keys)))
		if l.expiry != nil {
			return l.waitForExpiry(ctx, b)
		}
		values, err := l.readBatch(ctx, b)
		if err != nil {
			return err
		}
		for index, key := range b.keys {
			l.checker.checkFinalValue(key, values[index])
		}
		return nil
	})
	return keyCount.Load(), err
}
