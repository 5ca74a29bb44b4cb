package clients

import (
	"context"
	"errors"

	"github.com/redis/go-redis/v9"
)

// GoRedisStore uses separate clients, so that waiting writes cannot exhaust the pool of the reads.
type GoRedisStore struct {
	Payments
	reader, replicaReader, writer *redis.ClusterClient
}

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
	store.Payments = Payments{store.executeCommand}
	// Otherwise it loads its first slot map during an outage, possibly from a silent node.
	store.replicaReader.ReloadState(context.Background())
	return store
}

func isFinalGoRedisError(err error) bool {
	reply, isReply := errors.AsType[redis.Error](err)
	return isReply && !isRetryableReply(reply.Error())
}

// processCommand names the key's position. Otherwise go-redis would route AUTHORIZE by its first argument.
func processCommand(ctx context.Context, client redis.UniversalClient, request command) (any, error) {
	var arguments []any
	for _, argument := range request.arguments {
		arguments = append(arguments, argument)
	}
	call := redis.NewCmd(ctx, arguments...)
	call.SetFirstKeyPos(int8(request.keyIndex))
	err := client.Process(ctx, call)
	return call.Val(), err
}

func (s *GoRedisStore) executeCommand(ctx context.Context, request command) (any, error) {
	return retryCall(ctx, request.getHedgeDelay(), isFinalGoRedisError, func(ctx context.Context, attemptIndex int) (any, error) {
		switch {
		case !request.isRead:
			return processCommand(ctx, s.writer, request)
		case attemptIndex == 0:
			return processCommand(ctx, s.reader, request)
		case attemptIndex%leaderAttemptPeriod != 0:
			return processCommand(ctx, s.replicaReader, request)
		}
		leader, err := s.replicaReader.MasterForKey(ctx, request.arguments[request.keyIndex])
		if err != nil {
			return nil, err
		}
		return processCommand(ctx, leader, request)
	})
}

// Close closes all connections.
func (s *GoRedisStore) Close() error {
	return errors.Join(s.reader.Close(), s.replicaReader.Close(), s.writer.Close())
}
