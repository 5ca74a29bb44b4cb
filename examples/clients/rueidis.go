package clients

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"

	"github.com/redis/rueidis"
)

// RueidisStore uses separate clients, because rueidis pipelines concurrent calls on one connection,
// where a read would wait for the commit of the writes before it.
type RueidisStore struct{ reader, replicaReader, writer rueidis.Client }

func newRueidisClient(addresses []string, usesReplicas bool) (rueidis.Client, error) {
	options := rueidis.ClientOption{
		InitAddress:      slices.Clone(addresses),
		Dialer:           net.Dialer{Timeout: attemptTimeout},
		ConnWriteTimeout: attemptTimeout,
		DisableCache:     true,
		DisableRetry:     true,
		ClusterOption:    rueidis.ClusterOption{ShardsRefreshInterval: slotMapInterval, MaxMovedRedirections: 3},
	}
	if usesReplicas {
		options.SendToReplicas = func(command rueidis.Completed) bool { return command.IsReadOnly() }
		// By default a slot keeps one replica until the next refresh. Index 0 is the leader, which takes part
		// if few nodes are listed: a slot map from an earlier outage omits the nodes that had failed then.
		options.ReadNodeSelector = func(_ uint16, nodes []rueidis.NodeInfo) int {
			return len(nodes) - 1 - selectReplicaIndex(max(len(nodes)-1, min(len(nodes), 3)))
		}
	}
	return rueidis.NewClient(options)
}

// NewRueidisStore takes the addresses of nodes on several machines.
func NewRueidisStore(addresses []string) (*RueidisStore, error) {
	store := &RueidisStore{}
	for _, field := range []*rueidis.Client{&store.reader, &store.replicaReader, &store.writer} {
		client, err := newRueidisClient(addresses, field == &store.replicaReader)
		if err != nil {
			return nil, errors.Join(err, store.Close())
		}
		*field = client
	}
	return store, nil
}

func isFinalRueidisError(err error) bool {
	reply, isReply := rueidis.IsRedisErr(err)
	return rueidis.IsRedisNil(err) || isReply && !isRetryableReply(reply.Error())
}

// Get returns the value of key, or rueidis.Nil.
func (s *RueidisStore) Get(ctx context.Context, key string) (string, error) {
	return retryCall(ctx, readHedgeDelay, isFinalRueidisError, func(ctx context.Context, attemptIndex int) (string, error) {
		client := s.reader
		if attemptIndex > 0 {
			client = s.replicaReader
		}
		return client.Do(ctx, client.B().Get().Key(key).Build()).ToString()
	})
}

// Debit subtracts amount from key at most once for each requestID. See ErrUnknownOutcome.
func (s *RueidisStore) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	reply, err := retryCall(ctx, attemptTimeout, isFinalRueidisError, func(ctx context.Context, _ int) ([]int64, error) {
		command := s.writer.B().Arbitrary("DEBIT").Keys(key).Args(strconv.FormatInt(amount, 10), requestID).Build()
		return s.writer.Do(ctx, command).AsIntSlice()
	})
	return parseDecision(reply, err)
}

// Close closes all connections.
func (s *RueidisStore) Close() error {
	for _, client := range []rueidis.Client{s.reader, s.replicaReader, s.writer} {
		if client != nil {
			client.Close()
		}
	}
	return nil
}
