package clients

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"
)

// GoRedisStore uses separate clients, so that waiting writes cannot exhaust the pool of the reads.
type GoRedisStore struct{ reader, replicaReader, writer *redis.ClusterClient }

// leaderAttemptPeriod selects the attempts of a read that ask the leader in the slot map of replicaReader. A map
// from an earlier outage omits the nodes that had failed then, so its leader may be its only running node.
const leaderAttemptPeriod = 4

type replicaPicker struct{}

func (replicaPicker) Next(replicaCount int) int { return selectReplicaIndex(replicaCount) }

// NewGoRedisStore takes the addresses of nodes on several machines.
func NewGoRedisStore(addresses []string) *GoRedisStore {
	newClient := func(usesReplicas bool) *redis.ClusterClient {
		return redis.NewClusterClient(&redis.ClusterOptions{
			Addrs:                      addresses,
			ReadOnly:                   usesReplicas,
			ShardPicker:                replicaPicker{},
			DialTimeout:                attemptTimeout,
			DialerRetries:              1,
			FailingTimeoutSeconds:      1,
			ReadTimeout:                attemptTimeout,
			ContextTimeoutEnabled:      true,
			ClusterStateReloadInterval: slotMapInterval,
		})
	}
	store := &GoRedisStore{reader: newClient(false), replicaReader: newClient(true), writer: newClient(false)}
	// Otherwise it loads its first slot map during an outage, possibly from a silent node.
	store.replicaReader.ReloadState(context.Background())
	return store
}

func isFinalGoRedisError(err error) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return isReply && !isRetryableReply(reply.Error())
}

// Get returns the value of key, or redis.Nil.
func (s *GoRedisStore) Get(ctx context.Context, key string) (string, error) {
	return retryCall(ctx, readHedgeDelay, isFinalGoRedisError, func(ctx context.Context, attemptIndex int) (string, error) {
		switch {
		case attemptIndex == 0:
			return s.reader.Get(ctx, key).Result()
		case attemptIndex%leaderAttemptPeriod != 0:
			return s.replicaReader.Get(ctx, key).Result()
		}
		leader, err := s.replicaReader.MasterForKey(ctx, key)
		if err != nil {
			return "", err
		}
		return leader.Get(ctx, key).Result()
	})
}

// Debit subtracts amount from key at most once for each requestID. See ErrUnknownOutcome.
func (s *GoRedisStore) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	reply, err := retryCall(ctx, attemptTimeout, isFinalGoRedisError, func(ctx context.Context, _ int) ([]int64, error) {
		return s.writer.Do(ctx, "DEBIT", key, amount, requestID).Int64Slice()
	})
	return parseDecision(reply, err)
}

// Close closes all connections.
func (s *GoRedisStore) Close() error {
	return errors.Join(s.reader.Close(), s.replicaReader.Close(), s.writer.Close())
}
