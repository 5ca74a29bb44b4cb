package clients

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/redis/rueidis"
)

// NewRueidisStore takes the addresses of one or more gateways.
func NewRueidisStore(addresses []string) (Store, error) {
	if len(addresses) == 0 {
		return Store{}, errors.New("addresses is empty")
	}
	isErrorReply := func(err error) bool { return errors.As(err, new(*rueidis.RedisError)) }
	return Store{&pool{addresses: addresses, connect: connectRueidis, isErrorReply: isErrorReply, idle: make(chan connection, maxIdleCount)}}, nil
}

func connectRueidis(ctx context.Context, address string) (connection, error) {
	deadline, _ := ctx.Deadline()
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{address}, ForceSingleClient: true, PipelineMultiplex: -1, DisableCache: true, DisableRetry: true,
		RingScaleEachConn: 2, ReadBufferEachConn: 4096, WriteBufferEachConn: 4096,
		Dialer: net.Dialer{Timeout: max(time.Until(deadline), time.Millisecond)}, // It limits the handshake.
		// After ctx has ended, the library cannot replace the socket by one without CLIENT DEADLINE.
		DialCtxFn: func(context.Context, string, *net.Dialer, *tls.Config) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	if client == nil {
		return connection{}, err
	}
	return connection{func(ctx context.Context, command ...string) (any, error) {
		return client.Do(ctx, client.B().Arbitrary(command...).Build()).ToAny()
	}, client.Close}, err
}
