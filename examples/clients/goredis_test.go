package clients

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/dnstest"
)

func TestGoRedisClientIsCreatedWithoutALookup(t *testing.T) {
	var lookupCount atomic.Int64
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = dnstest.NewResolver(func(string) []string { lookupCount.Add(1); return nil })
	client, err := connectGoRedis(&nodeDialer{address: "node.test.:1"})
	require.NoError(t, err)
	client.closeClient()
	require.Zero(t, lookupCount.Load())
}
