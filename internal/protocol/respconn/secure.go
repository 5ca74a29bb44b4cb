package respconn

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// ErrAuthentication reports that a node answered AUTH with an error.
var ErrAuthentication = errors.New("the node refused AUTH")

// DialFunc opens a connection to address, a host and a port.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// NewSecureDialer adds TLS and AUTH to dial. With a nil source it returns dial.
func NewSecureDialer(dial DialFunc, source credentials.Source) DialFunc {
	if source == nil {
		return dial
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		current, err := source()
		if err != nil {
			return nil, err
		}
		socket, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if current.TLS != nil {
			socket = tlsSocket{tls.Client(socket, current.ConfigureTLS(address))}
		}
		if current.Secret == "" {
			return socket, nil
		}
		connection := Conn{socket: socket}
		reply, err := connection.Execute(ctx, ListAuthArguments(current)...)
		if err == nil {
			err = CheckAuthReply(reply)
		}
		if err != nil {
			connection.Close()
			return nil, err
		}
		return socket, nil
	}
}

// ListAuthArguments returns the AUTH command for current.
func ListAuthArguments(current credentials.Credentials) []string {
	if current.User == "" {
		return []string{"AUTH", current.Secret}
	}
	return []string{"AUTH", current.User, current.Secret}
}

// CheckAuthReply returns an error if reply refuses an AUTH command.
func CheckAuthReply(reply resp.Reply) error {
	if reply.Kind == resp.KindError {
		for _, prefix := range []string{"ERR max number of clients", "CLUSTERDOWN ", "TRYAGAIN "} {
			if bytes.HasPrefix(reply.Bytes, []byte(prefix)) {
				return fmt.Errorf("the node refused the connection: %.200s", reply.Bytes)
			}
		}
		return fmt.Errorf("%w: %.200s", ErrAuthentication, reply.Bytes)
	}
	return nil
}

// tlsSocket closes without a close_notify alert, whose write can block for 5 s on a silent node.
// RESP needs none, because each message states its length.
type tlsSocket struct{ *tls.Conn }

func (s tlsSocket) Close() error { return s.NetConn().Close() }
