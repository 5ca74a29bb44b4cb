package backup

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// startEmptyNodeStubs serves the admin ports of three empty nodes of a release that reports no PeerMemberships.
func startEmptyNodeStubs(t *testing.T, linkCount uint64) *adminclient.Client {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 3})
	require.NoError(t, err)
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		status := replica.Status{ID: node.ID, Role: raft.RoleFollower, IsEmpty: true, IsRecovering: true, History: &raft.History{}}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any = replica.Inventory{Status: status}
			if request.URL.Path == adminapi.StatusPath {
				response = adminapi.NodeStatus{ClusterID: cluster.ID, Replica: status, Counters: map[string]uint64{"peer_connected_links": linkCount}}
			}
			assert.NoError(t, json.NewEncoder(writer).Encode(response))
		}))
		t.Cleanup(server.Close)
		address := server.Listener.Addr().(*net.TCPAddr)
		node.Host, node.AdminPort = address.IP.String(), address.Port
	}
	return adminclient.NewClient(cluster)
}

func TestUnlistedPeerPreventsAnEpochWithoutItsData(t *testing.T) {
	for name, linkCount := range map[string]uint64{"listed peers": 2, "unlisted peer": 3} {
		t.Run(name, func(t *testing.T) {
			client := startEmptyNodeStubs(t, linkCount)
			plan := planShardRecovery(t.Context(), client, 0, RecoveryOptions{StartsEmpty: true, RemovesUnreachable: true})
			_, restoreErr := inspectTargets(t.Context(), client, []int{0})
			for _, err := range []error{plan.Obstacle, restoreErr} {
				if linkCount == 2 {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "nodes 1, 2, 3 are connected to a node that may hold data")
				}
			}
		})
	}
}
