package monitor_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// TestLaggingFollowerCountsNowhere stalls the disk of a follower, which still answers every heartbeat.
func TestLaggingFollowerCountsNowhere(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	directory, leader, nodes := "--data-dir="+string(cluster.Directory), cluster.WaitForLeader(0), cluster.Topology.GetShardNodes(0)
	lagging, healthy := nodes[(leader.Replica+1)%len(nodes)], nodes[(leader.Replica+2)%len(nodes)]
	readinessURL := formatURL(cluster, lagging.Machine, "/readyz")
	waitForSum(t, cluster, 1, 1, "tolerated_failures")

	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprint("--node=", lagging.ID))
	executeCommand(t, leader, "SET", "key", "value")
	waitForSum(t, cluster, 0, 0, "tolerated_failures")
	waitForResponse(t, readinessURL, http.StatusServiceUnavailable, "disk stalled")
	expected := fmt.Sprintf("node %d is lagging", lagging.ID)
	require.Contains(t, testcluster.RequireSuccess(t, "status", directory), fmt.Sprintf("%s: the disk of node %d is stalled", lagging.Machine, lagging.ID))
	for _, arguments := range [][]string{{"restart", healthy.Machine}, {"member", "remove", fmt.Sprint("--node=", healthy.ID)}, {"drain", healthy.Machine}} {
		output, err := testcluster.RunCommand(t, append(arguments, directory, "--timeout=3s")...)
		require.Error(t, err, arguments)
		require.Contains(t, output, expected, arguments)
	}

	testcluster.RequireSuccess(t, "fault", "heal", directory)
	waitForSum(t, cluster, 1, 1, "tolerated_failures")
	waitForResponse(t, readinessURL, http.StatusOK, "ready")
}

// TestIdleShardReportsStalledDisks sends no write. It stalls the leader's disk, and then a follower's too.
func TestIdleShardReportsStalledDisks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	directory, leader, nodes := "--data-dir="+string(cluster.Directory), cluster.WaitForLeader(0), cluster.Topology.GetShardNodes(0)
	waitForSum(t, cluster, 1, 1, "tolerated_failures")

	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprint("--node=", leader.ID))
	waitForResponse(t, formatURL(cluster, leader.Machine, "/readyz"), http.StatusServiceUnavailable, "not ready")
	waitForSum(t, cluster, 0, 0, "tolerated_failures")

	testcluster.RequireSuccess(t, "fault", "disk", "--stall", directory, fmt.Sprint("--node=", nodes[(leader.Replica+1)%len(nodes)].ID))
	waitForSum(t, cluster, -1, -1, "tolerated_failures")
	testcluster.WaitUntil(t, func() error {
		expected := fmt.Sprintf("the disk of node %d is stalled", leader.ID)
		output, err := testcluster.RunCommand(t, "status", directory)
		if err == nil || !strings.Contains(output, expected) || !strings.Contains(output, "too few voters are caught up") {
			return fmt.Errorf("expected a failure for the lack of a quorum with %q, actual %q", expected, output)
		}
		return nil
	})

	testcluster.RequireSuccess(t, "fault", "heal", directory)
	waitForSum(t, cluster, 1, 1, "tolerated_failures")
	waitForResponse(t, formatURL(cluster, leader.Machine, "/readyz"), http.StatusOK, "ready")
}
