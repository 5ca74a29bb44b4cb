package detour

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// A write that awaits its reply sends nothing more, so only the end of its tunnel spares it routing.WriteTimeout.
func TestIdleTunnelEndsWithItsRelay(t *testing.T) {
	target, relayedTarget := net.Pipe()
	defer target.Close()
	relay := &Relay{
		MaxTunnelCount: 1, targets: map[string]bool{leader: true}, loadTime: time.Now(),
		DialDirect: func(context.Context, string) (net.Conn, error) { return relayedTarget, nil },
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	relayContext, stopRelay := context.WithCancel(t.Context())
	defer stopRelay()
	go relay.ServeSession(relayContext, pair[0], nil)
	session := newFileConn(pair[1])
	_, err = io.CopyN(io.Discard, session, int64(len(resp.AppendSimpleString(nil, "OK"))))
	require.NoError(t, err)

	table := NewTable(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)})
	table.transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return session, nil }
	table.setRelay(leader, "third:9")
	tunnel, err := table.DialAddress(t.Context(), leader)
	require.NoError(t, err)
	defer tunnel.Close()
	_, err = tunnel.Write([]byte("x"))
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, target, 1)
	require.NoError(t, err)

	// The relay's kernel closes the session without the end of any stream, as after SIGKILL.
	require.NoError(t, unix.Shutdown(pair[0], unix.SHUT_RDWR))
	require.NoError(t, tunnel.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = tunnel.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
