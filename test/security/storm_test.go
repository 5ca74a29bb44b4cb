package security_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

func TestNewConnectionsEvictNoHandshakeInProgress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node, authentication := c.Topology.Nodes[0], "AUTH reader "+c.readCredentials("reader").Secret
	beforeHandshake, afterHandshake := c.openSession(node, ""), c.openSession(node, "")
	afterHandshake.expectReplies("PING", "NOAUTH")
	for range 2 * server.MaxPendingConnections {
		dialTCP(t, node.GetClientAddress())
	}
	c.openSession(node, "reader") // The node accepts it after all the others.
	afterHandshake.expectReplies(authentication, "OK")
	beforeHandshake.expectReplies(authentication, "OK")
}

// writeOnlyConn ends a handshake after the ClientHello, and leaves the socket open.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, io.ErrNoProgress }

func TestStalledHandshakesExcludeNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node, config := c.Topology.Nodes[0], c.readCredentials("reader").TLS
	config.CurvePreferences = []tls.CurveID{tls.CurveP256} // the cheapest
	for range server.MaxPendingConnections + 100 {
		require.ErrorIs(t, tls.Client(writeOnlyConn{dialTCP(t, node.GetClientAddress())}, config).Handshake(), io.ErrNoProgress)
	}
	c.openSession(node, "reader").expectReplies("PING", "PONG")
	// A slow node may not have reached its limit yet, so a second client connects once it has.
	testcluster.WaitUntil(t, func() error {
		status, err := c.Admin.GetStatus(t.Context(), node)
		if err == nil && status.Counters["refused_connections"] == 0 {
			return errors.New("no handshake was evicted")
		}
		return err
	})
	c.openSession(node, "reader").expectReplies("PING", "PONG")
}
