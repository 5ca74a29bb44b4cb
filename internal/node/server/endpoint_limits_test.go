package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
)

func TestWrongSecretsOnAllLoopsCountTogether(t *testing.T) {
	options := Options{Security: &security.State{Users: new(security.Users)}, Throttle: new(admission.Throttle)}
	streams := newUnconnectedMultiplexer(t)
	var c *connection
	for range admission.FailureBurst * 2 {
		s := NewEndpoint(options, EndpointOptions{Machine: proxy.NewMachine(proxy.Options{}), LoopCount: 1})
		c = s.newConnection(streams.OpenStream(discardingHandler{}))
		require.ErrorIs(t, c.authenticateUser("user", []byte("wrong")), errWrongSecret)
	}
	require.True(t, c.server.admission.throttle.IsThrottled(c.socket.GetRemoteAddress().Addr(), time.Now()))
}

func TestEndpointLeavesDescriptorsForItsNodes(t *testing.T) {
	const loopCount, freeCount = 8, 512
	s := NewEndpoint(Options{}, EndpointOptions{LoopCount: loopCount, NodeDescriptorCount: readDescriptorLimit() - freeCount})
	require.Positive(t, s.options.MaxConnections)
	require.Less(t, loopCount*(s.options.MaxConnections+s.pendingLimit), freeCount)
}
