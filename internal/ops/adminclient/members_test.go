package adminclient

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// distantMemberTransport answers at once as an empty node, and late as the only member, which has a newer layout.
type distantMemberTransport struct{ cluster *topology.Cluster }

func (d distantMemberTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := adminapi.LayoutResponse{LayoutSet: d.cluster.NewLayoutSet(nil)}
	if request.URL.Host == d.cluster.Nodes[0].GetAdminAddress() {
		time.Sleep(3 * discoveryWindow)
		response.LayoutSet = d.cluster.NewLayoutSet([]topology.Layout{d.cluster.GetLayout(0).GetNextRevision()})
		response.Origin = new(raft.HistoryID(1))
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(response)
	return recorder.Result(), err
}

func TestDiscoveryWaitsForADistantMemberAfterEmptyNodes(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(cluster)
		client.pooled.Transport = distantMemberTransport{cluster}
		discovered, err := client.DiscoverCluster(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, discovered.SumRevisions())
	})
}

func TestDiscoveryContinuesAfterASampleOfEmptyNodes(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 64, ReplicaCount: 5})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(cluster)
		client.pooled.Transport = distantMemberTransport{cluster}
		// One sample in 20 contains the member.
		for range 10 {
			discovered, err := client.DiscoverCluster(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1, discovered.SumRevisions())
		}
	})
}
