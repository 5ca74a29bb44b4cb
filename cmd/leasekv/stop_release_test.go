package main_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
)

func TestStoppingLeaderWithoutSuccessorReleases(t *testing.T) {
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	content := testcluster.RequireSuccess(t, "config", "--shards", "1", "--replicas", "3",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 3)), "a=127.0.0.1", "b=127.0.0.1", "c=127.0.0.1")
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	var nodes []*supervisor.Process
	for _, id := range []string{"1", "2", "3"} {
		nodes = append(nodes, testcluster.StartCommand(t, "node", "--config", clusterFile, "--id", id, "--data-dir", t.TempDir(), "--enable-faults"))
	}
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "transfer", "--config", clusterFile, "--shard", "0", "--to-node", "1")
		return err
	})
	testcluster.RequireSuccess(t, "fault", "disk", "--stall", "--config", clusterFile, "--node", "2,3")
	require.NoError(t, nodes[0].Stop())
	testcluster.RequireSuccess(t, "fault", "heal", "--config", clusterFile, "--node", "2,3")
	require.Contains(t, nodes[0].GetOutput(), string(leadership.EventReleaseOnStop))
}
