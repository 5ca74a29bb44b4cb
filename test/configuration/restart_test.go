package configuration

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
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

// The reconciler of that machine ends while its nodes are held down, so a node that it had stopped would have no restart mark.
// If each reconciler restarted the group's node, the plan would not end while that node wins the elections.
func TestRestartOfTheGroupLeadersMachineStopsEachNodeOnce(t *testing.T) {
	c := startCluster(t)
	name := c.waitForGroupLeader().Machine
	nodes, directory := c.getClient().GetCluster().GetMachineNodes(name), supervisor.Directory(c.getPath(name))
	countExits := func() int { return strings.Count(c.supervisors[name].GetOutput(), `"node exited"`) }
	for _, node := range nodes {
		require.NoError(t, directory.HoldNode(node.ID))
	}
	command := testcluster.StartCommand(t, c.addFile([]string{"restart", name})...)
	clocktest.WaitUntil(t, testcluster.Timeout, "the nodes have stopped", func() bool { return countExits() >= len(nodes) })
	time.Sleep(time.Second)
	for _, node := range nodes {
		require.NoError(t, directory.ReleaseNode(node.ID))
	}
	require.NoError(t, command.WaitForExit(testcluster.NewContext(t)))
	require.Equal(t, len(nodes), countExits())
	require.Equal(t, 1, strings.Count(c.supervisors[name].GetOutput(), "the node of the configuration group exited"))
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
