package clients

import (
	"context"
	"errors"
	"net"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// GoRedisStore reads and debits limits with go-redis. Get returns redis.Nil for a missing key.
type GoRedisStore struct{ *store }

// NewGoRedisStore takes the addresses of nodes on several machines. Calls wait for the first slot map.
func NewGoRedisStore(addresses []string) *GoRedisStore {
	s := newStore(addresses, library{connectNode: connectGoRedis, isErrorReply: isGoRedisErrorReply})
	go s.refreshPeriodically()
	return &GoRedisStore{s}
}

func isGoRedisErrorReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply
}

type goRedisNode struct{ client *redis.Client }

func connectGoRedis(dialer *nodeDialer) (nodeClient, error) {
	options := &redis.Options{
		Addr:                  dialer.address,
		Dialer:                func(ctx context.Context, _, _ string) (net.Conn, error) { return dialer.dialNode(ctx) },
		Protocol:              2,
		DisableIdentity:       true,
		DialerRetries:         1,
		MaxRetries:            -1,
		ReadTimeout:           closeDelay,
		ContextTimeoutEnabled: true,
		OnConnect: func(ctx context.Context, connection *redis.Conn) error {
			return dialer.prepareConnection(func(command ...string) (any, error) { return connection.Do(ctx, convertArguments(command)...).Result() })
		},
	}
	// Otherwise NewClient waits for a lookup of its own.
	options.MaintNotificationsConfig = &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	return goRedisNode{redis.NewClient(options)}, nil
}

func convertArguments(command []string) []any {
	arguments := make([]any, len(command))
	for index, argument := range command {
		arguments[index] = argument
	}
	return arguments
}

func (n goRedisNode) executeCommand(ctx context.Context, command []string) (any, error) {
	return n.client.Do(ctx, convertArguments(command)...).Result()
}

func (n goRedisNode) closeClient() { n.client.Close() }
