package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// A busy host can only add iterations, so the test waits for one debit that has passed no more than the design needs.
func TestDebitPassesThreeIterationsOfLaggingNodes(t *testing.T) {
	t.Parallel()
	const lag, maxIterationCount = 300 * time.Millisecond, 3
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, ReplicaCount: 3})
	c, debitCount := dialMachineGateway(t, cluster, cluster.WaitForLeader(0)), 0
	c.runScript("SET card 1000000 => OK")
	testcluster.RequireSuccess(t, "fault", "lag", "--data-dir", string(cluster.Directory), "--delay", lag.String(),
		fmt.Sprintf("--node=%d,%d,%d", cluster.Topology.Nodes[0].ID, cluster.Topology.Nodes[1].ID, cluster.Topology.Nodes[2].ID))
	testcluster.WaitUntil(t, func() error {
		debitCount++
		startTime := time.Now()
		c.runScript(fmt.Sprintf("DEBIT card 1 id%d => [1 %d]", debitCount, 1_000_000-debitCount))
		if count := time.Since(startTime) / lag; count > maxIterationCount {
			return fmt.Errorf("debit %d has passed %d iterations, expected at most %d", debitCount, count, maxIterationCount)
		}
		return nil
	})
	testcluster.RequireSuccess(t, "fault", "heal", "--all", "--data-dir", string(cluster.Directory))
}
