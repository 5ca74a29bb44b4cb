package configuration

import (
	"errors"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func (c *cluster) stopMachines(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.supervisors[name].Stop())
	}
}

func TestGroupMovesAfterAnEditOfTheHosts(t *testing.T) {
	c := startCluster(t)
	c.stopMachines(firstMachines...)
	c.editClusterFiles(`127\.0\.0\.1`, "127.0.0.2")
	c.startMachines("m1", "m2", "m3", "m4")
	seed := c.getClient().GetCluster().Nodes[0].GetClientAddress()
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "status", "--seeds", seed)
		return err
	})
	c.requireSuccess("member", "move", "--from=m1", "m4=127.0.0.2")
	c.requireRestartableGroup("m2", "m3", "m4")
}

func TestOccupiedGatewayPortFailsTheCommandAndStopsNoGateway(t *testing.T) {
	c := startCluster(t)
	previous, port := c.getClient().GetCluster(), testcluster.ReservePorts(t, 1)
	previousAddress, _ := previous.FindGatewayAddress("m1")
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	require.NoError(t, err)
	defer listener.Close()
	change := []string{"setting", "set", fmt.Sprint("gateway_port=", port)}
	assert.Contains(t, c.requireFailure(change...), "the new gateway of machine m1 does not start")
	assert.Equal(t, "PONG", c.sendCommand(previousAddress, "", "PING"))
	assert.Regexp(t, fmt.Sprintf(`gateway_port +%d +outdated on m1\n`, previous.GatewayPort), c.requireSuccess("setting", "list"))

	require.NoError(t, listener.Close())
	c.waitForReply("PONG", listener.Addr().String(), "", "PING")
	c.waitForReply("connection refused", previousAddress, "", "PING")
	c.requireSuccess(change...)
}

func TestAdoptReplacesAGroupWhoseDirectoriesWereMovedAway(t *testing.T) {
	c := startCluster(t)
	c.removePath("configuration", firstMachines...)
	c.startMachines(firstMachines...)
	c.waitForOutput("the configuration group runs on m1, m2, m3", "adopt")
	c.requireRestartableGroup(firstMachines...)
}

// Nothing but the missing document shows the loss, because the identity files of the group are gone too.
func TestBackupReportsALostConfiguration(t *testing.T) {
	c := startCluster(t)
	client := c.getClient()
	status, err := client.GetStatus(t.Context(), client.GetCluster().Nodes[0])
	require.NoError(t, err)
	c.removePath("configuration", firstMachines...)
	for _, machine := range firstMachines {
		path, err := identityfile.GetPath(status.Identity.File.GetDirectory(), client.GetCluster().ID, client.GetDocument().FormatGroupIdentityName(machine))
		require.NoError(t, err)
		require.NoError(t, path.RemoveFile())
	}
	c.startMachines(firstMachines...)
	require.Contains(t, c.requireFailure("backup", "--output", c.getPath("backup")), "no settings and users")
	testcluster.RequireSuccess(t, "backup", "verify", c.getPath("backup"))

	c.waitForOutput("the configuration group runs on m1, m2, m3", "adopt")
	c.requireSuccess("backup", "--output", c.getPath("adopted"))
}

func TestGroupReturnsWithTheDirectoriesFromBeforeARestore(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	c.copyFile("operator/cluster.toml", "earlier.toml")
	c.stopMachines(firstMachines...)
	for _, name := range firstMachines {
		require.NoError(t, os.Rename(c.getPath(name), c.getPath(name+".saved")))
	}
	c.startMachines(firstMachines...)
	c.requireSuccess("restore", "--input", c.getPath("backup"))
	c.removePath("", firstMachines...)
	for _, name := range firstMachines {
		require.NoError(t, os.Rename(c.getPath(name+".saved"), c.getPath(name)))
		testcluster.RequireSuccess(t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name))
	}
	c.copyFile("earlier.toml", "operator/cluster.toml")
	c.requireRestartableGroup(firstMachines...)
}

func TestRestartAfterAChangeOfSettingsSkipsNoNode(t *testing.T) {
	c := startCluster(t)
	// The restart of the group's leader passes the plan to a reconciler that has fewer machines left.
	group := c.openStore().GetClient().GetGroupClient()
	testcluster.WaitUntil(t, func() error {
		if leader := c.waitForGroupLeader(); leader.Machine == "m1" {
			return errors.Join(errors.New("m1 leads the group"), killGroupNode(t.Context(), group, leader))
		}
		return nil
	})
	c.requireSuccess("setting", "set", "request_timeout=3s")
	c.requireNewProcesses(c.getClient().GetCluster().Nodes, func() { c.requireSuccess("restart", "--all") })
}

