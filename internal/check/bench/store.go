package bench

import (
	"context"
	"errors"
	"time"
)

// Errors that a Store wraps. After any other error, the outcome of a write is unknown.
var (
	// ErrNotExecuted means that the write was not executed and never will be.
	ErrNotExecuted = errors.New("not executed")
	// ErrKeyMissing means that the key of a debit does not exist.
	ErrKeyMissing = errors.New("the key is missing")
)

var (
	errIDConflict  = errors.New("IDCONFLICT for a request ID that has one set of arguments")
	errHoldMissing = errors.New("NOHOLD for the capture of an approved hold")
	errBacklogFull = errors.New("too many requests are pending")
)

// BatchStore serves the preload and the final read-back. Its methods are called concurrently and keep
// no argument. A missing key has a nil value.
type BatchStore interface {
	// FindShard returns the index of the shard that owns a Redis Cluster slot.
	FindShard(slot int) int
	// GetBatch and SetBatch receive keys of one slot, and are called again after an error other than ErrNotExecuted.
	GetBatch(ctx context.Context, keys [][]byte) ([][]byte, error)
	SetBatch(ctx context.Context, keys, values [][]byte) error
}

// Store is a blocking client of a system that does not speak the Redis Cluster protocol.
// It must not resend a write whose outcome is unknown.
type Store interface {
	BatchStore
	Get(ctx context.Context, key []byte) ([]byte, error)
	Set(ctx context.Context, key, value []byte) error
	// Decrement subtracts 1 from a decimal value and returns the result.
	Decrement(ctx context.Context, key []byte) (int64, error)
}

// maxStoreCallCount bounds the goroutines of a storeCaller.
const maxStoreCallCount = 1 << 17

// storeCaller calls a Store from one goroutine for each pending request.
type storeCaller struct {
	store     Store
	semaphore chan struct{}
}

func (s *storeCaller) startCall(ctx context.Context, c *call) {
	select {
	case s.semaphore <- struct{}{}:
		go func() {
			s.executeCall(ctx, c)
			<-s.semaphore
		}()
	default:
		c.finishCall(errBacklogFull, nil)
	}
}

func (s *storeCaller) executeCall(ctx context.Context, c *call) {
	load, req := c.driver.worker.load, &c.request
	ctx, cancel := context.WithDeadline(ctx, load.startTime.Add(c.intendedTime+load.options.getTimeout(c.op)))
	defer cancel()
	switch {
	case c.op == opRead:
		value, err := s.store.Get(ctx, c.name[:])
		c.finishCall(err, func(w *worker, now time.Duration) bool { w.completeRead(req, value, now); return false })
	case load.options.ValueSize > 0:
		c.finishCall(s.store.Set(ctx, c.name[:], c.argument), func(w *worker, now time.Duration) bool { w.completeSet(req, now); return false })
	default:
		balance, err := s.store.Decrement(ctx, c.name[:])
		c.finishCall(err, func(w *worker, now time.Duration) bool { return w.completeDebit(req, balance, now) })
	}
}

// closeCaller has nothing to do: the context of each call ends it.
func (s *storeCaller) closeCaller() {}
