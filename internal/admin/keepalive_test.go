package admin

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

func TestOnlyKeepAliveClientReusesItsConnection(t *testing.T) {
	const requestCount = 20
	var connectionCount atomic.Int32
	node := topology.Node{ID: 1, Host: "127.0.0.1"}
	server := httptest.NewUnstartedServer(newHandler(Options{ClusterID: "test", Node: node, Backend: &transferBackend{}, Logger: slog.Default()}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	node.AdminPort = server.Listener.Addr().(*net.TCPAddr).Port
	client := NewClient(&topology.Cluster{ID: "test"})
	for expected, client := range map[int32]*Client{requestCount: client, 1: client.WithKeepAlive()} {
		for range requestCount {
			if _, err := client.GetStatus(t.Context(), node); err != nil {
				t.Fatal(err)
			}
		}
		if actual := connectionCount.Swap(0); actual != expected {
			t.Errorf("expected %d connections, actual %d", expected, actual)
		}
	}
}
