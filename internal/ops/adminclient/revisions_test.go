package adminclient

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// revisionTransport answers as the nodes of one shard. Those that revisions lacks are down.
type revisionTransport struct {
	cluster   *topology.Cluster
	revisions map[raft.NodeID]uint64
	leader    raft.NodeID
}

func newRevisedCluster(cluster *topology.Cluster, revision uint64) *topology.Cluster {
	layout := cluster.GetLayout(0)
	layout.Revision.Number = revision
	return cluster.MergeLayouts(layout)
}

func (r revisionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	node := r.cluster.Nodes[slices.IndexFunc(r.cluster.Nodes, func(node topology.Node) bool { return node.GetAdminAddress() == request.URL.Host })]
	revision, isRunning := r.revisions[node.ID]
	if !isRunning {
		return nil, errors.New("connection refused")
	}
	layout := newRevisedCluster(r.cluster, revision).GetLayout(0)
	var response any = adminapi.LayoutResponse{LayoutSet: r.cluster.NewLayoutSet([]topology.Layout{layout}), Origin: new(raft.HistoryID(1))}
	if request.URL.Path == adminapi.StatusPath {
		status := adminapi.NodeStatus{}
		if status.Replica.ID = node.ID; node.ID == r.leader {
			status.Replica.LeaseRemaining = time.Second
		}
		response = status
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(response)
	return recorder.Result(), err
}

func TestOnlyAServingLeaderRefutesARevision(t *testing.T) {
	type revisions = map[raft.NodeID]uint64
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 3})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		revisions revisions
		leader    raft.NodeID
		isRefuted bool
	}{
		"generated layout":       {revisions{1: 0, 2: 0, 3: 0}, 1, true},
		"earlier revision":       {revisions{2: 4, 3: 4}, 2, true},
		"same revision":          {revisions{1: 5, 2: 4, 3: 4}, 1, false},
		"later revision":         {revisions{1: 6, 2: 6, 3: 6}, 1, false},
		"no leader":              {revisions{1: 4, 2: 4}, raft.None, false},
		"leader that is removed": {revisions{1: 4, 2: 4, 3: 5}, 1, false},
		"no response":            {nil, raft.None, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := NewClient(newRevisedCluster(cluster, 5))
			client.pooled.Transport = revisionTransport{cluster, test.revisions, test.leader}
			err := client.CheckRevisions(t.Context())
			require.Equal(t, test.isRefuted, err != nil, "%s: %v", name, err)
		})
	}
}
