package maintenance

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRebalancingKeepsLeaseWhileMajorityOfDisksIsStalled(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, Arguments: []string{"--rebalance-delay", "5s"}})
	directory, preferred, nodes := "--data-dir="+string(cluster.Directory), cluster.WaitForLeader(0), cluster.Topology.GetShardNodes(0)
	leader, other := nodes[(preferred.Replica+1)%len(nodes)], nodes[(preferred.Replica+2)%len(nodes)]
	waitUntil(t, func(ctx context.Context) error {
		_, err := cluster.Admin.TransferLeadership(ctx, 0, leader.ID)
		return err
	})
	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprintf("--node=%d,%d", preferred.ID, other.ID))
	// Rebalancing sees the stall in the preferred leader's latency, and starts no transfer. A requested one is
	// abandoned after election_timeout, which exceeds rebalance_delay.
	requestContext, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := cluster.Admin.TransferLeadership(requestContext, 0, preferred.ID)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	waitUntil(t, func(ctx context.Context) error {
		status, err := cluster.Admin.GetStatus(ctx, leader)
		if err != nil {
			return err
		}
		require.Zero(t, status.Metrics.Events[raft.EventReleaseForTransfer], "releases of node %d", leader.ID)
		if status.Metrics.Events[raft.EventTransferAbandoned] == 0 {
			return errors.New("no transfer has been abandoned")
		}
		return nil
	})
	_, err = sendCommand(t.Context(), leader, "GET", "key")
	require.NoError(t, err)
	testcluster.RequireSuccess(t, "fault", "heal", directory)
}
