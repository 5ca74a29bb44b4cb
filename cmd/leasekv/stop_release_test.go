package main_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
)

// startNodesWithFaults initializes a shard of three nodes, which node 1 leads. Each node has a directory beside clusterFile.
func startNodesWithFaults(t *testing.T) (clusterFile string, nodes []*supervisor.Process) {
	clusterFile = filepath.Join(t.TempDir(), "cluster.toml")
	content := testcluster.RequireSuccess(t, "config", "--shards", "1", "--replicas", "3",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 3)), "a=127.0.0.1", "b=127.0.0.1", "c=127.0.0.1")
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	for _, id := range []string{"1", "2", "3"} {
		nodes = append(nodes, startNodeWithFaults(t, clusterFile, id))
	}
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "transfer", "--config", clusterFile, "--shard", "0", "--to-node", "1")
		return err
	})
	return clusterFile, nodes
}

func startNodeWithFaults(t *testing.T, clusterFile, id string) *supervisor.Process {
	return testcluster.StartCommand(t, "node", "--config", clusterFile, "--id", id, "--data-dir", filepath.Join(filepath.Dir(clusterFile), id), "--enable-faults")
}

func TestStopDoesNotWaitForAStalledWrite(t *testing.T) {
	clusterFile, nodes := startNodesWithFaults(t)
	testcluster.RequireSuccess(t, "fault", "disk", "--delay=1m", "--config", clusterFile, "--node", "1")
	cluster, err := topology.LoadCluster(clusterFile)
	require.NoError(t, err)
	client := adminclient.NewClient(cluster)
	writeKey(t, client, 0, "kept")

	// Without the limit, Stop ends with SIGKILL.
	require.EqualError(t, nodes[0].Stop(), "exit status 1")
	require.NoError(t, fault.RemoveState(filepath.Join(filepath.Dir(clusterFile), "1")))
	startNodeWithFaults(t, clusterFile, "1")
	waitUntilHealthy(t, client)
	requireKey(t, client, 0, "kept")
}

func TestStoppingLeaderWithoutSuccessorReleases(t *testing.T) {
	clusterFile, nodes := startNodesWithFaults(t)
	testcluster.RequireSuccess(t, "fault", "disk", "--stall", "--config", clusterFile, "--node", "2,3")
	require.NoError(t, nodes[0].Stop())
	testcluster.RequireSuccess(t, "fault", "heal", "--config", clusterFile, "--node", "2,3")
	require.Contains(t, nodes[0].GetOutput(), string(leadership.EventReleaseOnStop))
}
