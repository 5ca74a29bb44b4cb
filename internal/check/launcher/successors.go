package launcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// WaitForSuccessors waits until each shard of faultyNodes, which must have another node, has a leader
// that is not among them. It polls one other node at a time, so that it does not disturb a measurement.
func (c *Cluster) WaitForSuccessors(ctx context.Context, faultyNodes []topology.Node) error {
	faultyIDs := injector.GetNodeIDs(faultyNodes)
	for _, faultyNode := range faultyNodes {
		nodes := c.Admin.GetCluster().GetShardNodes(faultyNode.Shard)
		observer := nodes[slices.IndexFunc(nodes, func(node topology.Node) bool { return !slices.Contains(faultyIDs, node.ID) })]
		if err := adminclient.RetryUntilSuccess(ctx, func() error {
			status, err := c.Admin.GetStatus(ctx, observer)
			if leader := status.Replica.Leader; err == nil && (leader == raft.None || slices.Contains(faultyIDs, leader)) {
				return fmt.Errorf("the leader is node %d, expected a node without the fault", leader)
			}
			return err
		}); err != nil {
			return adminclient.AnnotateError(observer, err)
		}
	}
	return nil
}
