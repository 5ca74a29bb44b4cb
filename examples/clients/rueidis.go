package clients

import (
	"context"
	"net"
	"slices"
	"strconv"

	"github.com/redis/rueidis"
)

// RueidisStore uses separate clients, because rueidis pipelines concurrent calls on one connection,
// where a read would wait for the commit of the writes before it.
type RueidisStore struct{ reader, writer rueidis.Client }

// NewRueidisStore takes the addresses of nodes on several machines.
func NewRueidisStore(addresses []string) (*RueidisStore, error) {
	newClient := func() (rueidis.Client, error) {
		return rueidis.NewClient(rueidis.ClientOption{
			InitAddress:      slices.Clone(addresses),
			Dialer:           net.Dialer{Timeout: attemptTimeout},
			ConnWriteTimeout: attemptTimeout,
			DisableCache:     true,
			DisableRetry:     true,
			ClusterOption:    rueidis.ClusterOption{ShardsRefreshInterval: slotMapInterval, MaxMovedRedirections: 3},
		})
	}
	reader, err := newClient()
	if err != nil {
		return nil, err
	}
	writer, err := newClient()
	if err != nil {
		reader.Close()
		return nil, err
	}
	return &RueidisStore{reader: reader, writer: writer}, nil
}

func isFinalRueidisError(err error) bool {
	reply, isReply := rueidis.IsRedisErr(err)
	return rueidis.IsRedisNil(err) || isReply && !isRetryableReply(reply.Error())
}

// Get returns the value of key, or rueidis.Nil.
func (s *RueidisStore) Get(ctx context.Context, key string) (string, error) {
	return retryCall(ctx, isFinalRueidisError, func(ctx context.Context) (string, error) {
		return s.reader.Do(ctx, s.reader.B().Get().Key(key).Build()).ToString()
	})
}

// Debit subtracts amount from key at most once for each requestID. See ErrUnknownOutcome.
func (s *RueidisStore) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	reply, err := retryCall(ctx, isFinalRueidisError, func(ctx context.Context) ([]int64, error) {
		command := s.writer.B().Arbitrary("DEBIT").Keys(key).Args(strconv.FormatInt(amount, 10), requestID).Build()
		return s.writer.Do(ctx, command).AsIntSlice()
	})
	return parseDecision(reply, err)
}

// Close closes all connections.
func (s *RueidisStore) Close() error {
	s.reader.Close()
	s.writer.Close()
	return nil
}
