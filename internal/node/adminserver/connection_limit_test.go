package adminserver

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	const timeout = 20 * time.Second
	started := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/blocking" {
			started <- struct{}{}
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, "{}") // The client reports a failure.
	}))
	limitConnections(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	openConnections := func(count int) (last net.Conn) {
		for range count {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
			_, err = io.WriteString(connection, "GET /blocking HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err)
			<-started
			last = connection
		}
		return last
	}
	node := topology.Node{ID: 1, Host: "127.0.0.1", AdminPort: server.Listener.Addr().(*net.TCPAddr).Port}
	client := adminclient.NewClient(&topology.Cluster{ID: "test"})

	admitted := openConnections(maxConnectionCount)
	require.ErrorContains(t, client.StopNode(t.Context(), node), "limit of 64 connections")

	require.NoError(t, admitted.Close())
	clocktest.WaitUntil(t, timeout, "a request succeeds", func() bool { return client.StopNode(t.Context(), node) == nil })
}

func TestPendingConnectionsAreBounded(t *testing.T) {
	server := &http.Server{}
	limitConnections(server)
	connections := make([]net.Conn, maxPendingCount+1)
	for index := range connections {
		connections[index], _ = net.Pipe()
		server.ConnContext(t.Context(), connections[index])
	}
	for index, connection := range connections {
		isClosed := connection.SetDeadline(time.Time{}) != nil
		require.Equal(t, index == 0, isClosed, "connection %d", index)
	}
}
