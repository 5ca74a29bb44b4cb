package redisclients_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestClientLeavesACutOffLeader(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), testcluster.NewContext(t)
	client := newClusterClient(t, cluster, 3)
	testcluster.WaitForValue(t, "OK", func() string { return formatResult(client.Do(ctx, "SET", "key", "old")) })
	oldLeader := []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.ApplyChanges(ctx, oldLeader, injector.IsolateNodes(cluster.Topology, oldLeader, faultapi.DirectionBoth)))
	testcluster.WaitForValue(t, "OK", func() string { return formatResult(client.Do(ctx, "SET", "key", "new")) })

	direct := newNodeClient(t, oldLeader[0])
	getErrorCode := func(arguments ...any) string {
		code, _, _ := strings.Cut(formatResult(direct.Do(ctx, arguments...)), " ")
		if code == "old" {
			t.Fatal("the old leader returned a stale value")
		}
		return code
	}
	testcluster.WaitForValue(t, "-MOVED", func() string { return getErrorCode("GET", "key") })
	testcluster.WaitForValue(t, "-CLUSTERDOWN", func() string { return getErrorCode("CLUSTER", "SLOTS") })
	require.NoError(t, cluster.Faults.HealNodes(ctx, oldLeader))
	waitForSlotMaps(t, cluster)
}

func TestRestartedMachineLearnsEveryLeader(t *testing.T) {
	cluster, ctx := startCluster(t, topology.ReadModeLease), testcluster.NewContext(t)
	client := newClusterClient(t, cluster, 3)
	require.NoError(t, client.Set(ctx, "key", "value", 0).Err())
	nodes := cluster.Topology.GetMachineNodes(cluster.WaitForLeader(0).Machine)
	require.NoError(t, cluster.Faults.KillNodes(ctx, nodes))
	waitForSlotMaps(t, cluster)
	testcluster.WaitForValue(t, "value", func() string { return formatResult(client.Do(ctx, "GET", "key")) })
	checkEqual(t, "hints were sent", true, sumCounter(t, cluster, "hint_messages_sent") > 0)
}
