package clients

import (
	"context"
	"errors"
	"net"

	"github.com/redis/go-redis/v9"
)

// NewGoRedisStore takes the addresses of one or more gateways.
func NewGoRedisStore(addresses []string) Store {
	isErrorReply := func(err error) bool { return errors.As(err, new(redis.Error)) }
	return Store{&pool{addresses: addresses, connect: connectGoRedis, isErrorReply: isErrorReply, idle: make(chan connection, maxIdleCount)}}
}

func connectGoRedis(ctx context.Context, address string) (connection, error) {
	client := redis.NewClient(&redis.Options{
		Addr: address, PoolSize: 1, MaxRetries: -1, DialerRetries: 1, ReadTimeout: -1, ContextTimeoutEnabled: true,
		// After ctx has ended, the library cannot replace the socket by one without CLIENT DEADLINE.
		Dialer: func(context.Context, string, string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	return connection{func(ctx context.Context, command ...string) (any, error) {
		arguments := make([]any, len(command))
		for index, argument := range command {
			arguments[index] = argument
		}
		return client.Do(ctx, arguments...).Result()
	}, func() { client.Close() }}, nil
}
