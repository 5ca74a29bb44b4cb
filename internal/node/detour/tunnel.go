package detour

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// After CLIENT TUNNEL, a connection carries HTTP/2, with one CONNECT stream for each tunnel. A tunnel thus costs its
// relay no TLS handshake.

const (
	// sessionTimeout bounds the opening of a connection to a relay, and its silence.
	sessionTimeout = 5 * time.Second
	// idleSessionTimeout closes one without tunnels.
	idleSessionTimeout = time.Minute
	// refusedStatus means that the target's host has answered, but nothing listens there.
	refusedStatus = http.StatusBadGateway
)

func configureSessions() (*http.Protocols, *http.HTTP2Config) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols, &http.HTTP2Config{
		MaxConcurrentStreams: 1 << 16, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: 256 << 10, MaxReceiveBufferPerConnection: 4<<20 - 1,
		SendPingTimeout: sessionTimeout, PingTimeout: sessionTimeout,
	}
}

func (t *Table) newTransport() *http.Transport {
	transport := &http.Transport{DialContext: t.openSession, MaxConnsPerHost: 1, IdleConnTimeout: idleSessionTimeout, DisableCompression: true}
	transport.Protocols, transport.HTTP2 = configureSessions()
	return transport
}

func (t *Table) newConnection(address string) *respconn.Conn {
	return &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(t.options.DialDirect, t.options.GetCredentials)}
}

// fetchGatewayAddress returns that of the machine of node.
func (t *Table) fetchGatewayAddress(ctx context.Context, node string) (string, error) {
	connection := t.newConnection(node)
	defer connection.Close()
	reply, err := connection.Execute(ctx, "INFO", "server")
	if err != nil {
		return "", err
	}
	address, isValid := routing.ParseGatewayAddress(routing.ParseInfoFields(reply.Bytes), node)
	if !isValid {
		return "", fmt.Errorf("node %s states no gateway_port", node)
	}
	return address, nil
}

// openSession reads nothing behind the reply, because a relay awaits the client's preface.
func (t *Table) openSession(_ context.Context, _, relay string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, sessionTimeout)
	defer cancel()
	connection := t.newConnection(relay)
	defer connection.Close()
	reply, err := connection.Execute(ctx, "CLIENT", "TUNNEL")
	if err != nil {
		return nil, errors.New(err.Error()) // A refusal by the relay is none by the target.
	} else if reply.Kind != resp.KindSimpleString || !connection.IsOpen() {
		return nil, fmt.Errorf("the reply to CLIENT TUNNEL is %.200q", reply.Bytes)
	}
	return connection.DetachSocket(), nil
}

// openTunnel returns a Unix socket that leads to address. ctx applies only until then. The caller owns fd.
func (t *Table) openTunnel(ctx context.Context, relay, address string) (fd int, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	inner := os.NewFile(uintptr(pair[0]), "tunnel")
	streamContext, cancel := context.WithCancel(t.ctx)
	context.AfterFunc(streamContext, func() { inner.Close() })
	defer context.AfterFunc(ctx, cancel)()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Scheme: "http", Host: relay}, Host: address, Header: http.Header{}, Body: requestBody{inner}}
	response, err := t.transport.RoundTrip(request.WithContext(streamContext)) //nolint:bodyclose // cancel ends the stream.
	if err == nil && response.StatusCode == refusedStatus {
		err = syscall.ECONNREFUSED
	} else if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	if err != nil {
		cancel()
		return -1, errors.Join(fmt.Errorf("open a tunnel to %s through %s: %w", address, relay, err), unix.Close(pair[1]))
	}
	go func() {
		defer cancel()
		copyStream(inner, response.Body)
	}()
	return pair[1], nil
}

// requestBody is the input of a tunnel. The transport ends a stream only once Read has returned, so Close interrupts it.
// The socket stays open for the replies that have arrived.
type requestBody struct{ socket *os.File }

func (b requestBody) Read(buffer []byte) (int, error) { return b.socket.Read(buffer) }
func (b requestBody) Close() error                    { return b.socket.SetReadDeadline(time.Unix(1, 0)) }

// copyStream ignores errors, which both sides see as the end of the tunnel. It hides the methods that would bypass a cutConn.
func copyStream(target io.Writer, source io.Reader) {
	_, _ = io.Copy(struct{ io.Writer }{target}, struct{ io.Reader }{source})
}

// hasReachedHost takes the error of a dial. One dead node must not make the others of its machine count as unreachable.
func hasReachedHost(err error) bool { return err == nil || errors.Is(err, syscall.ECONNREFUSED) }

// OpenSocket returns a Unix socket that leads to address through relay, which it forgets if that fails. The caller owns fd.
func (t *Table) OpenSocket(relay, address string) (fd int, err error) {
	return t.openRelayedSocket(t.ctx, relay, address)
}

func (t *Table) openRelayedSocket(ctx context.Context, relay, address string) (fd int, err error) {
	tunnelContext, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	if fd, err = t.openTunnel(tunnelContext, relay, address); !hasReachedHost(err) && ctx.Err() == nil && t.GetRelay(address) == relay {
		t.setRelay(address, "")
	}
	return fd, err
}

// DialAddress is a respconn.DialFunc that uses the present relay of address, if there is one.
func (t *Table) DialAddress(ctx context.Context, address string) (net.Conn, error) {
	return t.DialThrough(ctx, t.GetRelay(address), address)
}

// DialThrough takes the direct path if relay is "". It forgets a relay that fails.
func (t *Table) DialThrough(ctx context.Context, relay, address string) (net.Conn, error) {
	if relay == "" {
		return t.options.DialDirect(ctx, address)
	}
	fd, err := t.openRelayedSocket(ctx, relay, address)
	if err != nil {
		return nil, err
	}
	return newFileConn(fd), nil
}

// fileConn is a net.Conn without addresses.
type fileConn struct{ *os.File }

// newFileConn takes the ownership of fd, a socket that does not block.
func newFileConn(fd int) fileConn { return fileConn{os.NewFile(uintptr(fd), "tunnel")} }

func (fileConn) LocalAddr() net.Addr  { return &net.UnixAddr{} }
func (fileConn) RemoteAddr() net.Addr { return &net.UnixAddr{} }
