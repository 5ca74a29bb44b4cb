package clients

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"

	"github.com/redis/rueidis"
)

// RueidisStore reads and debits limits with rueidis. Get returns rueidis.Nil for a missing key.
type RueidisStore struct{ *store }

// NewRueidisStore takes the addresses of nodes on several machines.
func NewRueidisStore(addresses []string) (*RueidisStore, error) {
	s := newStore(addresses, library{connectNode: connectRueidis, isErrorReply: isRueidisErrorReply})
	if err := s.refreshSlotMap(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go s.refreshPeriodically()
	return &RueidisStore{s}, nil
}

func isRueidisErrorReply(err error) bool {
	_, isReply := rueidis.IsRedisErr(err)
	return isReply || rueidis.IsRedisNil(err)
}

type rueidisNode struct{ client rueidis.Client }

func connectRueidis(dialer *nodeDialer) (nodeClient, error) {
	var hasDialed atomic.Bool
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{dialer.address},
		DialCtxFn: func(ctx context.Context, _ string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
			// rueidis would replace a closed connection by an unprepared one. An error makes the store replace the client.
			if hasDialed.Swap(true) {
				return nil, net.ErrClosed
			}
			return dialer.dialNode(ctx)
		},
		ForceSingleClient: true,
		PipelineMultiplex: -1, // one connection, so that one prepareConnection suffices
		AlwaysPipelining:  true,
		ConnWriteTimeout:  closeDelay,
		DisableCache:      true,
		DisableRetry:      true,
	})
	node := rueidisNode{client}
	if err == nil {
		err = dialer.prepareConnection(func(command ...string) (any, error) { return node.executeCommand(context.Background(), command) })
	}
	if err != nil && client != nil {
		client.Close()
	}
	return node, err
}

func (n rueidisNode) executeCommand(ctx context.Context, command []string) (any, error) {
	return n.client.Do(ctx, n.client.B().Arbitrary(command...).Build()).ToAny()
}

func (n rueidisNode) closeClient() { n.client.Close() }
