package bench

import (
	"context"
	"errors"
)

// Errors that a Store wraps. After any other error, the outcome of a write is unknown.
var (
	// ErrNotExecuted means that the write was not executed and never will be.
	ErrNotExecuted = errors.New("not executed")
	// ErrKeyMissing means that the key of a debit does not exist.
	ErrKeyMissing = errors.New("the key is missing")
	// ErrDebitRejected means that a debit was declined, or that its request ID was taken for another request's.
	ErrDebitRejected = errors.New("the debit was rejected")
)

// Store is a blocking client of the system under load. It serves the preload, the final read-back and
// DriverClient. Its methods are called concurrently, keep no argument, and retry whatever is safe to
// retry until ctx ends. A missing key has a nil value.
type Store interface {
	// FindShard returns the index of the shard that owns a Redis Cluster slot.
	FindShard(slot int) int
	// HasRequestIDs reports whether Debit applies a repeated requestID once.
	HasRequestIDs() bool

	Get(ctx context.Context, key []byte) ([]byte, error)
	Set(ctx context.Context, key, value []byte) error
	// Debit subtracts 1 from a decimal value and returns the result.
	Debit(ctx context.Context, key, requestID []byte) (int64, error)

	// GetBatch and SetBatch receive keys of one slot. SetBatch is called again after an error.
	GetBatch(ctx context.Context, keys [][]byte) ([][]byte, error)
	SetBatch(ctx context.Context, keys, values [][]byte) error
}
