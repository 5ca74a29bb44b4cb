package detour

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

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

// openTunnel reads nothing behind the reply, because no server speaks first.
func (t *Table) openTunnel(ctx context.Context, relay, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection := t.newConnection(relay)
	defer connection.Close()
	reply, err := connection.Execute(ctx, "CLIENT", "TUNNEL", address)
	if err == nil && bytes.HasPrefix(reply.Bytes, []byte(refusedCode)) {
		err = syscall.ECONNREFUSED
	} else if err == nil && (reply.Kind != resp.KindSimpleString || !connection.IsOpen()) {
		err = fmt.Errorf("the reply is %.200q", reply.Bytes)
	}
	if err != nil {
		return nil, fmt.Errorf("open a tunnel to %s through %s: %w", address, relay, err)
	}
	return connection.DetachSocket(), nil
}

// hasReachedHost takes the error of a dial. One dead node must not make the others of its machine count as unreachable.
func hasReachedHost(err error) bool { return err == nil || errors.Is(err, syscall.ECONNREFUSED) }

// dialThrough forgets a relay that fails.
func (t *Table) dialThrough(ctx context.Context, relay, address string) (net.Conn, error) {
	tunnel, err := t.openTunnel(ctx, relay, address)
	if !hasReachedHost(err) && ctx.Err() == nil && t.GetRelay(address) == relay {
		t.setRelay(address, "")
	}
	return tunnel, err
}

// DialAddress is a respconn.DialFunc that uses the present relay of address, if there is one.
func (t *Table) DialAddress(ctx context.Context, address string) (net.Conn, error) {
	if relay := t.GetRelay(address); relay != "" {
		return t.dialThrough(ctx, relay, address)
	}
	return t.options.DialDirect(ctx, address)
}

// OpenSocket returns a Unix socket that leads to address through relay. The caller owns fd.
func (t *Table) OpenSocket(relay, address string) (fd int, err error) {
	tunnel, err := t.dialThrough(t.ctx, relay, address)
	if err != nil {
		return -1, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, errors.Join(err, tunnel.Close())
	}
	go joinStreams(t.ctx, tunnel, os.NewFile(uintptr(pair[0]), "tunnel"))
	return pair[1], nil
}

// joinStreams copies in both directions until either stream ends or ctx is done. It then closes both.
func joinStreams(ctx context.Context, left, right io.ReadWriteCloser) {
	ctx, cancel := context.WithCancel(ctx)
	copyStream := func(target io.Writer, source io.Reader) {
		defer cancel()
		_, _ = io.Copy(struct{ io.Writer }{target}, struct{ io.Reader }{source}) // Both sides see an error as the end.
	}
	go copyStream(left, right)
	go copyStream(right, left)
	<-ctx.Done()
	left.Close()
	right.Close()
}
