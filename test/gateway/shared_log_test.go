package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

const (
	replayMessage   = "replaying entries of the shared log"
	recoveryMessage = "the node must recover from its peers"
)

func readNodeLogs(t *testing.T, cluster *testcluster.Cluster) string {
	var text strings.Builder
	for _, node := range cluster.Topology.Nodes {
		output, err := os.ReadFile(cluster.Directory.GetLogFile(node.ID))
		require.NoError(t, err)
		text.Write(output)
	}
	return text.String()
}

// waitForNewSharedLog returns the path of the only log of m1, once previousPath has been deleted.
func waitForNewSharedLog(t *testing.T, cluster *testcluster.Cluster, previousPath string) string {
	var paths []string
	testcluster.WaitUntil(t, func() error {
		if paths, _ = filepath.Glob(filepath.Join(cluster.Directory.GetServiceDirectory("m1"), "log-*")); len(paths) != 1 || paths[0] == previousPath {
			return fmt.Errorf("expected one log other than %q, actual %q", previousPath, paths)
		}
		return nil
	})
	return paths[0]
}

func TestSharedLogLosesNoWriteWhenServicesAndNodesFail(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	address := startGateway(t, cluster).address
	load := startWorkload(t, false, func() *connection { return dialServer(t, address) })
	logPath, machineNames := waitForNewSharedLog(t, cluster, ""), cluster.Topology.GetMachineNames()

	for _, fault := range []faultapi.GatewayFaults{{IsPaused: true}, {IsKilled: true, IsHeld: true}} {
		load.waitForProgress()
		require.NoError(t, cluster.Faults.ChangeGateways(testcluster.NewContext(t), machineNames, func(faults *faultapi.GatewayFaults) { *faults = fault }))
		load.waitForProgress()
		require.NoError(t, cluster.Faults.HealGateways(testcluster.NewContext(t), machineNames))
	}
	waitForNewSharedLog(t, cluster, logPath)

	// A kill just after a checkpoint leaves nothing to replay.
	testcluster.WaitForValue(t, "true", func() string {
		load.waitForProgress()
		require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), cluster.Topology.Nodes))
		load.waitForProgress()
		return fmt.Sprint(strings.Contains(readNodeLogs(t, cluster), replayMessage))
	})
	load.stopWorkers()

	// After a clean stop, the data directories are complete.
	dialServer(t, address).runScript("SET last 1 => OK")
	dialServer(t, address).runScript("SET last 2 => OK")
	require.NoError(t, cluster.Process.Stop())
	require.NoError(t, os.RemoveAll(cluster.Directory.GetServiceDirectory("")))
	cluster.Reopen()
	dialServer(t, address).runScript("GET last => 2")
	require.NotContains(t, readNodeLogs(t, cluster), recoveryMessage)
}
