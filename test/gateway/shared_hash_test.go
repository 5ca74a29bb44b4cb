package gateway_test

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestNoReadPathReturnsAHashAsAString(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", topology.ReadModeLease}})
	writer := dialMachineGateway(t, cluster, cluster.WaitForLeader(0))
	testcluster.WaitForValue(t, "OK", func() string { return writer.executeCommand("HMSET profile tier 2") })
	writer.waitForSharedRead("GET missing => nil")
	for _, node := range cluster.Topology.Nodes {
		for _, reader := range []*connection{dialMachineGateway(t, cluster, node), dialServer(t, node.GetClientAddress())} {
			reader.runScript("READONLY => OK")
			testcluster.WaitForValue(t, "2", func() string { return reader.executeCommand("HGET profile tier") })
			for _, script := range []string{"GET profile => WRONGTYPE...", "STRLEN profile => WRONGTYPE...", "MGET profile => [nil]", "EXISTS profile => 1"} {
				reader.runScript(script)
			}
		}
	}
}
