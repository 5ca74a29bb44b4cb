package supervisor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// startupCheckInterval is the time after which a starting supervisor checks whether the nodes that it waits for are still voters.
const startupCheckInterval = 2 * time.Second

// discoverCluster returns the newest layouts that running nodes report, or the stored ones if none responds.
func (s *supervisor) discoverCluster(ctx context.Context) *topology.Cluster {
	cluster, _ := s.client.DiscoverCluster(ctx)
	return cluster
}

// isVoter decides whether the start depends on node. A learner may have an unusable address, and a node
// may have been removed while its supervisor was down. Neither must keep the other nodes from running.
func isVoter(cluster *topology.Cluster, node topology.Node) bool {
	current, found := cluster.FindNode(node.ID)
	return found && !current.IsLearner
}

// waitForOwnNodes waits until each voter has loaded its data. The status of any other node may be zero.
func (s *supervisor) waitForOwnNodes(ctx context.Context) (adminclient.NodeStatuses, error) {
	statuses := make(adminclient.NodeStatuses, len(s.nodes))
	pending := map[topology.Node]*adminapi.NodeStatus{}
	for index, node := range s.nodes {
		pending[node] = &statuses[index]
	}
	err := adminclient.RetryUntilSuccess(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, startupCheckInterval)
		defer cancel()
		err := adminclient.ForEachNode(slices.Collect(maps.Keys(pending)), func(node topology.Node) (err error) {
			*pending[node], err = s.waitForOwnNode(attemptContext, node)
			return err
		})
		if err != nil {
			cluster := s.discoverCluster(ctx)
			maps.DeleteFunc(pending, func(node topology.Node, status *adminapi.NodeStatus) bool {
				return status.ProcessID != 0 || !isVoter(cluster, node)
			})
		}
		if len(pending) == 0 {
			return nil
		}
		return err
	})
	return statuses, err
}

// waitForOwnNode also compares process IDs, because the response could come from a running
// copy of this directory. In that case our own node fails with "address already in use".
func (s *supervisor) waitForOwnNode(ctx context.Context, node topology.Node) (adminapi.NodeStatus, error) {
	statuses, err := s.client.WaitForNodes(ctx, []topology.Node{node})
	if err != nil {
		return adminapi.NodeStatus{}, err
	}
	if expected, _ := s.processIDs.Load(node.ID); expected != statuses[0].ProcessID {
		return adminapi.NodeStatus{}, fmt.Errorf("process %d responded instead of process %v", statuses[0].ProcessID, expected)
	}
	return statuses[0], nil
}
