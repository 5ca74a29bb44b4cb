package configuration

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func (c *cluster) listInstanceIDs(nodes []topology.Node) (ids []string) {
	statuses, err := c.getClient().WaitForNodes(testcluster.NewContext(c.t), nodes)
	require.NoError(c.t, err)
	for _, status := range statuses {
		ids = append(ids, status.InstanceID)
	}
	return ids
}

// requireNewProcesses requires that restart replaces the process of each of nodes.
func (c *cluster) requireNewProcesses(nodes []topology.Node, restart func()) {
	previousIDs := c.listInstanceIDs(nodes)
	restart()
	for _, id := range c.listInstanceIDs(nodes) {
		require.NotContains(c.t, previousIDs, id)
	}
}

func TestRestartOutlastsItsCommandAndWorksWithoutTheGroup(t *testing.T) {
	c := startCluster(t)
	finishLoad, cluster := c.startLoad(), c.getClient().GetCluster()
	c.requireNewProcesses(cluster.Nodes, func() {
		command := testcluster.StartCommand(t, c.addFile([]string{"restart", "--all"})...)
		testcluster.WaitForOutput(t, command, "restart node")
		command.Kill()
		assert.Contains(t, c.requireSuccess("plan", "wait", "1"), "on m3")
	})
	finishLoad()

	c.stopGroup()
	c.requireNewProcesses(cluster.GetMachineNodes("m2"), func() {
		assert.Contains(t, c.requireSuccess("restart", "m2"), "the restart ends with this command")
	})
}

func TestCancelledRestartStopsNoFurtherMachine(t *testing.T) {
	c := startCluster(t)
	nodes := c.getClient().GetCluster().GetMachineNodes("m3")
	expected := c.listInstanceIDs(nodes)
	held := c.getClient().GetCluster().GetMachineNodes("m1")[0]
	directory := supervisor.Directory(c.getPath("m1"))
	require.NoError(t, directory.HoldNode(held.ID))
	command := testcluster.StartCommand(t, c.addFile([]string{"restart", "m1", "m3"})...)
	testcluster.WaitForOutput(t, command, "restart node")
	c.requireSuccess("plan", "cancel", "1")
	require.NoError(t, directory.ReleaseNode(held.ID))
	require.Error(t, command.WaitForExit(testcluster.NewContext(t)))
	assert.Contains(t, command.GetOutput(), "plan 1 was cancelled")
	c.requireSuccess("restart", "m2")
	assert.Equal(t, expected, c.listInstanceIDs(nodes))
}
