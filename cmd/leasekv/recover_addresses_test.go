package main_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestRecoverRefusesTheAddressesOfAnOutdatedFile(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	writeKey(t, cluster.Admin, 0, "kept")
	waitUntilHealthy(t, cluster.Admin)
	wipeNodes(t, cluster, cluster.Topology.Nodes[1:]...)
	outdated, err := topology.LoadCluster(cluster.Directory.GetClusterFile())
	require.NoError(t, err)
	outdated.Nodes[2].ClientPort = testcluster.ReservePorts(t, 1)

	output := testcluster.RequireFailure(t, "recover", writeClusterFile(t, outdated), "--force")
	testcluster.RequireSubstrings(t, output, "cluster file gives node 3", "nothing was modified")
	testcluster.RequireSuccess(t, "recover", "--data-dir", string(cluster.Directory), "--force")
	requireKey(t, cluster.Admin, 0, "kept")
}
