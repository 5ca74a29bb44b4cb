package main_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestCopyRecoversIfAPeerHasHeardLaterBatchesOfTheOriginal(t *testing.T) {
	useOwnLogs(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	holder, copied, third := cluster.Topology.Nodes[0], cluster.Topology.Nodes[1], cluster.Topology.Nodes[2]
	killNode := func(node topology.Node) {
		require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{node}))
	}
	waitForStatus := func(node topology.Node, condition func(replica.Status) bool) {
		testcluster.WaitUntil(t, func() error {
			if status := getStatus(t, cluster.Admin, node).Replica; !condition(status) {
				return fmt.Errorf("unexpected status of node %d: %+v", node.ID, status)
			}
			return nil
		})
	}
	waitUntilHealthy(t, cluster.Admin)
	rollBack := captureSegments(t, cluster.Directory.GetNodeDirectory(copied.ID))
	killNode(third)
	writeKey(t, cluster.Admin, 0, "after the copy")
	killNode(holder)
	// On the new connection, the report of the original precedes its appends and its vote. Either node can win the election.
	releaseNodes(t, cluster, third)
	waitForStatus(third, func(status replica.Status) bool { return status.Leader == copied.ID || status.Leader == third.ID })
	removeBootRecords(t, cluster.Admin, copied)
	killNode(copied)

	rollBack()
	releaseNodes(t, cluster, copied)
	testcluster.WaitUntil(t, func() error {
		return findInFile(cluster.Directory.GetLogFile(copied.ID), "node 3 knows the synced batch")
	})
	waitForStatus(copied, func(status replica.Status) bool { return status.IsRecovering })
	releaseNodes(t, cluster, holder)
	waitForStatus(copied, func(status replica.Status) bool {
		return !status.IsRecovering && status.Generation != raft.Generation{}
	})
	requireKey(t, cluster.Admin, 0, "after the copy")
}
