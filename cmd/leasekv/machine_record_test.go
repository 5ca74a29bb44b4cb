package main_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestSupervisorExposesTheDirectoriesOfAnEarlierInitAfterAReboot(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, nodes := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes
	writeKey(t, cluster.Admin, 0, "earlier")
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	}
	releaseNodes(t, cluster, nodes...)
	testcluster.RequireSuccess(t, "init", "--config", cluster.Directory.GetClusterFile())
	writeKey(t, cluster.Admin, 0, "current")
	waitUntilHealthy(t, cluster.Admin)
	require.NoError(t, cluster.Process.Stop())

	removeBootHistories(t, cluster.Topology)
	for _, node := range nodes {
		directory := cluster.Directory.GetNodeDirectory(node.ID)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+"-unmounted", directory))
	}
	testcluster.StartCommand(t, "local", location)
	for _, node := range nodes {
		testcluster.WaitUntil(t, func() error {
			if actual := getStatus(t, cluster.Admin, node).Replica.ExclusionCause; !strings.Contains(actual, "on this machine") {
				return fmt.Errorf("node %d: expected a suspension by the machine record, actual cause %q", node.ID, actual)
			}
			return nil
		})
	}
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "recover", location, "--force"), "MAY BE LOST")
	requireKey(t, cluster.Admin, 0, "earlier")
}
