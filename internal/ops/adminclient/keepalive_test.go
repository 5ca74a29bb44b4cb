package adminclient

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// countingServer answers every request with an empty object, or closes its connection once if dropsNext is set.
type countingServer struct {
	node                          topology.Node
	connectionCount, requestCount atomic.Int32
	dropsNext                     atomic.Bool
}

func startCountingServer(t *testing.T) *countingServer {
	s := &countingServer{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if s.requestCount.Add(1); s.dropsNext.Swap(false) {
			panic(http.ErrAbortHandler)
		}
		_, _ = fmt.Fprintf(writer, `{"replica": {"supported_feature_version": %d}}`, raft.NewestFeatureVersion) // The client reports a failure.
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	s.node = topology.Node{ID: 1, Host: "127.0.0.1", AdminPort: server.Listener.Addr().(*net.TCPAddr).Port}
	return s
}

func TestPollsShareOneConnection(t *testing.T) {
	server, client := startCountingServer(t), NewClient(&topology.Cluster{ID: "test"})
	for range 10 {
		_, err := client.GetStatus(t.Context(), server.node)
		require.NoError(t, err)
		_, err = client.RequestSnapshot(t.Context(), server.node, 1)
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, server.connectionCount.Load())
}

func TestOnlyIdempotentRequestsAreRepeatedAfterABrokenConnection(t *testing.T) {
	server, client := startCountingServer(t), NewClient(&topology.Cluster{ID: "test"})
	_, err := client.GetStatus(t.Context(), server.node)
	require.NoError(t, err)

	server.dropsNext.Store(true)
	_, err = client.RequestSnapshot(t.Context(), server.node, 1)
	require.NoError(t, err)

	server.requestCount.Store(0)
	server.dropsNext.Store(true)
	require.Error(t, client.StopNode(t.Context(), server.node))
	require.EqualValues(t, 1, server.requestCount.Load())
}
