package gateway_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func dialMachineGateway(t *testing.T, cluster *testcluster.Cluster, node topology.Node) *connection {
	address, found := cluster.Topology.FindGatewayAddress(node.Machine)
	require.True(t, found)
	return dialServer(t, address)
}

// usesSharedMemory reports whether the gateway answers a read of script from shared memory.
func (c *connection) usesSharedMemory(script string) bool {
	previousCount := c.readCounter("shared_reads")
	c.runScript(script)
	return c.readCounter("shared_reads") > previousCount
}

func (c *connection) waitForSharedRead(script string) {
	testcluster.WaitForValue(c.t, "true", func() string { return strconv.FormatBool(c.usesSharedMemory(script)) })
}

func TestSharedReadsEndWithTheLease(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{Arguments: []string{"--read-mode", topology.ReadModeLease}})
	ctx := testcluster.NewContext(t)
	pauseAfter := func(change injector.Change) func([]topology.Node) error {
		return func(nodes []topology.Node) error {
			require.NoError(t, cluster.Faults.ApplyChanges(ctx, nodes, change))
			return cluster.Faults.PauseNodes(nodes)
		}
	}
	for name, injectFault := range map[string]func([]topology.Node) error{
		"pause":        cluster.Faults.PauseNodes,
		"frozen-clock": pauseAfter(injector.FreezeClock(injector.BothClocks, true)),
		"kill":         func(nodes []topology.Node) error { return cluster.Faults.KillNodes(ctx, nodes) },
		"partition": func(nodes []topology.Node) error {
			return cluster.Faults.ApplyChanges(ctx, nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth))
		},
	} {
		t.Log(name)
		leader := cluster.WaitForLeader(0)
		nodes, other := []topology.Node{leader}, cluster.Topology.Nodes[int(leader.ID)%len(cluster.Topology.Nodes)]
		reader := dialMachineGateway(t, cluster, leader)
		reader.runScript("SET card old => OK")
		reader.waitForSharedRead("GET card => old")
		require.NoError(t, injectFault(nodes))
		writer := dialMachineGateway(t, cluster, other)
		testcluster.WaitForValue(t, "OK", func() string { return writer.executeCommand("SET card " + name) })
		reader.runScript("GET card => " + name)
		require.NoError(t, cluster.Faults.ResumeNodes(nodes))
		testcluster.WaitUntil(t, func() error {
			return cluster.Faults.ApplyChanges(ctx, nodes, func(settings *faultapi.Settings) { *settings = faultapi.Settings{} })
		})
	}
}

func TestSharedReadsKeepOrderAndOutlastRestarts(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(0)
	c, nodes := dialMachineGateway(t, cluster, leader), []topology.Node{leader}
	c.waitForSharedRead("GET card => nil")
	c.runScript("GET card => nil\nSET card 1 => OK\nGET card => 1\nSET brief 2 PX 50 => OK")
	testcluster.WaitForValue(t, "nil", func() string { return c.executeCommand("GET brief") })
	node := dialServer(t, leader.GetClientAddress())
	expectedCount := node.readCounter("lease_reads")
	c.runScript("CLIENT LEASE OFF => [0 0 0 0]\nGET card => 1\nRESET => RESET")
	require.Equal(t, expectedCount, node.readCounter("lease_reads"))

	load := startWorkload(t, false, func() *connection { return dialMachineGateway(t, cluster, leader) })
	for range 3 {
		for _, target := range []raft.NodeID{raft.None, leader.ID} {
			testcluster.WaitUntil(t, func() error {
				_, err := cluster.Admin.TransferLeadership(testcluster.NewContext(t), 0, target)
				return err
			})
			load.waitForProgress()
		}
		c.waitForSharedRead("GET card => 1")
		require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), nodes))
		load.waitForProgress()
	}
}

func TestOtherReadModesConfirmSharedReadsWithRounds(t *testing.T) {
	t.Setenv(supervisor.ServiceVariable, "1")
	for _, readMode := range []string{topology.ReadModeClientLease, topology.ReadModeQuorum} {
		cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault, Arguments: []string{"--read-mode", readMode}})
		nodes := []topology.Node{cluster.WaitForLeader(0)}
		c := dialMachineGateway(t, cluster, nodes[0])
		// Only writes open grants.
		c.waitForSharedRead("SET {other}card 1 => OK\nGET card => nil")
		isolation := injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth)
		require.NoError(t, cluster.Faults.ApplyChanges(testcluster.NewContext(t), nodes, isolation))
		expected := c.readCounter("shared_reads")
		c.executeCommand("GET card")
		require.Equal(t, expected, c.readCounter("shared_reads"), "%s must not use the lease, which still stands", readMode)
	}
}