func TestCorrectedZoneCancelsAMoveThatWaitsForItsLearner(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("member", "zone", "m1@a", "m2@b", "m3@c")
	move := testcluster.StartCommand(t, c.addFile([]string{"member", "move", "--from=m3", "m4=127.0.0.1@d"})...)
	testcluster.WaitForOutput(t, move, "shard 0: add learner")
	testcluster.WaitForOutput(t, move, "shard 1: add learner")
	testcluster.WaitForOutput(t, move, "shard 2: add learner")
	testcluster.StartCommand(t, c.addFile([]string{"member", "zone", "m4@a"})...)
	require.Error(t, move.WaitForExit(testcluster.NewContext(t)))
	assert.Contains(t, move.GetOutput(), "cancelled, because the zones have changed")
	c.requireMachines(firstMachines...)
}

func TestGroupKeepsTheFieldsThatAnEarlierReleaseDrops(t *testing.T) {
	c := startCluster(t)
	expected := []kv.FeedID{{History: 1, Number: 7}}
	updateDocument := func(feedEnds []kv.FeedID, lastPlanID uint64) error {
		return c.openStore().UpdateDocument(testcluster.NewContext(t), func(document *configuration.Document) error {
			document.FeedEnds, document.LastPlanID, document.AreSettingsAdopted = feedEnds, lastPlanID, false
			return nil
		})
	}
	require.NoError(t, updateDocument(expected, 9))
	require.ErrorContains(t, updateDocument(nil, 10), "the change is from release 0.4.0")
	actual := c.openStore().GetClient().GetDocument()
	require.EqualValues(t, 9, actual.LastPlanID)
	require.Equal(t, expected, actual.FeedEnds)
	require.True(t, actual.AreSettingsAdopted)
}

// startShrunkCluster returns a cluster whose shrink has emptied m1.
func startShrunkCluster(t *testing.T) *cluster { return shrinkCluster(startCluster(t)) }

func shrinkCluster(c *cluster) *cluster {
	c.startMachines("m4")
	replaced := c.getClient().GetCluster().GetMachineNodes("m1")
	for _, node := range replaced[:2] {
		c.requireSuccess("member", "replace", fmt.Sprint("--node=", node.ID), "m4=127.0.0.1")
	}
	c.requireSuccess("shard", "resize", "2", "--retire-after=1s")
	c.waitForOutput(`done +\d+/\d+ +shard resize`, "plan", "list")
	return c
}

func TestGroupLeavesTheMachinesThatAShrinkEmpties(t *testing.T) {
	c := startShrunkCluster(t)
	c.requireMachines("m2", "m3", "m4")
}

func TestGrowthUsesAMachineThatAShrinkHasEmptied(t *testing.T) {
	c := startShrunkCluster(t)
	c.requireSuccess("shard", "resize", "3")
	assert.Contains(t, listMachines(c.getClient().GetCluster().GetShardNodes(2)), "m1")
}

func TestGrowthUsesAnEmptiedMachineThatHasRestarted(t *testing.T) {
	c := startShrunkCluster(t)
	c.killMachines("m1")
	assert.Empty(t, c.getClient().FindReportingMachines(t.Context(), []string{"m1"}))
	c.startMachines("m1")
	c.requireSuccess("shard", "resize", "3")
	assert.Contains(t, listMachines(c.getClient().GetCluster().GetShardNodes(2)), "m1")
}

func TestGrowthUsesAnEmptiedMachineWithoutMonitorPort(t *testing.T) {
	c := startMachines(t)
	c.killMachines(firstMachines...)
	c.editClusterFiles(`(?m)^monitor_port = \d+`, "monitor_port = 0")
	c.startMachines(firstMachines...)
	c.requireSuccess("init")
	shrinkCluster(c).requireSuccess("shard", "resize", "3")
	assert.Contains(t, listMachines(c.getClient().GetCluster().GetShardNodes(2)), "m1")
}

func TestGrowthAvoidsAMachineThatWasRetiredAfterAShrink(t *testing.T) {
	c := startShrunkCluster(t)
	c.requireSuccess("member", "move", "--from=m1")
	c.requireSuccess("shard", "resize", "3")
	assert.NotContains(t, listMachines(c.getClient().GetCluster().GetShardNodes(2)), "m1")
}

func TestDrainWarnsIfTheOnlyOtherCandidateIsDown(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("drain", "m1")
	c.killMachines("m3")
	c.waitForOutput("do not stop m2", "drain", "m2")
}

func TestRestartSkipsAShardThatIsRetiredMeanwhile(t *testing.T) {
	c := startCluster(t)
	held := c.getClient().GetCluster().GetMachineNodes("m2")[2]
	require.NoError(t, supervisor.Directory(c.getPath("m2")).HoldNode(held.ID))
	restart := testcluster.StartCommand(t, c.addFile([]string{"restart", "m2"})...)
	testcluster.WaitForOutput(t, restart, fmt.Sprintf("node %d to start again", held.ID))
	c.requireSuccess("shard", "resize", "2", "--retire-after=1s")
	require.NoError(t, restart.WaitForExit(testcluster.NewContext(t)))
}
