package supervisor

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestPollsDoNotStayWithAnEmptyNode(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 256, ReplicaCount: 3})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	targets := make(chan string)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case targets <- request.Header.Get(adminapi.TargetHeader):
		case <-ctx.Done():
		}
		_ = json.NewEncoder(writer).Encode(adminapi.LayoutResponse{LayoutSet: cluster.NewLayoutSet(nil)})
	}))
	defer server.Close()
	cluster.MonitorPort = 0
	for index := range cluster.Nodes {
		cluster.Nodes[index].AdminPort = server.Listener.Addr().(*net.TCPAddr).Port
	}
	nodes := &nodeSet{
		group:         new(errgroup.Group),
		supervisor:    &supervisor{Options: Options{Logger: slog.Default()}, client: adminclient.NewClient(cluster), machineName: cluster.Nodes[0].Machine},
		stopFunctions: map[raft.NodeID]context.CancelFunc{cluster.Nodes[0].ID: func() {}},
	}
	nodes.cluster.Store(cluster)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() { nodes.followMembers(ctx) })

	polled := map[string]bool{}
	for range pollsPerSelection {
		polled[<-targets] = true
	}
	// One selection reaches two nodes, and the first poll a third.
	require.Greater(t, len(polled), 3)
}
