package clients

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"
)

// GoRedisStore uses separate clients, so that waiting writes cannot exhaust the pool of the reads.
type GoRedisStore struct{ reader, writer *redis.ClusterClient }

// NewGoRedisStore takes the addresses of nodes on several machines.
func NewGoRedisStore(addresses []string) *GoRedisStore {
	newClient := func() *redis.ClusterClient {
		return redis.NewClusterClient(&redis.ClusterOptions{
			Addrs:                      addresses,
			DialTimeout:                attemptTimeout,
			DialerRetries:              1,
			ReadTimeout:                attemptTimeout,
			ContextTimeoutEnabled:      true,
			ClusterStateReloadInterval: slotMapInterval,
		})
	}
	return &GoRedisStore{reader: newClient(), writer: newClient()}
}

func isFinalGoRedisError(err error) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return isReply && !isRetryableReply(reply.Error())
}

// Get returns the value of key, or redis.Nil.
func (s *GoRedisStore) Get(ctx context.Context, key string) (string, error) {
	return retryCall(ctx, isFinalGoRedisError, func(ctx context.Context) (string, error) {
		return s.reader.Get(ctx, key).Result()
	})
}

// Debit subtracts amount from key at most once for each requestID. See ErrUnknownOutcome.
func (s *GoRedisStore) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	reply, err := retryCall(ctx, isFinalGoRedisError, func(ctx context.Context) ([]int64, error) {
		return s.writer.Do(ctx, "DEBIT", key, amount, requestID).Int64Slice()
	})
	return parseDecision(reply, err)
}

// Close closes all connections.
func (s *GoRedisStore) Close() error { return errors.Join(s.reader.Close(), s.writer.Close()) }
