package server

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

func TestUnauthenticatedConnectionsAreBoundedAndExcludeNobody(t *testing.T) {
	const maxConnections, pendingLimit = 6, 2
	state := securitytest.OpenStore(t, securitytest.CreateDirectory(t, "blue", "m1"), "blue", "m1").GetState()
	h := startHarness(t, func(options *Options) { options.MaxConnections = maxConnections })
	h.callOnLoop(func() {
		h.server.pendingLimit = pendingLimit
		h.server.SetSecurity(state)
	})
	config := state.Certificates.ClientPort.Clone()
	config.ServerName = securitytest.Host
	completeHandshake := func() *tls.Conn {
		session := tls.Client(h.connectClient().socket, config)
		require.NoError(t, session.Handshake())
		return session
	}

	oldestStarted, _, oldestIdle := completeHandshake(), completeHandshake(), h.connectClient()
	for range 20 {
		h.connectClient()
	}
	completeHandshake()
	oldestIdle.expectReplies("EOF")
	_, err := oldestStarted.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	var counters Counters
	h.callOnLoop(func() { counters = h.server.counters })
	require.Equal(t, maxConnections+pendingLimit-1, counters.ConnectedClients)
}
