package maintenance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestRunningClusterGainsZonesAndSurvivesTheLossOfOne(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5, ShardCount: 2, Arguments: []string{"--machines=6"}})
	location, basePort := "--data-dir="+string(cluster.Directory), fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 8))
	testcluster.RequireSuccess(t, "member", "zone", location, "m1@a", "m2@a", "m3@a", "m4@b", "m5@b", "m6@c")
	testcluster.RequireSuccess(t, "member", "spread", location, basePort)

	move := []string{"member", "move", location, basePort, "--from=m4", "m8=127.0.0.1@b"}
	expectRefusal(t, "zone b would hold 3 of 6 voters", move...)
	testcluster.RequireSuccess(t, "member", "grow", location, basePort, "m7=127.0.0.1@c")
	testcluster.RequireSuccess(t, move...)

	// The first cluster file has no zones, so these come from the shards' logs.
	current, err := cluster.Admin.DiscoverCluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, current.ListZones())
	testcluster.RequireSuccess(t, "fault", "kill", location, "--zone=a", "--hold")
	require.NoError(t, adminclient.NewClient(loadCluster(t, cluster.Directory.GetClusterFile())).WaitUntilServing(testcluster.NewContext(t)))
}
