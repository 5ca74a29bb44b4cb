package backup

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestLeaderEpochsAreFetchedAfterTheLoad(t *testing.T) {
	var requestCount atomic.Int64
	expected := map[int]raft.Epoch{0: 9}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		var body any = replica.Inventory{LeaderEpochs: expected, Status: replica.Status{SupportedFeatureVersion: raft.NewestFeatureVersion}}
		if requestCount.Add(1) < 3 {
			writer.WriteHeader(http.StatusConflict)
			body = adminapi.ErrorResponse{Error: replica.ErrLoading.Error()}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(body))
	}))
	defer server.Close()
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 1, Profile: "fast"})
	require.NoError(t, err)
	cluster.Nodes[0].AdminPort = server.Listener.Addr().(*net.TCPAddr).Port
	status := adminclient.ClusterStatus{Shards: []adminclient.ShardStatus{newShardStatus(raft.None, 1, &replica.Status{Role: raft.RoleLoading})}}
	require.Equal(t, expected, fetchLeaderEpochs(t.Context(), adminclient.NewClient(cluster), status))
}

func TestEpochExceedsThatOfTheRevision(t *testing.T) {
	require.Equal(t, raft.Epoch(10), computeMinEpoch(map[int]raft.Epoch{0: 5}, newLayout(9*revisionSpan+2, 1)))
	require.Equal(t, raft.Epoch(6), computeMinEpoch(map[int]raft.Epoch{0: 5}, newLayout(2, 1)))
}

func TestRestoreChoosesTheFencedOrigin(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 1, Profile: "fast"})
	require.NoError(t, err)
	cluster.Nodes[0].AdminPort = server.Listener.Addr().(*net.TCPAddr).Port
	targets := []restoreTarget{{members: []Member{newFencedMember(7, 5)}}}
	require.NoError(t, (&Backup{Manifest: &Manifest{}}).chooseHistories(t.Context(), adminclient.NewClient(cluster), []int{0}, targets))
	require.Equal(t, raft.HistoryID(7), targets[0].history.Origin)
}
