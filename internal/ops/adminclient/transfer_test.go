package adminclient

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// electionBackend is a node of a shard whose leader is leaders[n] after n transfer requests.
type electionBackend struct {
	adminserver.Backend
	id           raft.NodeID
	leaders      []raft.NodeID
	requestCount *atomic.Int32
	// refusalCount is the number of requests that are yet to be refused.
	refusalCount *atomic.Int32
}

func (b electionBackend) GetStatus(context.Context) (status adminapi.NodeStatus, _ error) {
	status.Replica.SupportedFeatureVersion = raft.NewestFeatureVersion
	if b.leaders[b.requestCount.Load()] == b.id {
		status.Replica.Role, status.Replica.LeaseRemaining = raft.RoleLeader, time.Second
	}
	return status, nil
}

func (b electionBackend) TransferLeadership(context.Context, raft.NodeID) error {
	if b.refusalCount.Add(-1) >= 0 {
		return raft.ErrNoTransferTarget
	}
	b.requestCount.Add(1)
	return nil
}

func TestTransferRepeatsItsRequestUpToALimit(t *testing.T) {
	for name, test := range map[string]struct {
		leaders      []raft.NodeID
		refusalCount int32
		expectedErr  error
	}{
		"target wins":             {[]raft.NodeID{1, 3}, 0, nil},
		"target becomes eligible": {[]raft.NodeID{1, 3}, 2, nil},
		"another node wins":       {[]raft.NodeID{1, 2, 3}, 0, nil},
		"abandoned":               {[]raft.NodeID{1, 1, 3}, 0, nil},
		"target never wins":       {[]raft.NodeID{1, 2, 1, 2}, 0, ErrTransferFailed},
	} {
		var requestCount, refusalCount atomic.Int32
		refusalCount.Store(test.refusalCount)
		cluster := &topology.Cluster{ID: "test", ShardCount: 1, ReplicaCount: 3, Revisions: make([]topology.Revision, 1)}
		cluster.Timing.ElectionTimeout = 100 * time.Millisecond
		var nodes []topology.Node
		for replica := range 3 {
			node := topology.Node{ID: raft.NodeID(replica + 1), Replica: replica, Host: "127.0.0.1"}
			backend := electionBackend{id: node.ID, leaders: test.leaders, requestCount: &requestCount, refusalCount: &refusalCount}
			server := httptest.NewServer(adminserver.NewHandler(adminserver.Options{ClusterID: "test", Node: node, Backend: backend, Logger: slog.Default()}))
			t.Cleanup(server.Close)
			node.AdminPort = server.Listener.Addr().(*net.TCPAddr).Port
			nodes = append(nodes, node)
		}
		cluster.Nodes = nodes
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := NewClient(cluster).TransferLeadership(ctx, 0, 3)
		cancel()
		if expected, actual := len(test.leaders)-1, int(requestCount.Load()); !errors.Is(err, test.expectedErr) || actual != expected {
			t.Errorf("%s: expected error %v after %d requests, actual %v after %d", name, test.expectedErr, expected, err, actual)
		}
	}
}
