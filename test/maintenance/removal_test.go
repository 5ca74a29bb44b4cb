package maintenance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestRemoveAcceptsAFormerVoterButNoUnusedID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	location := "--data-dir=" + string(cluster.Directory)
	// These additions take the IDs 8 and 9.
	for _, shard := range []string{"--shard=1", "--shard=0"} {
		testcluster.RequireSuccess(t, "member", "add", location, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), shard, "m4=127.0.0.1")
	}
	expectRefusal(t, "node 7 is not a member", "member", "remove", location, "--node=7")
	expectRefusal(t, "node 7 is not a member", "member", "replace", location, "--node=7", "m4")
	testcluster.RequireSuccess(t, "member", "remove", location, "--node=9")
	require.Contains(t, testcluster.RequireSuccess(t, "member", "remove", location, "--node=9"), "this run removes no node")
}

func TestSupervisorDoesNotRestartARemovedNode(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	first := loadCluster(t, clusterFile)
	testcluster.RequireSuccess(t, "member", "remove", "--config", clusterFile, "--node=3")
	testcluster.WaitForOutput(t, machines["m3"], "stopping a removed node")
	_ = adminclient.NewClient(first).StopNode(testcluster.NewContext(t), first.Nodes[2]) // The node may exit before it responds.
	require.Never(t, func() bool { return strings.Contains(machines["m3"].GetOutput(), "has no node with id") }, 2*time.Second, 50*time.Millisecond)
}
