package server

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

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

func TestHandshakeIntervalDelaysHandshakesAndLosesNone(t *testing.T) {
	const interval, handshakeCount = 100 * time.Millisecond, 4
	state := securitytest.OpenStore(t, securitytest.CreateDirectory(t, "blue", "m1"), "blue", "m1").GetState()
	h := startHarness(t, func(*Options) {})
	h.callOnLoop(func() {
		h.server.SetSecurity(state)
		h.server.SetHandshakeInterval(interval)
	})
	config := state.Certificates.ClientPort.Clone()
	config.ServerName = securitytest.Host
	startTime := time.Now()
	for range handshakeCount {
		require.NoError(t, tls.Client(h.connectClient().socket, config).Handshake())
	}
	require.GreaterOrEqual(t, time.Since(startTime), (handshakeCount-1)*interval)
}
